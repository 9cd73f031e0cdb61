#pragma once

#include <algorithm>
#include <deque>
#include <queue>
#include <random>

#include "base/byte_codec.h"
#include "link/simulated_link.h"

namespace zephyr {

struct PathWorkload {
  std::vector<LinkConditions> hops;
  ChannelConfig config;
  size_t stream_count = 150;
  Duration duration = 20s;
  bool prefers_parity = false;
  /// Once per second, the receiver of the longest hop does not run for this long.
  Duration pause_duration{};
  /// Each node stops at random times, once per second on average, for an exponentially distributed
  /// time with this mean, as on a shared virtual machine.
  Duration mean_scheduling_delay{};
  uint64_t seed = 1;
};

struct PathResult {
  double on_time_ratio = 0;
  double decodable_ratio = 0;
  /// On the longest hop: IP bytes in both directions over media bytes, minus 1.
  double overhead_ratio = 0;
  Duration median_latency{};
  Duration p99_latency{};
  Duration p999_latency{};
  /// The share of all frames that are lost or take over 350 ms.
  double slow_ratio = 0;
  Duration keyframe_p99_latency{};
};

/// Carries video streams of 2 to 4 Mbit/s over a chain of channels, in virtual time.
class SimulatedPath {
 public:
  explicit SimulatedPath(PathWorkload workload) : workload_(std::move(workload)) {
    for (size_t hop = 0; hop < workload_.hops.size(); ++hop) {
      links_.emplace_back(workload_.hops[hop], workload_.config, workload_.seed * 100 + hop);
      links_.back().ends[1].handle_packet = [this, hop](ReceivedPacket packet) {
        forward_packet(hop + 1, packet.deadline, std::move(packet.bytes));
      };
    }
  }

  PathResult run_workload() {
    std::mt19937_64 random(workload_.seed);
    using Entry = std::pair<TimePoint, size_t>;
    std::priority_queue<Entry, std::vector<Entry>, std::greater<>> schedule;
    for (size_t index = 0; index < workload_.stream_count; ++index) {
      streams_.push_back({.bitrate_bps = 2e6 + static_cast<double>(random() % 2'000'000)});
      schedule.emplace(TimePoint(1s + Duration(random() % 2'000'000)), index);
    }
    SimulatedLink& longest_link =
        links_[std::ranges::max_element(workload_.hops, {}, &LinkConditions::delay_ms) -
               workload_.hops.begin()];
    const TimePoint end_time(1s + workload_.duration);
    for (; now_ < end_time + 1s; now_ += SimulatedLink::step_interval) {
      while (now_ < end_time && schedule.top().first <= now_) {
        const auto [time, index] = schedule.top();
        schedule.pop();
        send_frame(index);
        schedule.emplace(time + Duration(1s) / frames_per_second, index);
      }
      deschedule_random_nodes(random);
      if (now_.time_since_epoch() % 1s == 0s && workload_.pause_duration > 0s) {
        longest_link.ends[1].resume_time = now_ + workload_.pause_duration;
      }
      for (SimulatedLink& link : links_) {
        link.run_step(now_);
      }
    }
    return summarize_frames(longest_link);
  }

 private:
  static constexpr size_t frames_per_second = 30;
  static constexpr size_t keyframe_interval = 60;
  static constexpr size_t keyframe_ratio = 8;
  static constexpr size_t fragment_bytes = 8000;
  static constexpr size_t media_header_bytes = 56;

  struct FrameRecord {
    TimePoint send_time;
    size_t missing_count = 0;
    Duration latency = Duration::max();
  };

  struct Stream {
    double bitrate_bps = 0;
    std::vector<FrameRecord> frames;
  };

  void deschedule_random_nodes(std::mt19937_64& random) {
    for (size_t hop = 0; hop < links_.size(); ++hop) {
      if (random() % (1s / SimulatedLink::step_interval) != 0) {
        continue;
      }
      const TimePoint resume_time =
          now_ + from_seconds(to_seconds(workload_.mean_scheduling_delay) *
                              std::exponential_distribution()(random));
      links_[hop].ends[1].resume_time = resume_time;
      if (hop + 1 < links_.size()) {
        links_[hop + 1].ends[0].resume_time = resume_time;
      }
    }
  }

  void send_frame(size_t stream_index) {
    Stream& stream = streams_[stream_index];
    const size_t frame_index = stream.frames.size();
    const auto delta_bytes =
        static_cast<size_t>(stream.bitrate_bps / 8 * keyframe_interval / frames_per_second /
                            (keyframe_interval - 1 + keyframe_ratio));
    const size_t size = delta_bytes * (frame_index % keyframe_interval == 0 ? keyframe_ratio : 1);
    stream.frames.push_back({now_, (size + fragment_bytes - 1) / fragment_bytes});
    media_bytes_ += size;
    for (size_t offset = 0; offset < size; offset += fragment_bytes) {
      Bytes bytes;
      ByteWriter(bytes).write_uint<4>(stream_index);
      ByteWriter(bytes).write_uint<4>(frame_index);
      bytes.resize(media_header_bytes + std::min(fragment_bytes, size - offset));
      forward_packet(0, now_ + relay_frame_deadline, SharedBytes(std::move(bytes)));
    }
  }

  void forward_packet(size_t hop, TimePoint deadline, SharedBytes bytes) {
    if (hop == links_.size()) {
      ByteReader reader(bytes.get_span());
      Stream& stream = streams_.at(reader.read_uint<4>());
      FrameRecord& frame = stream.frames.at(reader.read_uint<4>());
      if (now_ <= deadline && --frame.missing_count == 0) {
        frame.latency = now_ - frame.send_time;
      }
      return;
    }
    Duration downstream_delay{};
    for (size_t later_hop = hop + 1; later_hop < links_.size(); ++later_hop) {
      downstream_delay += links_[later_hop].ends[0].channel->get_measurements().delay;
    }
    links_[hop].send_packet(0, {.deadline = deadline,
                                .downstream_delay = downstream_delay,
                                .prefers_parity = workload_.prefers_parity,
                                .payload = std::move(bytes)});
  }

  [[nodiscard]] PathResult summarize_frames(const SimulatedLink& longest_link) const {
    std::vector<Duration> latencies;
    std::vector<Duration> keyframe_latencies;
    double frame_count = 0;
    double decodable_count = 0;
    for (const Stream& stream : streams_) {
      bool is_decodable = false;
      for (size_t index = 0; index < stream.frames.size(); ++index) {
        const bool is_on_time = stream.frames[index].latency <= frame_deadline;
        is_decodable = is_on_time && (is_decodable || index % keyframe_interval == 0);
        ++frame_count;
        decodable_count += is_decodable ? 1 : 0;
        if (is_on_time) {
          latencies.push_back(stream.frames[index].latency);
          if (index % keyframe_interval == 0) {
            keyframe_latencies.push_back(latencies.back());
          }
        }
      }
    }
    std::ranges::sort(latencies);
    std::ranges::sort(keyframe_latencies);
    const auto fast_count = std::ranges::upper_bound(latencies, 350ms) - latencies.begin();
    const uint64_t ip_bytes = longest_link.ends[0].outgoing_model.get_counters().ip_bytes +
                              longest_link.ends[1].outgoing_model.get_counters().ip_bytes;
    return {static_cast<double>(latencies.size()) / frame_count,
            decodable_count / frame_count,
            static_cast<double>(ip_bytes) / static_cast<double>(media_bytes_) - 1,
            latencies.at(latencies.size() / 2),
            latencies.at(latencies.size() * 99 / 100),
            latencies.at(latencies.size() * 999 / 1000),
            1 - static_cast<double>(fast_count) / frame_count,
            keyframe_latencies.at(keyframe_latencies.size() * 99 / 100)};
  }

  PathWorkload workload_;
  std::deque<SimulatedLink> links_;
  std::vector<Stream> streams_;
  uint64_t media_bytes_ = 0;
  TimePoint now_;
};

}  // namespace zephyr
