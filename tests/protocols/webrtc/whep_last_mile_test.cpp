#include <gmock/gmock.h>

#include "media/opus_format.h"
#include "protocols/test_media.h"
#include "protocols/webrtc/h264_payload.h"
#include "protocols/webrtc/rtp_sender.h"
#include "protocols/webrtc/simulated_whep_viewer.h"
#include "testbed/last_mile/last_mile_model.h"

namespace zephyr {
namespace {

constexpr Duration video_interval = 33ms;
constexpr Duration audio_interval = 20ms;
constexpr int keyframe_interval = 60;
/// The first group of pictures is sent before anything is measured.
constexpr Duration warm_up_time = keyframe_interval * video_interval;

struct Conditions {
  LastMileProfile profile;
  /// Of each frame when it reaches the edge.
  Duration frame_age = 20ms;
  bool has_parity = true;
  Duration duration = 60s;
  uint64_t seed = 1;
};

struct Figures {
  double decodable_ratio = 0;
  double audio_ratio = 0;
  double overhead_ratio = 0;
  uint64_t queue_drop_count = 0;
  int64_t parity_packet_count = 0;
  DownlinkEstimate estimate;
};

/// Sends 3 Mbit/s of video with keyframes of 90 KB, and audio, without any frame selection.
class WhepSimulation {
 public:
  explicit WhepSimulation(Conditions conditions)
      : conditions_(std::move(conditions)), path_(conditions_.profile, conditions_.seed) {}

  Figures run_stream() {
    for (; now_ < TimePoint(conditions_.duration + 1s); now_ += 1ms) {
      const Duration media_time = now_.time_since_epoch() - conditions_.frame_age;
      if (media_time >= 0s && media_time < conditions_.duration) {
        write_frames(media_time);
        figures_.estimate = transmitter_.estimate_downlink(now_);
      }
      deliver_packets();
      if (now_ >= wakeup_time_) {
        wakeup_time_ = transmitter_.send_due_packets(now_);
      }
    }
    measure_video();
    measure_audio();
    const LinkCounters& downlink = path_.get_counters(LastMileDirection::downlink);
    figures_.overhead_ratio =
        static_cast<double>(downlink.ip_bytes) / static_cast<double>(media_bytes_) - 1;
    figures_.queue_drop_count = downlink.queue_drop_count;
    figures_.parity_packet_count = transmitter_.take_repair_counters().parity_packets;
    return figures_;
  }

 private:
  [[nodiscard]] RtpFormats make_formats() const {
    const HeaderExtension extension{SimulatedWhepViewer::transport_sequence_id};
    return {RtpFormat{102,
                      "",
                      103,
                      extension,
                      {5},
                      conditions_.has_parity ? std::optional<uint8_t>(49) : std::nullopt},
            RtpFormat{.payload_type = 111, .transport_sequence = extension}};
  }

  void write_frames(Duration time) {
    if (time % video_interval == 0s) {
      const bool is_keyframe = time / video_interval % keyframe_interval == 0;
      const auto size =
          static_cast<size_t>((is_keyframe ? 90'000 : 11'000) * random_.draw_real(0.75, 1.25));
      MediaFrame frame = make_h264_frame(is_keyframe, size, time / video_interval);
      if (is_keyframe) {
        CodecConfiguration configuration = *frame.configuration;
        configuration.audio_codec = Codec::opus;
        configuration.audio_record = to_bytes(create_opus_record(2));
        frame.configuration = std::make_shared<CodecConfiguration>(configuration);
      }
      video_payloads_.push_back(frame.payload);
      write_frame(std::move(frame), time);
    }
    if (time % audio_interval == 0s) {
      write_frame({.track = Track::audio, .payload = SharedBytes(Bytes(240))}, time);
    }
  }

  void write_frame(MediaFrame media, Duration time) {
    media.decode_time = time;
    media_bytes_ += media.payload.size();
    OutputBatch output;
    sender_.set_write_time(now_);
    sender_.write_frame(builder_.build_frame(std::make_shared<Frame>(
                            Frame{{}, Epoch{1}, {}, TimePoint(time), std::move(media)})),
                        output);
    wakeup_time_ = now_;
  }

  void send_packet(LastMileDirection direction, Bytes packet) {
    constexpr size_t overhead_bytes = 44;
    if (const auto arrival =
            path_.transmit_packet(direction, packet.size() + overhead_bytes, now_)) {
      in_flight_.emplace(*arrival, std::pair(direction, std::move(packet)));
    }
  }

  void deliver_packets() {
    while (!in_flight_.empty() && in_flight_.begin()->first <= now_) {
      const auto entry = in_flight_.extract(in_flight_.begin());
      const auto& [direction, packet] = entry.mapped();
      if (direction == LastMileDirection::downlink) {
        viewer_.handle_packet(packet, entry.key());
        continue;
      }
      const RtcpContent content = parse_rtcp_packets(packet, get_local_ssrc(Track::video));
      for (const TransportReport& report : content.transport_reports) {
        transmitter_.handle_report(report, now_);
      }
      for (const uint16_t sequence : content.missing_sequences) {
        transmitter_.handle_nack(sequence, now_);
      }
      wakeup_time_ = now_;
    }
    for (Bytes& packet : viewer_.take_feedback(now_)) {
      send_packet(LastMileDirection::uplink, std::move(packet));
    }
  }

  void measure_video() {
    std::set<size_t> on_time_indexes;
    H264Depacketizer depacketizer;
    TimePoint completion_time;
    std::optional<uint32_t> timestamp;
    for (const auto& [sequence, arrival] : viewer_.video_arrivals) {
      if (std::exchange(timestamp, arrival.timestamp) != arrival.timestamp) {
        depacketizer.take_frame();
        completion_time = {};
      }
      std::ignore = depacketizer.append_payload(arrival.payload);
      completion_time = std::max(completion_time, arrival.time);
      const Duration time = convert_ticks(arrival.timestamp, get_rtp_clock_rate(Track::video));
      const std::optional<MediaFrame> frame =
          arrival.has_marker ? depacketizer.take_frame() : std::nullopt;
      // The sender puts the parameter sets before a keyframe.
      const std::string_view expected =
          to_string_view(video_payloads_.at(time / video_interval).get_span());
      if (frame && to_string_view(frame->payload.get_span()).ends_with(expected) &&
          completion_time <= TimePoint(time + frame_deadline)) {
        on_time_indexes.insert(time / video_interval);
      }
    }
    double decodable_count = 0;
    bool is_decodable = false;
    for (size_t index = keyframe_interval; index < video_payloads_.size(); ++index) {
      is_decodable =
          on_time_indexes.contains(index) && (is_decodable || index % keyframe_interval == 0);
      decodable_count += is_decodable ? 1 : 0;
    }
    figures_.decodable_ratio =
        decodable_count / static_cast<double>(video_payloads_.size() - keyframe_interval);
  }

  void measure_audio() {
    double on_time_count = 0;
    for (const auto& [timestamp, arrival_time] : viewer_.audio_arrivals) {
      const Duration time = convert_ticks(timestamp, get_rtp_clock_rate(Track::audio));
      on_time_count +=
          time >= warm_up_time && arrival_time <= TimePoint(time + frame_deadline) ? 1 : 0;
    }
    figures_.audio_ratio = on_time_count * to_seconds(audio_interval) /
                           to_seconds(conditions_.duration - warm_up_time);
  }

  Conditions conditions_;
  LastMileModel path_;
  SplitMix64 random_{conditions_.seed};
  TimePoint now_;
  TimePoint wakeup_time_ = never;
  RtpTransmitter transmitter_{make_formats(),
                              [this](const RtpHeader& header, const RtpPayload& payload) {
                                Bytes packet(header.get_size() + payload.get_size());
                                write_rtp_packet(header, payload, packet);
                                send_packet(LastMileDirection::downlink, std::move(packet));
                              }};
  RtpSender sender_{transmitter_};
  StreamFrameBuilder builder_;
  SimulatedWhepViewer viewer_;
  std::multimap<TimePoint, std::pair<LastMileDirection, Bytes>> in_flight_;
  std::vector<SharedBytes> video_payloads_;
  uint64_t media_bytes_ = 0;
  Figures figures_;
};

Figures simulate_viewer(Conditions conditions) {
  return WhepSimulation(std::move(conditions)).run_stream();
}

TEST(WhepLastMileTest, RetransmissionAloneServesNearViewer) {
  const Figures figures = simulate_viewer({get_builtin_profile("4g")});
  EXPECT_EQ(figures.decodable_ratio, 1);
  EXPECT_GT(figures.audio_ratio, 0.999);
  EXPECT_EQ(figures.parity_packet_count, 0);
  EXPECT_LT(figures.overhead_ratio, 0.1);
  EXPECT_NEAR(figures.estimate.bytes_per_second * 8, 11e6, 2.5e6);
}

TEST(WhepLastMileTest, ParityRepairsWhatNoRetransmissionCan) {
  Conditions conditions{get_builtin_profile("4g"), 350ms};
  EXPECT_GT(simulate_viewer(conditions).decodable_ratio, 0.95);
  conditions.has_parity = false;
  EXPECT_LT(simulate_viewer(conditions).decodable_ratio, 0.8);
}

TEST(WhepLastMileTest, KeepsAudioAndMeasuresDownlinkThatFallsBelowBitrate) {
  Conditions conditions{get_builtin_profile("4g")};
  conditions.profile.changes = {{10s, conditions.profile.conditions}};
  conditions.profile.changes[0].conditions.downlink_mbps = 2.5;
  const Figures figures = simulate_viewer(conditions);
  EXPECT_GT(figures.audio_ratio, 0.999);
  EXPECT_LT(figures.queue_drop_count, 50);
  EXPECT_FALSE(figures.estimate.is_lower_bound);
  EXPECT_NEAR(figures.estimate.bytes_per_second * 8, 2.3e6, 0.35e6);
}

TEST(WhepLastMileTest, PacesKeyframesThroughShallowQueue) {
  Conditions conditions{get_builtin_profile("4g")};
  conditions.profile.conditions.queue_ms = 30;
  const Figures figures = simulate_viewer(conditions);
  EXPECT_EQ(figures.decodable_ratio, 1);
  // Unpaced, each of the 30 keyframes would lose about 40 packets.
  EXPECT_LT(figures.queue_drop_count, 150);
}

TEST(TransportReportTest, ReadsEveryChunkType) {
  // 2 lost as a run; 14 one-bit symbols, the first received; a large and a small delta.
  const Bytes body{0xff, 0xff, 0,    18,   0,    0, 7,    0,    0x00,
                   0x02, 0xa0, 0x00, 0xe4, 0x00, 4, 0xff, 0xf8, 12};
  const TransportReport report = parse_transport_report(body, 18).value();
  EXPECT_EQ(report.base_sequence, 0xffff);
  EXPECT_EQ(report.reference_time, 7);
  std::vector<std::optional<Duration>> expected(18);
  expected[2] = 1ms;
  expected[16] = -1ms;
  expected[17] = 2ms;
  EXPECT_EQ(report.arrival_offsets, expected);
  EXPECT_FALSE(parse_transport_report(body, 17));
  for (size_t size = 0; size < body.size(); ++size) {
    EXPECT_FALSE(parse_transport_report(ByteSpan(body).first(size), 18)) << size;
  }
}

}  // namespace
}  // namespace zephyr
