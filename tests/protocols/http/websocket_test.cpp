#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket.hpp>

#include "edge/loopback_core.h"
#include "protocols/client_listeners.h"
#include "protocols/flv/flv_test_tags.h"
#include "protocols/http/websocket_codec.h"
#include "protocols/rtmp/rtmp_client.h"
#include "wire/common_codec.h"
#include "wire/native_codec.h"

namespace zephyr {
namespace {

namespace websocket = boost::beast::websocket;
using boost::asio::ip::tcp;
using testing::HasSubstr;
using testing::StartsWith;

/// Returns the payload bytes of each opcode, with `input` split every `read_size` bytes.
Result<std::map<WebSocketOpcode, std::string>> read_chunks(ByteSpan input, size_t read_size) {
  WebSocketReader reader;
  std::map<WebSocketOpcode, std::string> payloads;
  for (size_t offset = 0; offset < input.size(); offset += read_size) {
    ByteSpan part = input.subspan(offset, std::min(read_size, input.size() - offset));
    while (!part.empty()) {
      const Result<std::optional<WebSocketChunk>> chunk = reader.read_chunk(part);
      if (!chunk) {
        return std::unexpected(chunk.error());
      }
      if (const std::optional<WebSocketChunk>& value = *chunk) {
        payloads[value->opcode] += to_string_view(value->payload);
      }
    }
  }
  return payloads;
}

TEST(WebSocketReaderTest, UnmasksFragmentsAroundPingAtEveryReadSize) {
  const Bytes input = parse_hex(
      "02 85 37fa213d 7f9f4d5158"
      "89 82 01020304 686b"
      "00 80 00000000"
      "00 fe 0001 01000000 20"
      "80 ff 0000000000000001 00000000 3f");
  const std::map<WebSocketOpcode, std::string> expected{{WebSocketOpcode::binary, "Hello!?"},
                                                        {WebSocketOpcode::ping, "ii"}};
  for (size_t read_size = 1; read_size <= input.size(); ++read_size) {
    EXPECT_EQ(read_chunks(input, read_size).value(), expected) << read_size;
  }
}

TEST(WebSocketReaderTest, PassesOnBytesOfFrameThatDeclaresAnyLength) {
  const Bytes input = parse_hex("82 ff 7fffffffffffffff 00000000 61");
  EXPECT_EQ(read_chunks(input, input.size()).value().at(WebSocketOpcode::binary), "a");
}

TEST(WebSocketReaderTest, RejectsInvalidFrames) {
  const std::pair<std::string, std::string> cases[] = {
      {"82 01", "must be masked"},         {"81 80 00000000", "0x81"},
      {"c2 80 00000000", "0xc2"},          {"8b 80 00000000", "0x8b"},
      {"09 80 00000000", "is fragmented"}, {"89 fe 007e 00000000", "126 bytes"},
  };
  for (const auto& [hex, message] : cases) {
    const auto result = read_chunks(parse_hex(hex), 1);
    ASSERT_FALSE(result) << hex;
    EXPECT_THAT(result.error().message, HasSubstr(message));
  }
}

class WebSocketRouteTest : public testing::Test {
 protected:
  WebSocketRouteTest() {
    ports_ = add_client_listeners(core_.get_server(),
                                  {.rtmp = {"127.0.0.1:0"}, .http = {"127.0.0.1:0"}});
    core_.start_threads();
    client_.next_layer().connect({boost::asio::ip::address_v4::loopback(), ports_.http.plain});
    client_.binary(true);
  }

  static Result<void> accept_token(const StreamName& /*name*/, std::string_view /*token*/) {
    return {};
  }

  void subscribe_to_stream(const std::string& name) {
    Bytes bytes;
    proto::native::ClientMessage message;
    message.mutable_hello()->set_version(native_protocol_version);
    append_control_message(bytes, connection_channel, message);
    message.mutable_subscribe()->set_stream(name);
    append_control_message(bytes, ChannelId{1}, message);
    client_.handshake("localhost", "/v1/native");
    client_.write(boost::asio::buffer(bytes));
    ASSERT_TRUE(wait_until([&] { return core_.get_subscribed_worker_count(name) == 1; }));
  }

  /// Each WebSocket message must be exactly one native message.
  size_t read_frame_payload_size() {
    for (;;) {
      Bytes bytes;
      auto buffer = boost::asio::dynamic_buffer(bytes);
      client_.read(buffer);
      ByteSpan input = bytes;
      NativeMessageReader reader(bytes.size());
      const NativeMessage message = reader.read_message(input).value().value_or(NativeMessage{});
      EXPECT_EQ(message.body.size() + sizeof(NativeHeader), bytes.size());
      if (message.type == NativeMessageType::frame) {
        return parse_delivered_frame(SharedBytes(nullptr, message.body))->media.payload.size();
      }
    }
  }

  /// Returns everything up to the end of the connection.
  std::string exchange_bytes(const std::string& request) {
    boost::asio::write(client_.next_layer(), boost::asio::buffer(request));
    std::string response;
    boost::system::error_code error;
    boost::asio::read(client_.next_layer(), boost::asio::dynamic_buffer(response), error);
    return response;
  }

  boost::asio::io_context io_context_;
  LoopbackCore core_{{.authorize_publisher = accept_token, .authorize_viewer = accept_token}};
  ClientListenerPorts ports_;
  websocket::stream<tcp::socket> client_{io_context_};
};

TEST_F(WebSocketRouteTest, DeliversFramesOfEachLengthEncoding) {
  subscribe_to_stream("a");
  RtmpClient publisher(
      io_context_, SocketAddress::resolve(fmt::format("127.0.0.1:{}", ports_.rtmp.plain)).value(),
      "live");
  publisher.start_publishing("a");
  publisher.send_media(RtmpMessageType::audio, 0, aac_header_tag);
  for (const size_t size : {4, 200, 70'000}) {
    Bytes tag = aac_frame_tag;
    tag.resize(2 + size);
    publisher.send_media(RtmpMessageType::audio, 0, tag);
    EXPECT_EQ(read_frame_payload_size(), size);
  }
}

TEST_F(WebSocketRouteTest, AnswersPingAndUnsubscribesOnClose) {
  subscribe_to_stream("a");
  std::string pong;
  client_.control_callback(
      [&](websocket::frame_type /*type*/, std::string_view payload) { pong += payload; });
  client_.ping("probe");
  // Beast runs the callback only during a read, which the reply to this message completes.
  Bytes ping;
  proto::native::ClientMessage message;
  message.mutable_ping();
  append_control_message(ping, connection_channel, message);
  client_.write(boost::asio::buffer(ping));
  for (boost::beast::flat_buffer buffer; pong.empty();) {
    client_.read(buffer);
  }
  client_.close(websocket::close_code::normal);
  EXPECT_EQ(pong, "probe");
  EXPECT_TRUE(wait_until([&] { return core_.get_subscribed_worker_count("a") == 0; }));
}

TEST_F(WebSocketRouteTest, ClosesWithReasonOnInvalidFrameThatFollowsHandshake) {
  const std::string response = exchange_bytes(
      "GET /v1/native HTTP/1.1\r\nUpgrade: websocket\r\nConnection: keep-alive, Upgrade\r\n"
      "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n\x82\x01");
  EXPECT_THAT(response, HasSubstr("Sec-WebSocket-Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n"));
  EXPECT_THAT(response, HasSubstr("must be masked"));
  EXPECT_EQ(core_.get_metric("edge_protocol_errors_total"), 1);
}

TEST_F(WebSocketRouteTest, RefusesPlainRequest) {
  EXPECT_THAT(exchange_bytes("GET /v1/native HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.0 426"));
}

}  // namespace
}  // namespace zephyr
