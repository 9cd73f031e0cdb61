// A 3.1 Mbit/s publisher behind an uplink that is slow, dips or stalls.

#include "client/publisher.h"
#include "client/scripted_edges.h"

namespace zephyr {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

class SlowUplinkTest : public ScriptedEdgeTest, private PublisherListener {
 protected:
  static constexpr Duration frame_interval = 40ms;
  static constexpr size_t frames_per_keyframe = 50;
  static constexpr uint64_t source_bitrate_bps = 3'100'000;

  struct Shares {
    double audio = 0;
    double video = 0;
  };

  void start_publisher(PublisherConfig config = {}) {
    config.uplink_allowance = 0ms;
    publisher.emplace(client, name, make_edge_list({"a", "b"}),
                      static_cast<PublisherListener&>(*this), config);
    publisher->start_broadcast(now);
    advance_time();
    send_control("a", [](auto& message) { message.mutable_ticket()->set_ticket("ticket"); });
    advance_time();
    send_control("a", [&](auto& message) {
      to_proto(Epoch{1, 7, 1}, message.mutable_accepted()->mutable_epoch());
      message.mutable_accepted()->set_is_recording(config.record);
    });
    start_time = now;
  }

  void set_uplink_rate(double mbps) {
    edge.max_read_bytes =
        static_cast<size_t>(mbps * 125'000 * to_seconds(Client::tick_interval) / 2);
  }

  /// A keyframe is 7 times as large as another video frame.
  void publish_media(Duration duration) {
    for (const TimePoint end = now + duration; now < end; advance_time(frame_interval)) {
      const bool is_keyframe = (now - start_time) / frame_interval % frames_per_keyframe == 0;
      const size_t delta_bytes = (bitrate_bps - 100'000) / 4 / (frames_per_keyframe + 6);
      send_frame({.is_keyframe = is_keyframe}, delta_bytes * (is_keyframe ? 7 : 1));
      send_frame({.track = Track::audio}, 500);
      acknowledge_segments();
    }
  }

  /// Acknowledges uploads, and the live segments that an edge would take for complete.
  void acknowledge_segments() {
    std::vector<uint32_t> indexes;
    for (const auto& [index, bytes] : std::exchange(edge.segments, {})) {
      recording_[index] = parse_segment(SharedBytes(bytes)).value().frames.size();
      indexes.push_back(index);
    }
    for (; recorded_frame_count_ < edge.frames.size(); ++recorded_frame_count_) {
      const PublishedFrame& frame = edge.frames[recorded_frame_count_];
      const size_t source_index = get_source_index(frame.media);
      if (!frame.segment || (count_drop_notices() > 0 && source_index != next_source_index_)) {
        open_segment_.reset();
      }
      next_source_index_ = source_index + 1;
      if (frame.segment && frame.segment->is_first_frame) {
        if (open_segment_ && open_segment_->first + 1 == frame.segment->index) {
          recording_.insert(*open_segment_);
          indexes.push_back(open_segment_->first);
        }
        open_segment_ = {frame.segment->index, 0};
      }
      if (open_segment_) {
        ++open_segment_->second;
      }
    }
    for (const uint32_t index : indexes) {
      send_control(
          "a", [&](auto& message) { message.mutable_segment_acknowledged()->set_index(index); });
    }
  }

  /// The frames from `first_time` on that arrived in order within 450 ms and can be decoded.
  Shares measure_shares(TimePoint first_time) {
    const TimePoint end_time = now;
    advance_time(500ms);
    Shares shares;
    std::optional<Duration> next_video_time;
    const double weight = 1.0 / ((end_time - first_time) / frame_interval);
    for (size_t index = 0; index < edge.frames.size(); ++index) {
      const MediaFrame& frame = edge.frames[index].media;
      EXPECT_TRUE(index == 0 ||
                  get_source_index(edge.frames[index - 1].media) < get_source_index(frame));
      const TimePoint send_time = start_time + frame.decode_time;
      const bool is_on_time = edge.frame_arrival_times[index] - send_time <= 450ms;
      if (frame.track == Track::video) {
        EXPECT_TRUE(frame.is_keyframe || next_video_time == frame.decode_time);
        next_video_time = frame.decode_time + frame_interval;
      }
      if (is_on_time && send_time >= first_time) {
        (frame.track == Track::audio ? shares.audio : shares.video) += weight;
      }
    }
    return shares;
  }

  void expect_complete_recording() {
    publisher->end_broadcast(now);
    for (int step = 0; step < 600 && !edge.requests.back().has_close(); ++step) {
      advance_time(100ms);
      acknowledge_segments();
    }
    ASSERT_TRUE(edge.requests.back().close().ends_stream());
    size_t frame_count = 0;
    for (const auto& [index, count] : recording_) {
      frame_count += count;
    }
    EXPECT_EQ(frame_count, sent_frame_count);
  }

  size_t count_drop_notices() const {
    return std::ranges::count_if(edge.requests, &proto::native::ClientMessage::has_dropped_frame);
  }

  PublisherListener& get_listener() { return *this; }

  ScriptedEdge& edge = edges["a"];
  std::optional<Publisher> publisher;
  TimePoint start_time;
  uint64_t bitrate_bps = source_bitrate_bps;
  size_t sent_frame_count = 0;
  size_t keyframe_request_count = 0;
  std::vector<PublisherState> states;

 private:
  static size_t get_source_index(const MediaFrame& frame) {
    return frame.decode_time / frame_interval * 2 + (frame.track == Track::audio ? 1 : 0);
  }

  void send_frame(MediaFrame frame, size_t size_bytes) {
    frame.decode_time = now - start_time;
    frame.payload = SharedBytes(Bytes(size_bytes));
    ASSERT_TRUE(publisher->send_frame(frame, now));
    ++sent_frame_count;
  }

  void handle_accept(const Epoch& /*epoch*/, bool /*is_recording*/, TimePoint /*now*/) override {}
  void handle_finish(const Result<void>& /*result*/) override {}
  void handle_keyframe_request() override { ++keyframe_request_count; }
  void handle_target_bitrate(uint64_t target_bps) override { bitrate_bps = target_bps; }
  void handle_state_change(const PublisherStatus& status) override {
    states.push_back(status.state);
  }

  /// The frame count of each acknowledged segment, and the same for the edge's open one.
  std::map<uint32_t, size_t> recording_;
  std::optional<std::pair<uint32_t, size_t>> open_segment_;
  size_t recorded_frame_count_ = 0;
  size_t next_source_index_ = 0;
};

TEST_F(SlowUplinkTest, SendsEverythingIfTheUplinkIsFastEnough) {
  set_uplink_rate(3.6);
  start_publisher();
  publish_media(20s);
  EXPECT_GT(measure_shares(start_time).video, 0.9999);
  EXPECT_THAT(states, ElementsAre(PublisherState::live));
}

TEST_F(SlowUplinkTest, KeepsAudioAndMostVideoBelowTheBitrate) {
  set_uplink_rate(2.7);
  start_publisher();
  publish_media(30s);
  const Shares shares = measure_shares(start_time);
  EXPECT_GT(shares.audio, 0.9999);
  EXPECT_GT(shares.video, 0.7);
  EXPECT_THAT(states, ElementsAre(PublisherState::live, PublisherState::degraded));

  const PublisherStatus status = publisher->get_status();
  EXPECT_EQ(keyframe_request_count, 0);
  EXPECT_EQ(status.audio.dropped_frame_count, 0);
  EXPECT_EQ(status.video.dropped_frame_count, count_drop_notices());
  EXPECT_EQ(edge.frames.size() + count_drop_notices(), sent_frame_count);
  EXPECT_NEAR(status.uplink.bits_per_second, 2.7e6, 0.1e6);
  expect_complete_recording();
}

class UplinkDipTest : public SlowUplinkTest, public testing::WithParamInterface<bool> {};

TEST_P(UplinkDipTest, RecoversAtTheFirstKeyframeAfterTheDip) {
  set_uplink_rate(3.8);
  start_publisher({.record = GetParam()});
  publish_media(6s);
  set_uplink_rate(0.95);
  publish_media(5s);
  EXPECT_EQ(keyframe_request_count, 0);
  set_uplink_rate(3.8);
  publish_media(1s);
  EXPECT_EQ(keyframe_request_count, 1);
  const TimePoint keyframe_time = now;
  publish_media(20s);
  EXPECT_GT(measure_shares(keyframe_time).video, 0.9999);
  EXPECT_EQ(states.back(), PublisherState::live);
  if (GetParam()) {
    expect_complete_recording();
  }
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutRecording, UplinkDipTest, testing::Bool());

TEST_F(SlowUplinkTest, TargetBitrateFollowsTheUplinkDownAndUp) {
  set_uplink_rate(1.5);
  start_publisher({.record = false, .max_bitrate_bps = source_bitrate_bps});
  publish_media(4s);
  const TimePoint settled_time = now;
  publish_media(10s);
  EXPECT_NEAR(bitrate_bps, 1.15e6, 0.15e6);
  set_uplink_rate(8);
  publish_media(6s);
  EXPECT_EQ(bitrate_bps, source_bitrate_bps);
  EXPECT_GT(measure_shares(settled_time).video, 0.9999);
}

TEST_F(SlowUplinkTest, KeepsSessionAndFramesThroughShortRadioStall) {
  set_uplink_rate(12);
  start_publisher();
  publish_media(3s);
  edge.is_paused = edges["b"].is_paused = true;
  publish_media(320ms);
  edge.is_paused = edges["b"].is_paused = false;
  publish_media(3s);
  EXPECT_GT(measure_shares(start_time).video, 0.9999);
  EXPECT_THAT(edges["b"].requests, IsEmpty());
}

TEST_F(SlowUplinkTest, ReportsLongRadioStallAndKeepsSession) {
  set_uplink_rate(12);
  start_publisher();
  publish_media(3s);
  edge.is_paused = edges["b"].is_paused = true;
  publish_media(2s);
  EXPECT_EQ(states.back(), PublisherState::stalled);
  edge.is_paused = edges["b"].is_paused = false;
  publish_media(5s);
  EXPECT_THAT(edges["b"].requests, IsEmpty());
  EXPECT_THAT(states, Contains(PublisherState::degraded));
  EXPECT_EQ(states.back(), PublisherState::live);
  expect_complete_recording();
}

TEST_F(SlowUplinkTest, LeavesEdgeThatStaysSilentAfterRadioStall) {
  start_publisher();
  publish_media(1s);
  edge.is_paused = edges["b"].is_paused = true;
  publish_media(1s);
  edges["b"].is_paused = false;
  publish_media(80ms);
  EXPECT_TRUE(edges["b"].requests.at(0).has_claim());
  EXPECT_EQ(states.back(), PublisherState::connecting);
}

TEST_F(SlowUplinkTest, PublishersOfOneConnectionShareTheTarget) {
  set_uplink_rate(3);
  const PublisherConfig config{.record = false, .max_bitrate_bps = source_bitrate_bps};
  start_publisher(config);
  Publisher second(client, *StreamName::parse("second"), make_edge_list({"a"}), get_listener(),
                   config);
  second.start_broadcast(now);
  advance_time();
  send_control("a", [](auto& message) { message.mutable_accepted(); });
  for (int count = 0; count < 400; ++count) {
    const MediaFrame frame{.is_keyframe = true, .payload = SharedBytes(Bytes(bitrate_bps / 200))};
    ASSERT_TRUE(second.send_frame(frame, now));
    publish_media(frame_interval);
  }
  EXPECT_NEAR(2 * bitrate_bps, 0.75 * 3e6, 0.3e6);
}

}  // namespace
}  // namespace zephyr
