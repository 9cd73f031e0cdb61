#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <poll.h>

#include <random>

#include "edge/loopback_core.h"
#include "known_issue.h"
#include "protocols/client_listeners.h"
#include "protocols/flv/flv_tag.h"
#include "protocols/rtmp/rtmp_client.h"
#include "protocols/test_media.h"
#include "protocols/webrtc/whep_client.h"

namespace zephyr {
namespace {

using testing::HasSubstr;

class WebrtcSessionTest : public testing::Test {
 protected:
  void start_server(EdgeConfig config) {
    config.authorize_publisher = [](const StreamName&, std::string_view) { return Result<void>(); };
    core_.emplace(std::move(config));
    ports_ = add_client_listeners(
        core_->get_server(),
        {.rtmp = {"127.0.0.1:0"}, .http = {"127.0.0.1:0"}, .webrtc = {"127.0.0.1:0"}});
    core_->start_threads();
  }

  Result<std::string> request_answer(const std::string& offer, std::string_view protocol = "whep") {
    return post_offer(fmt::format("http://127.0.0.1:{}/live/a/{}", ports_.http.plain, protocol),
                      offer);
  }

  std::unique_ptr<WhepClient> create_viewer(const std::string& answer) {
    return std::make_unique<WhepClient>(
        dtls_context_, answer, [this](MediaFrame frame) { frames_.push_back(std::move(frame)); });
  }

  std::string create_offer(std::string_view setup = "actpass") {
    return create_test_offer(dtls_context_.get_fingerprint(), setup);
  }

  static bool poll_until(WhepClient& viewer, const std::function<bool()>& predicate) {
    return wait_until([&] {
      viewer.poll_socket();
      return predicate();
    });
  }

  RtmpClient start_publisher() {
    RtmpClient publisher(io_context_,
                         *SocketAddress::resolve(fmt::format("127.0.0.1:{}", ports_.rtmp.plain)),
                         "live");
    EXPECT_EQ(publisher.start_publishing("a").code, "NetStream.Publish.Start");
    send_video(publisher, {.codec = Codec::h264, .is_configuration = true}, 0,
               make_h264_frame(true, 1, 0).configuration->video_record);
    return publisher;
  }

  static void send_video(RtmpClient& publisher, const FlvMediaHeader& header, uint32_t time_ms,
                         ByteSpan payload) {
    Bytes body;
    ByteWriter writer(body);
    write_flv_media_header(writer, header);
    writer.write_bytes(payload);
    publisher.send_media(RtmpMessageType::video, time_ms, body);
  }

  boost::asio::io_context io_context_;
  DtlsContext dtls_context_;
  std::optional<LoopbackCore> core_;
  ClientListenerPorts ports_;
  std::vector<MediaFrame> frames_;
};

TEST_F(WebrtcSessionTest, DeliversIntactFramesInOrderUnderLossInEitherDtlsRole) {
  start_server({.worker_count = 3});
  RtmpClient publisher = start_publisher();
  uint32_t frame_index = 0;
  for (const std::string_view setup : {"actpass", "passive"}) {
    const auto viewer = create_viewer(request_answer(create_offer(setup)).value());
    std::mt19937 generator(1);
    viewer->drops_datagram = [&] { return generator() % 10 == 0; };
    frames_.clear();
    ASSERT_TRUE(poll_until(*viewer, [&] {
      const bool is_keyframe = frame_index % 50 == 0;
      send_video(publisher, {.codec = Codec::h264, .is_keyframe = is_keyframe}, 40 * frame_index,
                 make_h264_frame(is_keyframe, 3000, frame_index).payload.get_span());
      ++frame_index;
      return frames_.size() >= 200;
    }));
    for (size_t index = 1; index < frames_.size(); ++index) {
      // The slice's second byte identifies the frame.
      const auto get_seed = [&](size_t at) {
        return frames_[at].payload.get_span().last(2999)[0] - 1;
      };
      if (!frames_[index].is_keyframe) {
        EXPECT_EQ(frames_[index].decode_time - frames_[index - 1].decode_time, 40ms);
        EXPECT_EQ(frames_[index].payload,
                  make_h264_frame(false, 3000, get_seed(index - 1) - 0x80 + 1).payload);
      }
    }
    viewer->close_connection();
    EXPECT_TRUE(wait_until([&] { return core_->get_metric("edge_viewers") == 0; }));
  }
  EXPECT_GT(core_->get_metric("webrtc_retransmitted_packets_total"), 0);
}

TEST_F(WebrtcSessionTest, FollowsOnlyTheViewerWhosePortChanges) {
  start_server({.worker_count = 2});
  RtmpClient publisher = start_publisher();
  const auto moving_viewer = create_viewer(request_answer(create_offer()).value());
  const auto other_viewer = create_viewer(request_answer(create_offer()).value());
  uint32_t time_ms = 0;
  const auto receives_frames = [&](WhepClient& viewer) {
    viewer.poll_socket();
    frames_.clear();
    return poll_until(viewer, [&] {
      send_video(publisher, {.codec = Codec::h264, .is_keyframe = true}, time_ms += 40,
                 make_h264_frame(true, 100, 0).payload.get_span());
      return frames_.size() >= 3;
    });
  };
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(receives_frames(*moving_viewer));
    ASSERT_TRUE(receives_frames(*other_viewer));
    moving_viewer->change_port();
  }
}

// The edge can learn a NAT's new port only from a datagram of the viewer.
TEST_F(WebrtcSessionTest, KnownIssueReachesASilentViewerWhosePortChanges) {
  start_server({});
  RtmpClient publisher = start_publisher();
  const auto viewer = create_viewer(request_answer(create_offer()).value());
  uint32_t time_ms = 0;
  const auto send_keyframe = [&] {
    send_video(publisher, {.codec = Codec::h264, .is_keyframe = true}, time_ms += 40,
               make_h264_frame(true, 100, 0).payload.get_span());
  };
  ASSERT_TRUE(poll_until(*viewer, [&] {
    send_keyframe();
    return !frames_.empty();
  }));
  viewer->change_port();
  send_keyframe();
  pollfd descriptor{viewer->get_descriptor(), POLLIN, 0};
  expect_known_issue([&] { EXPECT_EQ(poll(&descriptor, 1, /*timeout_ms=*/1000), 1); });
}

TEST_F(WebrtcSessionTest, LetsPublishersOtherThanChromiumRotateTheirPictures) {
  start_server({});
  const std::string offer = absl::StrReplaceAll(
      create_offer(), {{"a=mid:0\r\n", "a=mid:0\r\na=extmap:3 urn:3gpp:video-orientation\r\n"}});
  const auto accepts_extension = [&](std::string_view protocol, const std::string& user_agent) {
    return send_http_request(
               fmt::format("http://127.0.0.1:{}/live/a/{}", ports_.http.plain, protocol),
               {.headers = {"Content-Type: application/sdp", "User-Agent: " + user_agent},
                .body = offer})
        .value()
        .contains("a=extmap:3 urn:3gpp:video-orientation");
  };
  EXPECT_TRUE(accepts_extension("whip", "Mozilla/5.0 Chrome/140.0.0.0 Mobile Safari/537.36"));
  EXPECT_FALSE(accepts_extension("whip", "okhttp/4.12.0"));
  EXPECT_TRUE(accepts_extension("whep", "okhttp/4.12.0"));
}

TEST_F(WebrtcSessionTest, RefusesPeerWithOtherCertificateOrPassword) {
  start_server({});
  const auto impostor = create_viewer(request_answer(create_test_offer(Digest{})).value());
  EXPECT_TRUE(poll_until(*impostor, [&] { return core_->get_metric("edge_viewers") == 0; }));
  EXPECT_EQ(core_->get_metric("edge_protocol_errors_total"), 1);

  std::string answer = request_answer(create_offer()).value();
  answer.insert(answer.find("a=ice-pwd:") + std::strlen("a=ice-pwd:"), "x");
  const auto guesser = create_viewer(answer);
  EXPECT_TRUE(poll_until(*guesser,
                         [&] { return core_->get_metric("webrtc_invalid_datagrams_total") > 3; }));
  EXPECT_FALSE(guesser->is_connected());
}

TEST_F(WebrtcSessionTest, ReleasesPeersThatNeverConnectOrVanish) {
  start_server({.handshake_timeout = 2s, .unresponsive_peer_timeout = 1s});
  ASSERT_TRUE(request_answer(create_offer(), "whip"));
  const auto viewer = create_viewer(request_answer(create_offer()).value());
  ASSERT_TRUE(poll_until(*viewer, [&] { return viewer->is_connected(); }));
  EXPECT_TRUE(wait_until([&] {
    return core_->get_metric("edge_viewers") + core_->get_metric("edge_publishers") == 0;
  }));
  EXPECT_TRUE(core_->get_commands<ClaimStream>().empty());
  EXPECT_TRUE(poll_until(*viewer, [&] { return viewer->is_closed_by_peer(); }));
}

TEST_F(WebrtcSessionTest, ServesAdmittedViewerThatConnectsAfterEdgeStopsAdmitting) {
  start_server({});
  RtmpClient publisher = start_publisher();
  const auto viewer = create_viewer(request_answer(create_offer()).value());
  core_->get_server().start_drain();
  ASSERT_TRUE(wait_until([&] { return core_->get_server().is_full(); }));
  uint32_t time_ms = 0;
  EXPECT_TRUE(poll_until(*viewer, [&] {
    send_video(publisher, {.codec = Codec::h264, .is_keyframe = true}, time_ms += 40,
               make_h264_frame(true, 100, 0).payload.get_span());
    return !frames_.empty();
  }));
}

TEST_F(WebrtcSessionTest, IssuesGrantOnlyForCredentialThatAdmissionVerified) {
  const Bytes key(32, 1);
  TokenVerifier verifier({.keys = {key}});
  start_server({.token_verifier = &verifier});
  const auto fetch_header = [&](const std::string& request_line, const std::string& body = "") {
    boost::asio::ip::tcp::iostream stream("127.0.0.1", std::to_string(ports_.http.plain));
    stream << request_line << " HTTP/1.0\r\nHost: 127.0.0.1\r\nContent-Type: application/sdp\r\n"
           << "Content-Length: " << body.size() << "\r\n\r\n"
           << body << std::flush;
    return std::string(std::istreambuf_iterator<char>(stream), {});
  };
  const auto open_session = [&](WallTime expiry) {
    const std::string token = create_token(key, TokenScope::play, *StreamName::parse("a"), expiry);
    const std::string header = fetch_header("POST /live/a/whep?token=" + token, create_offer());
    const size_t offset = header.find("/live/a/whep/");
    return header.substr(offset, header.find('\r', offset) - offset);
  };
  const std::string anonymous_path = open_session(WallTime());
  verifier.set_policy({.keys = {key}, .allows_anonymous_play = false});
  EXPECT_THAT(fetch_header("GET " + anonymous_path),
              testing::AllOf(HasSubstr("200 OK"), testing::Not(HasSubstr("Zephyr-Grant"))));
  EXPECT_THAT(fetch_header("GET " + open_session(core_->get_clock().get_wall_time() + 1h)),
              HasSubstr("Zephyr-Grant"));
  core_.reset();
}

TEST_F(WebrtcSessionTest, RefusesInvalidOffersAndViewersBeyondLimit) {
  start_server({.max_viewer_count = 1});
  EXPECT_THAT(request_answer("{}").error().message, HasSubstr("400"));
  ASSERT_TRUE(request_answer(create_offer()));
  EXPECT_THAT(request_answer(create_offer()).error().message, HasSubstr("503"));
  EXPECT_EQ(core_->get_metric("webrtc_refused_offers_total"), 2);
}

}  // namespace
}  // namespace zephyr
