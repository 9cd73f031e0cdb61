#pragma once

#include <map>
#include <random>

#include "last_mile/media_session.h"
#include "testbed/last_mile/last_mile_model.h"

namespace zephyr::last_mile {

/// A frame that reaches the sender at `ready_time`.
struct SimulatedFrame {
  MessageKind kind = MessageKind::audio;
  size_t size = 0;
  TimePoint ingest_time;
  TimePoint ready_time;
  /// `never` unless the frame itself was delivered.
  TimePoint delivery_time = never;
};

struct SimulatedSource {
  double video_bits_per_second = 3e6;
  size_t keyframe_bytes = 90'000;
  Duration duration = 60s;
  /// The backbone's delay. A share of the frames takes longer, and holds back those that follow.
  Duration backbone_delay = 40ms;
  Duration repair_delay{};
  double repaired_ratio = 0;
};

/// 30 video frames of uneven sizes and 47 audio frames per second, with a keyframe every 2 s.
inline std::vector<SimulatedFrame> generate_frames(const SimulatedSource& source, uint64_t seed) {
  constexpr Duration video_interval = 33'334us;
  constexpr Duration audio_interval = 21'333us;
  constexpr TimePoint start_time(1s);
  constexpr int group_size = 60;
  std::mt19937_64 random(seed);
  std::uniform_real_distribution<double> uniform;
  const double mean_size =
      (source.video_bits_per_second / 4 - static_cast<double>(source.keyframe_bytes)) /
      (group_size - 1);
  std::vector<SimulatedFrame> frames;
  for (int64_t index = 0; index * video_interval < source.duration; ++index) {
    const bool is_keyframe = index % group_size == 0;
    frames.push_back({is_keyframe ? MessageKind::keyframe : MessageKind::reference_video,
                      is_keyframe ? source.keyframe_bytes
                                  : static_cast<size_t>(mean_size * (0.5 + uniform(random))),
                      start_time + index * video_interval});
  }
  for (Duration time = 1ms; time < source.duration; time += audio_interval) {
    frames.push_back({MessageKind::audio, 300, start_time + time});
  }
  std::ranges::stable_sort(frames, {}, &SimulatedFrame::ingest_time);
  TimePoint ready_time;
  for (SimulatedFrame& frame : frames) {
    const Duration extra =
        uniform(random) < source.repaired_ratio ? source.repair_delay : Duration();
    frame.ready_time = ready_time =
        std::max(ready_time, frame.ingest_time + source.backbone_delay + extra);
  }
  return frames;
}

struct SimulationResult {
  /// Shares of all frames, and of the audio frames.
  double decodable_ratio = 0;
  double audio_ratio = 0;
  /// IP bytes in both directions over the delivered frames' bytes, minus 1.
  double overhead_ratio = 0;
};

/// A client knows the edge's clock to half the round trip, and assumes the worst.
inline TimePoint get_arrival_deadline(const SimulatedFrame& frame, Duration round_trip) {
  return frame.ingest_time + 490ms - round_trip / 2;
}

inline SimulationResult evaluate_frames(std::span<const SimulatedFrame> frames, Duration round_trip,
                                        uint64_t ip_bytes) {
  double decodable_count = 0;
  double audio_count = 0;
  double timely_audio_count = 0;
  double delivered_bytes = 0;
  bool is_decodable = false;
  for (const SimulatedFrame& frame : frames) {
    const bool is_on_time = frame.delivery_time <= get_arrival_deadline(frame, round_trip);
    is_decodable = is_on_time && (is_decodable || frame.kind == MessageKind::keyframe);
    decodable_count += is_decodable ? 1 : 0;
    audio_count += frame.kind == MessageKind::audio ? 1 : 0;
    timely_audio_count += frame.kind == MessageKind::audio && is_on_time ? 1 : 0;
    delivered_bytes += is_on_time ? static_cast<double>(frame.size) : 0;
  }
  return {decodable_count / static_cast<double>(frames.size()), timely_audio_count / audio_count,
          static_cast<double>(ip_bytes) / delivered_bytes - 1};
}

/// Two `MediaSession`s on a `LastMileModel`, in virtual time. The edge sends frames.
class SimulatedSession {
 public:
  SimulatedSession(const LastMileProfile& profile, uint64_t seed)
      : round_trip_(from_milliseconds(profile.conditions.round_trip_ms)), model_(profile, seed) {}

  /// Sets each frame's `delivery_time`. Throws if a message is corrupt, missing or out of order.
  SimulationResult send_frames(std::vector<SimulatedFrame>& frames) {
    size_t next_index = 0;
    size_t delivered_count = 0;
    const auto deliver_message = [&](ByteSpan message) {
      const size_t index = delivered_count++;
      if (std::ranges::equal(message, make_message(index, frames.at(index).size))) {
        frames[index].delivery_time = now_;
      } else if (!std::ranges::equal(message, make_message(index, notice_bytes))) {
        throw_error("message {} is corrupt or out of order", index);
      }
    };
    while (delivered_count < frames.size()) {
      for (; next_index < frames.size() && frames[next_index].ready_time <= now_; ++next_index) {
        const SimulatedFrame& frame = frames[next_index];
        edge_.get_sender().add_message(
            {.traits = {frame.kind, 1,
                        frame.kind == MessageKind::control
                            ? never
                            : get_arrival_deadline(frame, round_trip_),
                        next_index},
             .body = create_message_body(make_message(next_index, frame.size))},
            now_);
      }
      for (; !packets_.empty() && packets_.begin()->first <= now_;
           packets_.erase(packets_.begin())) {
        const auto& [direction, bytes] = packets_.begin()->second;
        get_value_or_throw((direction == LastMileDirection::downlink ? client_ : edge_)
                               .handle_packet(bytes, now_, deliver_message));
      }
      const TimePoint edge_time = send_packets(edge_, LastMileDirection::downlink);
      const TimePoint client_time = send_packets(client_, LastMileDirection::uplink);
      observe_step(now_);
      now_ = std::min({edge_time, client_time, packets_.empty() ? never : packets_.begin()->first,
                       next_index < frames.size() ? frames[next_index].ready_time : never});
      if (delivered_count < frames.size() && now_ > frames.back().ready_time + 1min) {
        throw_error("message {} was never delivered", delivered_count);
      }
    }
    return evaluate_frames(frames, round_trip_,
                           model_.get_counters(LastMileDirection::downlink).ip_bytes +
                               model_.get_counters(LastMileDirection::uplink).ip_bytes);
  }

  [[nodiscard]] MediaSender& get_sender() { return edge_.get_sender(); }
  [[nodiscard]] LastMileModel& get_model() { return model_; }

  std::function<void(TimePoint)> observe_step = [](TimePoint) {};

 private:
  static constexpr size_t notice_bytes = 45;
  static constexpr ReceiverLimits limits{size_t{16} << 20, size_t{64} << 20};

  static Bytes make_message(size_t index, size_t size) {
    Bytes bytes(size);
    for (size_t offset = 0; offset < size; ++offset) {
      bytes[offset] = index + offset * 7 + (offset >> 8);
    }
    return bytes;
  }

  /// Returns the next wake-up, which is late by up to 1 ms as a real timer is.
  TimePoint send_packets(MediaSession& session, LastMileDirection direction) {
    const TimePoint time = session.send_packets(
        [&](ByteSpan packet) {
          if (const auto arrival_time = model_.transmit_packet(
                  direction, packet.size() + CongestionController::packet_overhead_bytes, now_)) {
            packets_.emplace(*arrival_time, std::pair(direction, to_bytes(packet)));
          }
        },
        now_);
    return time == never ? never : get_next_multiple(std::max(time, now_), 1ms);
  }

  Duration round_trip_;
  LastMileModel model_;
  TimePoint now_{1s};
  MediaSession edge_{round_trip_, limits, [](const OutgoingMessage& frame) {
                       return make_message(frame.traits.tag, notice_bytes);
                     }};
  MediaSession client_{round_trip_, limits, nullptr};
  std::multimap<TimePoint, std::pair<LastMileDirection, Bytes>> packets_;
};

}  // namespace zephyr::last_mile
