#pragma once

#include <fmt/format.h>

#include <map>

#include "relay/simulated_workload.h"

namespace zephyr {

struct LinkShape {
  int node_count = 0;
  int delay_ms = 0;
  double capacity_mbps = 1000;
  double zipf_exponent = 0;
  int stream_count = 40;
  double loss_percent = 0;
};

/// Streams of 500 kbit/s cross the only link from `src` to `dst`, whose capacity changes silently.
class CapacityDropWorkload {
 public:
  /// Of the streams that had no `overload` gap.
  struct KeptStreams {
    int count = 0;
    /// The missed frames of those streams, and the send time of the last one.
    int missed_frame_count = 0;
    Duration last_miss_time{};
  };

  explicit CapacityDropWorkload(const LinkShape& shape, std::optional<uint64_t> seed = {})
      : workload({.step_interval = 1ms}, create_scenario(shape, seed)) {
    workload.set_event_observer(std::bind_front(&CapacityDropWorkload::record_event, this));
  }

  void set_link(std::string_view key, double value) {
    workload.apply_event(parse_json_event(
        fmt::format(R"({{"type": "set_link", "sites": ["src", "dst"], "{}": {}}})", key, value),
        workload.get_scenario()));
  }
  /// Restarts the statistics of `summarize_kept_streams`.
  void set_capacity(double capacity_mbps) {
    streams_.clear();
    set_link("capacity_mbps", capacity_mbps);
  }

  DeliveryCounts count_frames(Duration start_time, Duration end_time) {
    workload.run_until(start_time);
    const DeliveryCounts initial = workload.get_counts();
    workload.run_until(end_time);
    const DeliveryCounts& counts = workload.get_counts();
    return {.on_time_count = counts.on_time_count - initial.on_time_count,
            .missed_count = counts.missed_count - initial.missed_count,
            .shed_count = counts.shed_count - initial.shed_count};
  }

  [[nodiscard]] KeptStreams summarize_kept_streams() const {
    KeptStreams kept;
    for (const auto& [id, stream] : streams_) {
      if (!stream.is_shed) {
        ++kept.count;
        kept.missed_frame_count += static_cast<int>(stream.missed_sequences.size());
      }
      if (!stream.is_shed && !stream.missed_sequences.empty()) {
        const auto index = static_cast<double>(stream.missed_sequences.rbegin()->value);
        kept.last_miss_time =
            std::max(kept.last_miss_time, stream.start_time + from_seconds(index / frame_rate));
      }
    }
    return kept;
  }

  SimulatedWorkload workload;

 private:
  static constexpr double frame_rate = 30;

  struct Stream {
    /// The scenario time of frame 0.
    Duration start_time{};
    std::set<FrameSequence> missed_sequences;
    bool is_shed = false;
  };

  static Scenario create_scenario(const LinkShape& shape, std::optional<uint64_t> seed) {
    Scenario scenario = parse_scenario(
        fmt::format(R"(
name = "capacity-drop"
duration_s = 60
sites = [
  {{name = "src", region = "r", latitude = 0, longitude = 0, nodes = {0}}},
  {{name = "b", region = "r", latitude = 0, longitude = 1}},
  {{name = "c", region = "r", latitude = 1, longitude = 0}},
  {{name = "dst", region = "r", latitude = 60, longitude = 0, nodes = {0}}},
]
links = [
  {{sites = ["src", "b"], delay_ms = 5, capacity_mbps = 1000}},
  {{sites = ["src", "c"], delay_ms = 5, capacity_mbps = 1000}},
  {{sites = ["b", "c"], delay_ms = 5, capacity_mbps = 1000}},
  {{sites = ["src", "dst"], delay_ms = {1}, jitter_ms = 2, capacity_mbps = {2}, loss_percent = {6}}},
]
publishers = [{{group = "s", count = {4}, sites = ["src"], bitrate_kbps = 500, ramp_s = 2, record = false}}]
viewers = [{{group = "s", count = {5}, sites = ["dst"], zipf_exponent = {3}, start_s = 2, ramp_s = 0.2}}]
)",
                    shape.node_count, shape.delay_ms, shape.capacity_mbps, shape.zipf_exponent,
                    shape.stream_count, 10 * shape.stream_count, shape.loss_percent),
        "capacity-drop");
    scenario.seed = seed.value_or(scenario.seed);
    return scenario;
  }

  void record_event(const CoreEvent& event) {
    if (const auto* const delivery = std::get_if<FrameDelivered>(&event)) {
      const Frame& frame = *delivery->frame;
      streams_[frame.stream].start_time =
          frame.media.decode_time - SimulatedWorkload::start_delay -
          from_seconds(static_cast<double>(frame.sequence.value) / frame_rate);
    } else if (const auto* const report = std::get_if<GapReported>(&event)) {
      Stream& stream = streams_[report->gap.stream];
      stream.is_shed |= report->gap.reason == GapReason::overload;
      for (FrameSequence sequence = report->gap.first; sequence <= report->gap.last;
           sequence = sequence + 1) {
        stream.missed_sequences.insert(sequence);
      }
    }
  }

  std::map<StreamId, Stream> streams_;
};

}  // namespace zephyr
