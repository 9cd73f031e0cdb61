#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "edge/loopback_core.h"
#include "protocols/client_listeners.h"
#include "wire/common_codec.h"
#include "wire/native_codec.h"

namespace zephyr {
namespace {

using boost::asio::ip::tcp;
using proto::native::ClientMessage;
using proto::native::EdgeMessage;
using testing::HasSubstr;

/// Sends messages that the client library never would to a real edge.
class NativeSessionTest : public testing::Test {
 protected:
  NativeSessionTest() {
    verifier_.set_revocations(revocations_);
    const ClientListenerPorts ports =
        add_client_listeners(core_.get_server(), {.native = {"127.0.0.1:0"}});
    core_.start_threads();
    socket_.connect({boost::asio::ip::address_v4::loopback(), ports.native.plain});
  }

  void send_bytes(ByteSpan bytes) {
    boost::asio::write(socket_, boost::asio::buffer(bytes.data(), bytes.size()));
  }

  void send_control(uint32_t channel, const auto& fill) {
    ClientMessage message;
    fill(message);
    Bytes bytes;
    append_control_message(bytes, ChannelId{channel}, message);
    send_bytes(bytes);
  }

  void send_hello(uint32_t version = native_protocol_version) {
    send_control(0, [&](ClientMessage& message) { message.mutable_hello()->set_version(version); });
  }

  void send_subscribe(uint32_t channel, const std::string& stream) {
    send_control(channel,
                 [&](ClientMessage& message) { message.mutable_subscribe()->set_stream(stream); });
  }

  /// Skips other messages. Throws at the end of the connection.
  EdgeMessage read_control(uint32_t expected_channel, bool (EdgeMessage::*has_body)() const) {
    while (true) {
      uint8_t byte = 0;
      boost::asio::read(socket_, boost::asio::buffer(&byte, 1));
      ByteSpan input(&byte, 1);
      if (const std::optional<NativeMessage> message = reader_.read_message(input).value()) {
        if (const auto control = parse_message<EdgeMessage>(message->body);
            ((*control).*has_body)()) {
          EXPECT_EQ(message->channel, ChannelId{expected_channel});
          return *control;
        }
      }
    }
  }

  proto::native::Closed read_closed(uint32_t expected_channel) {
    return read_control(expected_channel, &EdgeMessage::has_closed).closed();
  }

  void expect_connection_error(const std::string& cause) {
    EXPECT_THAT(read_closed(0).detail(), HasSubstr(cause));
    EXPECT_THROW(read_closed(0), boost::system::system_error);
  }

  const Bytes key_ = Bytes(32, 1);
  RevocationList revocations_;
  TokenVerifier verifier_{{.keys = {key_}}};
  LoopbackCore core_{{.max_viewer_count = 1,
                      .authorize_publisher = [](auto&&...) { return Result<void>(); },
                      .token_verifier = &verifier_,
                      .find_alternate_edge = [] { return NodeSpec{.native_address = "other:1"}; }}};
  boost::asio::io_context io_context_;
  tcp::socket socket_{io_context_};
  NativeMessageReader reader_{1024};
};

TEST_F(NativeSessionTest, RefusesOtherVersion) {
  send_hello(2);
  expect_connection_error("version 1, not 2");
}

TEST_F(NativeSessionTest, RefusesOtherProtocol) {
  send_bytes(to_byte_span("GET / HTTP/1.1\r\n\r\n"));
  expect_connection_error("does not use the native protocol");
}

TEST_F(NativeSessionTest, RefusesOversizedMessageAtItsHeader) {
  send_hello();
  send_bytes(encode_native_header(NativeMessageType::frame, ChannelId{1}, size_t{1} << 30));
  expect_connection_error("has 1073741824 bytes; the limit is");
}

TEST_F(NativeSessionTest, RefusesFrameBeforeAcceptance) {
  send_hello();
  send_control(1,
               [](ClientMessage& message) { message.mutable_request_ticket()->set_stream("a"); });
  Bytes frame;
  append_published_frame(frame, ChannelId{1}, {});
  send_bytes(frame);
  expect_connection_error("precedes its acceptance");
}

TEST(PublishedFrameTest, LimitsEachCodecRecordOfEachRendition) {
  const auto parse_frame = [](const MediaFrame& media) {
    Bytes message;
    append_published_frame(message, ChannelId{1}, {.media = media});
    ByteSpan input = message;
    NativeMessageReader reader(1024);
    return parse_published_frame(SharedBytes(to_bytes(reader.read_message(input).value()->body)));
  };
  const auto create_frame = [](size_t video_record_bytes, size_t audio_record_bytes) {
    return MediaFrame{
        .configuration = std::make_shared<const CodecConfiguration>(CodecConfiguration{
            Codec::h264, Bytes(video_record_bytes), Codec::aac, Bytes(audio_record_bytes)})};
  };
  MediaFrame largest = create_frame(65'536, 65'536);
  largest.payload = SharedBytes(Bytes(max_frame_payload_bytes));
  EXPECT_TRUE(parse_frame(largest));
  MediaFrame with_rendition;
  with_rendition.lower_renditions =
      std::make_shared<const std::vector<MediaFrame>>(1, create_frame(65'537, 2));
  for (const MediaFrame& media :
       {create_frame(65'537, 2), create_frame(2, 65'537), with_rendition}) {
    const Result<PublishedFrame> frame = parse_frame(media);
    ASSERT_FALSE(frame);
    EXPECT_THAT(frame.error().message, HasSubstr("has 65537 bytes; the limit is 65536"));
  }
}

TEST_F(NativeSessionTest, OpenChannelOutlivesItsTokenButNotItsKey) {
  send_hello();
  const std::string expired_token =
      create_token(key_, TokenScope::publish, StreamName::parse("show").value(), WallTime());
  for (const uint32_t channel : {1, 2}) {
    send_control(channel, [&](ClientMessage& message) {
      message.mutable_request_ticket()->set_stream("show");
      message.mutable_request_ticket()->set_token(expired_token);
    });
  }
  const auto set_claim = [](ClientMessage& message) {
    message.mutable_claim()->set_stream("show");
  };
  send_control(1, set_claim);
  ASSERT_TRUE(wait_until([&] { return core_.get_commands<ClaimStream>().size() == 1; }));
  verifier_.set_policy({.keys = {Bytes(32, 2)}});
  send_control(2, set_claim);
  EXPECT_EQ(read_closed(2).detail(), "the token's signature is invalid");
  EXPECT_EQ(core_.get_commands<ClaimStream>().size(), 1);
}

TEST_F(NativeSessionTest, AppliesTheClaimsAndTheRevocationOfAReplacementToken) {
  send_hello();
  TokenClaims claims{.subject = "show", .expiry = core_.get_clock().get_wall_time() + 1h};
  send_control(1, [&](ClientMessage& message) {
    message.mutable_request_ticket()->set_stream("show");
    message.mutable_request_ticket()->set_token(create_token(key_, claims));
  });
  read_control(1, &EdgeMessage::has_ticket);
  const Bytes new_key(32, 2);
  verifier_.set_policy({.keys = {new_key}});
  claims.token_id = "replacement";
  claims.recording.is_recorded = false;
  send_control(1, [&](ClientMessage& message) {
    message.mutable_claim()->set_stream("show");
    message.mutable_claim()->set_token(create_token(new_key, claims));
  });
  read_control(1, &EdgeMessage::has_accepted);
  EXPECT_FALSE(core_.get_commands<ClaimStream>().at(0).options.record);
  const RevocationKey key = compute_token_key("replacement");
  revocations_.add_revocation({key});
  core_.set_paused(true);
  core_.get_server().post_event(0, TokensRevoked{{key}});
  core_.set_paused(false);
  ASSERT_TRUE(wait_until([&] { return !core_.get_commands<ClosePublisher>().empty(); }));
  EXPECT_EQ(read_closed(1).detail(), revoked_token_message);
}

TEST_F(NativeSessionTest, RecordsOnlyInTheRegionsThatBothTokensAllow) {
  send_hello();
  const auto claim_with_regions = [&](uint32_t channel, std::vector<std::string> regions) {
    TokenClaims claims{.subject = "show", .expiry = core_.get_clock().get_wall_time() + 1h};
    claims.recording.regions = {"east", "west"};
    send_control(channel, [&](ClientMessage& message) {
      message.mutable_request_ticket()->set_stream("show");
      message.mutable_request_ticket()->set_token(create_token(key_, claims));
    });
    read_control(channel, &EdgeMessage::has_ticket);
    claims.recording.regions = std::move(regions);
    send_control(channel, [&](ClientMessage& message) {
      message.mutable_claim()->set_stream("show");
      message.mutable_claim()->set_token(create_token(key_, claims));
    });
  };
  claim_with_regions(1, {"east", "south"});
  read_control(1, &EdgeMessage::has_accepted);
  EXPECT_THAT(core_.get_commands<ClaimStream>().at(0).options.regions,
              testing::ElementsAre("east"));
  claim_with_regions(2, {"south"});
  EXPECT_THAT(read_closed(2).detail(), HasSubstr("no region in common"));
}

TEST_F(NativeSessionTest, ClosesOnlyTheChannelThatExceedsItsIngestBudget) {
  send_hello();
  for (const uint32_t channel : {1, 2}) {
    send_control(channel, [&](ClientMessage& message) {
      message.mutable_claim()->set_stream(fmt::format("show{}", channel));
    });
  }
  ASSERT_EQ(read_control(1, &EdgeMessage::has_accepted).accepted().epoch().generation(), 1);
  Bytes bytes;
  for (uint32_t index = 0; index < 20'000; ++index) {
    append_published_frame(bytes, ChannelId{1}, {.segment = SegmentPosition{index, true, true}});
  }
  send_bytes(bytes);
  EXPECT_THAT(read_closed(1).detail(), HasSubstr("small segments"));
  EXPECT_TRUE(wait_until([&] { return core_.get_metric("edge_publishers") == 1; }));
}

TEST_F(NativeSessionTest, ForwardsWholeBacklogOfSmallSegments) {
  // Over nine hours of 2 s segments.
  constexpr uint32_t segment_count = 16'800;
  send_hello();
  send_control(1, [](ClientMessage& message) { message.mutable_claim()->set_stream("show"); });
  ASSERT_EQ(read_control(1, &EdgeMessage::has_accepted).accepted().epoch().generation(), 1);
  const Bytes segment(200);
  Bytes bytes;
  for (uint32_t index = 0; index < segment_count; ++index) {
    append_segment_chunk(bytes, ChannelId{1}, {.index = index, .is_last = true, .bytes = segment});
  }
  send_bytes(bytes);
  EXPECT_TRUE(
      wait_until([&] { return core_.get_commands<UploadSegment>().size() == segment_count; }));
  EXPECT_EQ(core_.get_metric("edge_publishers"), 1);
}

TEST_F(NativeSessionTest, InvalidRequestClosesOnlyItsChannel) {
  send_hello();
  send_subscribe(5, "../etc");
  EXPECT_EQ(read_closed(5).reason(), std::to_underlying(CloseReason::rejected));
  send_subscribe(4, "show");
  EXPECT_THAT(read_closed(4).detail(), HasSubstr("must exceed 5"));
  send_subscribe(6, "show");
  EXPECT_TRUE(wait_until([&] { return core_.get_subscribed_worker_count("show") == 1; }));
}

TEST_F(NativeSessionTest, RefusesViewerWhileCoreIsSaturated) {
  send_hello();
  core_.get_server().set_core_saturated(true);
  send_subscribe(1, "show");
  EXPECT_THAT(read_closed(1).detail(), HasSubstr("CPU limit"));
  core_.get_server().set_core_saturated(false);
  send_subscribe(2, "show");
  EXPECT_TRUE(wait_until([&] { return core_.get_subscribed_worker_count("show") == 1; }));
}

TEST_F(NativeSessionTest, SheddingEdgeSendsViewerToAlternateEdge) {
  send_hello();
  core_.get_server().set_core_shedding(true);
  send_subscribe(1, "show");
  EXPECT_EQ(read_closed(1).alternate_address(), "other:1");
}

TEST_F(NativeSessionTest, FullEdgeNamesAlternateEdge) {
  send_hello();
  send_subscribe(1, "show");
  send_subscribe(2, "show");
  const proto::native::Closed closed = read_closed(2);
  EXPECT_EQ(closed.reason(), std::to_underlying(CloseReason::unavailable));
  EXPECT_EQ(closed.alternate_address(), "other:1");
}

}  // namespace
}  // namespace zephyr
