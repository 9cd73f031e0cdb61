#include "protocols/rtmp/rtmp_connection.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <linux/filter.h>

#include "edge/loopback_core.h"
#include "protocols/flv/flv_test_tags.h"
#include "protocols/rtmp/rtmp_client.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr auto video = RtmpMessageType::video;
constexpr auto audio = RtmpMessageType::audio;

Result<void> check_token(const StreamName& /*name*/, std::string_view token) {
  return token == "valid" ? Result<void>() : make_error("the token is invalid");
}

class RtmpConnectionTest : public testing::Test {
 protected:
  void SetUp() override { start_server({.worker_count = 2}); }

  void start_server(EdgeConfig config) {
    if (!config.authorize_publisher) {
      config.authorize_publisher = check_token;
    }
    core_.emplace(std::move(config));
    const uint16_t port =
        core_->get_server().add_listener("rtmp", "127.0.0.1:0", create_rtmp_handler);
    address_ = SocketAddress::resolve(fmt::format("127.0.0.1:{}", port)).value();
    core_->start_threads();
  }

  RtmpClient connect_client(const std::string& app = "live") {
    return {io_context_, address_, app};
  }

  RtmpClient start_viewer() {
    const size_t report_count = core_->get_commands<SetViewerCount>().size();
    RtmpClient viewer = connect_client();
    EXPECT_EQ(viewer.start_playing("a").code, "NetStream.Play.Start");
    EXPECT_TRUE(
        wait_until([&] { return core_->get_commands<SetViewerCount>().size() > report_count; }));
    return viewer;
  }

  RtmpClient start_publisher() {
    RtmpClient publisher = connect_client();
    EXPECT_EQ(publisher.start_publishing("a?token=valid").code, "NetStream.Publish.Start");
    publisher.send_media(video, 0, avc_header_tag);
    publisher.send_media(audio, 0, aac_header_tag);
    return publisher;
  }

  static RtmpMessage read_next(RtmpClient& viewer) { return viewer.read_message(20s).value(); }

  /// Checks that the next message has `body`, and returns its timestamp.
  static uint32_t expect_body(RtmpClient& viewer, const Bytes& body) {
    const RtmpMessage message = read_next(viewer);
    EXPECT_TRUE(std::ranges::equal(message.body.get_span(), body))
        << "received " << message.body.size() << " bytes, expected " << body.size();
    return message.header.timestamp_ms;
  }

  static void expect_stream_start(RtmpClient& viewer) {
    EXPECT_EQ(read_next(viewer).header.type, RtmpMessageType::amf0_data);
    expect_body(viewer, avc_header_tag);
    expect_body(viewer, aac_header_tag);
  }

  /// Discards everything that reaches the socket of `client`, keepalive probes included.
  static void drop_incoming_packets(RtmpClient& client) {
    sock_filter drop_all = BPF_STMT(BPF_RET | BPF_K, 0);
    const sock_fprog program{1, &drop_all};
    ASSERT_EQ(setsockopt(client.get_socket().native_handle(), SOL_SOCKET, SO_ATTACH_FILTER,
                         &program, sizeof(program)),
              0);
  }

  boost::asio::io_context io_context_;
  std::optional<LoopbackCore> core_;
  SocketAddress address_;
};

TEST_F(RtmpConnectionTest, RelaysFramesAcrossChunkAndTimestampLimits) {
  RtmpClient viewer = start_viewer();
  RtmpClient publisher = start_publisher();
  publisher.send_media(video, 0xfffff0, make_avc_tag(true));
  expect_stream_start(viewer);
  expect_body(viewer, make_avc_tag(true));
  uint32_t timestamp_ms = 0xfffffe;
  for (const size_t size : {65526, 65527, 65528, 131063, 4 << 20}) {
    const Bytes tag = make_avc_tag(true, size);
    publisher.send_media(video, timestamp_ms, tag);
    EXPECT_EQ(expect_body(viewer, tag), timestamp_ms++);
  }
}

TEST_F(RtmpConnectionTest, RelaysTimestampsAcrossTheirSignBitAndTheirWrap) {
  for (uint32_t timestamp_ms : {0x7fff'fff0U, 0xffff'fff0U}) {
    start_server({.worker_count = 2});
    RtmpClient viewer = start_viewer();
    RtmpClient publisher = start_publisher();
    publisher.send_media(video, timestamp_ms, make_avc_tag(true));
    expect_stream_start(viewer);
    EXPECT_EQ(expect_body(viewer, make_avc_tag(true)), timestamp_ms);
    for (int count = 0; count < 8; ++count) {
      publisher.send_media(audio, timestamp_ms += 5, aac_frame_tag);
      EXPECT_EQ(expect_body(viewer, aac_frame_tag), timestamp_ms);
    }
  }
}

TEST_F(RtmpConnectionTest, RefusesOversizedFrameAndNamesLimit) {
  RtmpClient publisher = start_publisher();
  publisher.send_media(video, 0, make_avc_tag(true, 9 << 20));
  EXPECT_THAT(publisher.read_status().description, HasSubstr("the limit is 83"));
}

TEST_F(RtmpConnectionTest, KeepsViewerAcrossRepublishAndClosesOldPublisherWithReason) {
  RtmpClient viewer = start_viewer();
  RtmpClient old_publisher = start_publisher();
  old_publisher.send_media(video, 5000, make_avc_tag(true));
  expect_stream_start(viewer);
  EXPECT_EQ(expect_body(viewer, make_avc_tag(true)), 5000);

  RtmpClient new_publisher = start_publisher();
  new_publisher.send_media(video, 0, make_avc_tag(true, 200));
  new_publisher.send_media(audio, 23, aac_frame_tag);
  expect_body(viewer, avc_header_tag);
  const uint32_t video_time_ms = expect_body(viewer, make_avc_tag(true, 200));
  EXPECT_GT(video_time_ms, 5000);
  EXPECT_EQ(expect_body(viewer, aac_frame_tag), video_time_ms + 23);
  EXPECT_EQ(old_publisher.read_status().code, "NetStream.Publish.Superseded");
}

TEST_F(RtmpConnectionTest, SendsChangedConfigurationOnlyAndIgnoresMetadata) {
  RtmpClient viewer = start_viewer();
  RtmpClient publisher = start_publisher();
  publisher.send_media(video, 0, make_avc_tag(true));
  expect_stream_start(viewer);
  expect_body(viewer, make_avc_tag(true));

  publisher.send_media(RtmpMessageType::amf0_data, 0,
                       serialize_amf_values({"@setDataFrame", "onMetaData", AmfObject()}));
  publisher.send_media(RtmpMessageType::amf0_data, 0, {});
  publisher.send_media(video, 33, avc_header_tag);
  publisher.send_media(video, 33, make_avc_tag(true));
  expect_body(viewer, make_avc_tag(true));

  const Bytes new_header = parse_hex("17 00 000000 01 4d0028 ff e1 0005 674d0028cc 01 0002 68dd");
  publisher.send_media(video, 66, new_header);
  publisher.send_media(video, 66, make_avc_tag(true));
  expect_body(viewer, new_header);
  expect_body(viewer, make_avc_tag(true));
}

TEST_F(RtmpConnectionTest, SplitsAggregateMessages) {
  RtmpClient viewer = start_viewer();
  RtmpClient publisher = start_publisher();
  publisher.send_media(RtmpMessageType::aggregate, 100,
                       parse_hex("09 00000a 001000 00 000000 17010000000000000165 00000015"
                                 "08 000003 001005 00 000000 af0121 0000000e"));
  expect_stream_start(viewer);
  EXPECT_EQ(expect_body(viewer, parse_hex("17010000000000000165")), 100);
  EXPECT_EQ(expect_body(viewer, parse_hex("af0121")), 105);
}

/// Returns `count` messages with `body`; all but the first have a header of one byte.
Bytes repeat_message(RtmpMessageType type, ByteSpan body, size_t count) {
  Bytes bytes = serialize_rtmp_message({.type = type}, body);
  ByteWriter writer(bytes);
  for (; count > 1; --count) {
    write_rtmp_continuation_header(writer, {.type = type});
    writer.write_bytes(body);
  }
  return bytes;
}

TEST_F(RtmpConnectionTest, ClosesPublisherWhoseRecordDwarfsItsKeyframes) {
  RtmpClient publisher = start_publisher();
  Bytes record_tag = avc_header_tag;
  record_tag.resize(60'000);
  publisher.send_media(video, 0, record_tag);
  publisher.send_bytes(repeat_message(video, make_avc_tag(true, 2), 200));
  EXPECT_THAT(publisher.read_status().description, HasSubstr("decoder configuration records"));
  EXPECT_LT(core_->get_metric("edge_published_frames_total"), 50);
}

TEST_F(RtmpConnectionTest, ClosesPublisherWhoseAggregateMessageHasTooManyFrames) {
  RtmpClient publisher = start_publisher();
  const Bytes tag = parse_hex("08 000003 000000 00 000000 af0121 0000000e");
  Bytes body;
  for (int count = 0; count < 400'000; ++count) {
    ByteWriter(body).write_bytes(tag);
  }
  publisher.send_media(RtmpMessageType::aggregate, 0, body);
  EXPECT_THAT(publisher.read_status().description, HasSubstr("small frames"));
}

TEST_F(RtmpConnectionTest, PausesUploadOfSmallFramesAndLosesNone) {
  constexpr size_t frame_count = 50'000;
  RtmpClient publisher = start_publisher();
  const TimePoint start_time = core_->get_clock().get_time();
  for (const size_t count : {frame_count, size_t{1}}) {
    const double expected_count = core_->get_metric("edge_published_frames_total") + count;
    publisher.send_bytes(repeat_message(audio, aac_frame_tag, count));
    ASSERT_TRUE(wait_until(
        [&] { return core_->get_metric("edge_published_frames_total") == expected_count; }));
  }
  EXPECT_GE(core_->get_clock().get_time() - start_time, 1s);
}

TEST_F(RtmpConnectionTest, StartsNoBroadcastAfterRemovalOfTokenKey) {
  const Bytes key(32, 1);
  TokenVerifier verifier({.keys = {key}});
  start_server({.authorize_publisher = [](auto&&...) { return Result<void>(); },
                .token_verifier = &verifier});
  RtmpClient publisher = connect_client();
  publisher.ignore_pings();
  const std::string token = create_token(key, TokenScope::publish, *StreamName::parse("a"),
                                         core_->get_clock().get_wall_time() + 1h);
  ASSERT_EQ(publisher.start_publishing("a?token=" + token).code, "NetStream.Publish.Start");
  verifier.set_policy({.keys = {Bytes(32, 2)}});
  publisher.send_media(video, 0, avc_header_tag);
  publisher.send_media(video, 0, make_avc_tag(true));
  EXPECT_TRUE(wait_until([&] { return !core_->get_commands<ClosePublisher>().empty(); }));
  EXPECT_TRUE(core_->get_commands<ClaimStream>().empty());
  core_.reset();
  EXPECT_EQ(publisher.read_status().description, "the token's signature is invalid");
}

TEST_F(RtmpConnectionTest, WrongTokensNeverReachTheCore) {
  for (int attempt = 0; attempt < 50; ++attempt) {
    const RtmpStatus status = connect_client().start_publishing("a?token=wrong");
    EXPECT_EQ(status.code, "NetStream.Publish.Denied");
    EXPECT_EQ(status.description, "the token is invalid");
  }
  EXPECT_EQ(connect_client("live/a?token=valid").start_publishing("").code,
            "NetStream.Publish.Start");
  EXPECT_EQ(core_->get_commands<RequestTicket>().size(), 1);
  EXPECT_EQ(core_->get_metric("edge_refused_publishers_total"), 50);
}

TEST_F(RtmpConnectionTest, ClaimsBeforePublishStartIfClientAnswersPing) {
  RtmpClient publisher = connect_client();
  EXPECT_EQ(publisher.start_publishing("a?token=valid").code, "NetStream.Publish.Start");
  EXPECT_EQ(core_->get_commands<ClaimStream>().size(), 1);
}

TEST_F(RtmpConnectionTest, WithoutPingReplyClaimsOnlyForMediaThatFollowsPublishStart) {
  core_->set_paused(true);
  RtmpClient publisher = connect_client();
  publisher.ignore_pings();
  publisher.send_command("publish", "a?token=valid");
  publisher.send_media(video, 0, avc_header_tag);
  publisher.send_media(video, 0, make_avc_tag(true));
  std::this_thread::sleep_for(10ms);
  core_->set_paused(false);
  EXPECT_EQ(publisher.read_status().code, "NetStream.Publish.Start");
  publisher.get_socket().close();
  ASSERT_TRUE(wait_until([&] { return !core_->get_commands<ClosePublisher>().empty(); }));
  EXPECT_TRUE(core_->get_commands<ClaimStream>().empty());
  EXPECT_FALSE(core_->get_commands<ClosePublisher>()[0].ends_stream);
}

TEST_F(RtmpConnectionTest, EndsStreamOnUnpublish) {
  RtmpClient publisher = start_publisher();
  publisher.send_command("FCUnpublish", "a");
  ASSERT_TRUE(wait_until([&] { return !core_->get_commands<ClosePublisher>().empty(); }));
  EXPECT_TRUE(core_->get_commands<ClosePublisher>()[0].ends_stream);
}

TEST_F(RtmpConnectionTest, ClosesIdlePublisher) {
  start_server({.unresponsive_peer_timeout = 1s});
  EXPECT_EQ(start_publisher().read_status().code, "NetStream.Publish.Idle");
}

TEST_F(RtmpConnectionTest, StalledViewerGetsGapThenKeyframeWhileOtherGetsEverything) {
  RtmpClient stalled_viewer = start_viewer();
  stalled_viewer.get_socket().set_option(boost::asio::socket_base::receive_buffer_size(64 << 10));
  RtmpClient other_viewer = start_viewer();
  RtmpClient publisher = start_publisher();
  constexpr uint32_t frame_count = 100;
  for (uint32_t index = 0; index < frame_count; ++index) {
    const Bytes tag = make_avc_tag(index == 0, 20'000, index);
    publisher.send_media(video, index * 20, tag);
    if (index == 0) {
      expect_stream_start(other_viewer);
    }
    expect_body(other_viewer, tag);
    std::this_thread::sleep_for(20ms);
  }

  expect_stream_start(stalled_viewer);
  uint32_t next_index = 0;
  RtmpMessage message = read_next(stalled_viewer);
  for (; message.header.type == video; message = read_next(stalled_viewer)) {
    EXPECT_EQ(message.body.get_span().back(), next_index++);
  }
  // The kernel would accept all 100 frames; the edge stops after the receive buffer and 200 ms.
  EXPECT_LT(next_index, 30);
  const auto gap = parse_amf_values(message.body.get_span()).value();
  EXPECT_THAT(gap, ElementsAre(AmfValue("onGap"), testing::_));
  EXPECT_EQ(get_amf_number(get_amf_property(gap[1], "first")), next_index);
  EXPECT_EQ(get_amf_number(get_amf_property(gap[1], "last")), frame_count - 1);
  EXPECT_EQ(get_amf_string(get_amf_property(gap[1], "reason")), "slow_viewer");
  publisher.send_media(video, 2000, make_avc_tag(true));
  expect_body(stalled_viewer, make_avc_tag(true));
}

TEST_F(RtmpConnectionTest, HoldsBurstForDownlinkOfUnknownCapacity) {
  start_server({.write_delay = 100ms});
  RtmpClient viewer = start_viewer();
  drop_incoming_packets(viewer);
  RtmpClient publisher = start_publisher();
  uint32_t timestamp_ms = 0;
  ASSERT_TRUE(wait_until([&] {
    publisher.send_media(video, timestamp_ms++, make_avc_tag(true, 20'000));
    return core_->get_metric("edge_congestion_events_total") > 0;
  }));
  // A full batch has 14 frames, and the viewer's receive window at most 7.
  EXPECT_LT(core_->get_metric("edge_delivered_frames_total"), 13);
}

TEST_F(RtmpConnectionTest, ReturnsToBaselineAfterShortLivedStreams) {
  for (int index = 0; index < 300; ++index) {
    EXPECT_EQ(connect_client().start_playing(fmt::format("s{}", index)).code,
              "NetStream.Play.Start");
    EXPECT_EQ(connect_client().start_publishing(fmt::format("s{}?token=valid", index)).code,
              "NetStream.Publish.Start");
  }
  for (const char* name : {"edge_connections", "edge_viewers", "edge_publishers", "edge_streams"}) {
    EXPECT_TRUE(wait_until([&] { return core_->get_metric(name) == 0; })) << name;
  }
  EXPECT_TRUE(wait_until([&] { return core_->get_subscribed_worker_count("s299") == 0; }));
}

TEST_F(RtmpConnectionTest, UnsubscribesViewerThatVanishesWhileStreamIsOffline) {
  start_server({.unresponsive_peer_timeout = 1s});
  RtmpClient viewer = start_viewer();
  drop_incoming_packets(viewer);
  EXPECT_TRUE(wait_until([&] { return core_->get_subscribed_worker_count("a") == 0; }));
}

TEST_F(RtmpConnectionTest, RefusesViewersWithoutTokenBeyondLimitAndDuringDrain) {
  start_server({.max_viewer_count = 1, .authorize_viewer = check_token, .find_alternate_edge = [] {
                  return NodeSpec{.rtmp_url = "rtmp://other.example"};
                }});
  EXPECT_EQ(connect_client().start_playing("a").description, "the token is invalid");
  RtmpClient viewer = connect_client();
  EXPECT_EQ(viewer.start_playing("a?token=valid").code, "NetStream.Play.Start");
  EXPECT_THAT(connect_client().start_playing("a?token=valid").description,
              HasSubstr("limit of 1; connect to another edge, such as rtmp://other.example"));
  EXPECT_TRUE(wait_until([&] { return core_->get_server().is_full(); }));
  core_->get_server().start_drain();
  EXPECT_EQ(connect_client().start_publishing("a?token=valid").code,
            "NetStream.Publish.Unavailable");
}

TEST_F(RtmpConnectionTest, ExplainsInvalidRequests) {
  EXPECT_THAT(connect_client("vod").start_playing("a").description, HasSubstr("live/STREAM"));
  RtmpClient client = connect_client();
  client.send_media(video, 0, Bytes(100'000));
  EXPECT_THAT(client.read_status().description, HasSubstr("the limit is 65536"));
  RtmpClient viewer = start_viewer();
  EXPECT_THAT(viewer.start_playing("b").description, HasSubstr("one stream at a time"));
}

TEST_F(RtmpConnectionTest, ReconnectRequestNamesAlternateEdgeOnlyIfItServesRtmp) {
  for (const auto& [rtmp_url, expected_url] :
       {std::pair{"rtmp://other", "rtmp://other/live"}, {"", ""}}) {
    const NodeSpec alternate{.rtmp_url = rtmp_url};
    start_server({.find_alternate_edge = [alternate] { return std::optional(alternate); }});
    RtmpClient viewer(io_context_, address_, "live", {{"capsEx", 1.0}});
    ASSERT_EQ(viewer.start_playing("a").code, "NetStream.Play.Start");
    core_->get_server().start_drain();
    const RtmpStatus status = viewer.read_status();
    EXPECT_EQ(status.code, "NetConnection.Connect.ReconnectRequest");
    EXPECT_EQ(status.reconnect_url, expected_url);
  }
}

TEST_F(RtmpConnectionTest, SendsNoAcknowledgementToPublisherThatSetsNoWindow) {
  RtmpClient publisher = start_publisher();
  publisher.send_media(video, 0, make_avc_tag(true, 2 * rtmp_default_window_bytes));
  publisher.send_bytes(serialize_rtmp_user_event(RtmpUserEvent::ping_request, 1));
  EXPECT_EQ(read_next(publisher).header.type, RtmpMessageType::user_control);
}

}  // namespace
}  // namespace zephyr
