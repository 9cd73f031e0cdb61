#include "protocols/rtmp/rtmp_client.h"

#include <poll.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

namespace zephyr {
namespace {

using boost::asio::ip::tcp;

constexpr Duration reply_timeout = 30s;

}  // namespace

RtmpClient::RtmpClient(boost::asio::io_context& io_context, const SocketAddress& server,
                       const std::string& app, AmfObject connect_properties)
    : socket_(io_context) {
  socket_.connect(server.to_endpoint<tcp::endpoint>());
  socket_.set_option(tcp::no_delay(true));
  Bytes handshake(1 + 2 * rtmp_handshake_size);
  handshake.front() = rtmp_version;
  send_bytes(ByteSpan(handshake).first(1 + rtmp_handshake_size));
  boost::asio::read(socket_, boost::asio::buffer(handshake));
  send_bytes(ByteSpan(handshake).subspan(1, rtmp_handshake_size));

  send_bytes(serialize_rtmp_control(RtmpMessageType::set_chunk_size, rtmp_output_chunk_size));
  connect_properties.push_back({"app", app});
  connect_properties.push_back({"tcUrl", fmt::format("rtmp://{}/{}", server.to_string(), app)});
  send_bytes(serialize_rtmp_command(0, {"connect", 1.0, connect_properties}));
  read_command("_result");
  send_bytes(serialize_rtmp_command(0, {"createStream", 2.0, std::monostate()}));
  stream_id_ = static_cast<uint32_t>(get_amf_number(read_command("_result")[3]));
}

RtmpStatus RtmpClient::start_publishing(const std::string& key) {
  send_bytes(serialize_rtmp_command(stream_id_, {"publish", 0.0, std::monostate(), key, "live"}));
  return read_status();
}

RtmpStatus RtmpClient::start_playing(const std::string& key) {
  send_command("play", key);
  const RtmpStatus status = read_status();
  return status.code == "NetStream.Play.Reset" ? read_status() : status;
}

void RtmpClient::send_command(const std::string& name, const AmfValue& argument) {
  send_bytes(serialize_rtmp_command(stream_id_, {name, 0.0, std::monostate(), argument}));
}

void RtmpClient::send_media(RtmpMessageType type, uint32_t timestamp_ms, ByteSpan body) {
  send_bytes(serialize_rtmp_message({type, stream_id_, timestamp_ms}, body));
}

void RtmpClient::send_bytes(ByteSpan bytes) {
  boost::asio::write(socket_, boost::asio::buffer(bytes.data(), bytes.size()));
}

std::optional<RtmpMessage> RtmpClient::read_message(Duration timeout) {
  while (messages_.empty()) {
    pollfd request{.fd = socket_.native_handle(), .events = POLLIN};
    if (poll(&request, 1, static_cast<int>(timeout / 1ms)) == 0) {
      return std::nullopt;
    }
    std::array<uint8_t, 64 << 10> buffer;
    receive_messages(buffer, [this](const RtmpMessage& message) -> Result<void> {
      messages_.push_back(message);
      return {};
    });
  }
  RtmpMessage message = std::move(messages_.front());
  messages_.pop_front();
  return message;
}

RtmpStatus RtmpClient::read_status() {
  const AmfValue status = read_command("onStatus")[3];
  return {std::string(get_amf_string(get_amf_property(status, "code"))),
          std::string(get_amf_string(get_amf_property(status, "description"))),
          std::string(get_amf_string(get_amf_property(status, "tcUrl")))};
}

std::vector<AmfValue> RtmpClient::read_command(std::string_view name) {
  while (const auto message = read_message(reply_timeout)) {
    if (message->header.type == RtmpMessageType::amf0_command) {
      std::vector<AmfValue> values = get_value_or_throw(parse_amf_values(message->body.get_span()));
      values.resize(4);
      if (get_amf_string(values[0]) == name) {
        return values;
      }
    } else if (message->header.type == RtmpMessageType::user_control && answers_pings_) {
      ByteReader reader(message->body.get_span());
      if (reader.read_uint<2>() == std::to_underlying(RtmpUserEvent::ping_request)) {
        send_bytes(serialize_rtmp_user_event(RtmpUserEvent::ping_response, reader.read_uint<4>()));
      }
    }
  }
  throw_error("the RTMP server sent no {} command within {} s", name, to_seconds(reply_timeout));
}

void RtmpClient::poll_messages(MutableByteSpan buffer,
                               const RtmpChunkReader::MessageHandler& handle_message) {
  for (; !messages_.empty(); messages_.pop_front()) {
    get_value_or_throw(handle_message(messages_.front()));
  }
  receive_messages(buffer, handle_message);
}

void RtmpClient::receive_messages(MutableByteSpan buffer,
                                  const RtmpChunkReader::MessageHandler& handle_message) {
  const ssize_t size = recv(socket_.native_handle(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (size == 0 || (size < 0 && errno != EAGAIN)) {
    throw_error("the RTMP server closed the connection");
  }
  get_value_or_throw(
      reader_.read_messages(buffer.first(std::max<ssize_t>(size, 0)), handle_message));
  if (const auto byte_count = reader_.take_acknowledgement()) {
    send_bytes(serialize_rtmp_control(RtmpMessageType::acknowledgement, *byte_count));
  }
}

}  // namespace zephyr
