#include "testbed/checker/pair_latency.h"

#include <algorithm>

namespace zephyr {
namespace {

/// Null without samples, or if the quantile falls on a missed frame.
nlohmann::ordered_json describe_quantile(const DurationHistogram& histogram, double quantile) {
  const Duration latency = histogram.get_quantile(quantile);
  if (histogram.get_count() == 0 || latency > frame_deadline) {
    return nullptr;
  }
  return to_milliseconds(latency);
}

}  // namespace

void PairLatency::add_frames(Duration latency, bool is_keyframe, uint64_t count) {
  latency = std::min(latency, missed_latency);
  frames.add_sample(latency, count);
  if (is_keyframe) {
    keyframes.add_sample(latency, count);
  }
}

PairLatency& PairLatency::operator+=(const PairLatency& other) {
  frames.merge_histogram(other.frames);
  keyframes.merge_histogram(other.keyframes);
  return *this;
}

nlohmann::ordered_json describe_pair_latencies(const Scenario& scenario,
                                               const PairLatencies& latencies) {
  auto rows = nlohmann::ordered_json::array();
  for (const auto& [sites, latency] : latencies) {
    if (latency.frames.get_count() > 0) {
      rows.push_back({{"from", scenario.get_site(sites.first).name},
                      {"to", scenario.get_site(sites.second).name},
                      {"frames", latency.frames.get_count()},
                      {"p50_ms", describe_quantile(latency.frames, 0.5)},
                      {"p99_ms", describe_quantile(latency.frames, 0.99)},
                      {"p999_ms", describe_quantile(latency.frames, 0.999)},
                      {"keyframes", latency.keyframes.get_count()},
                      {"keyframe_p99_ms", describe_quantile(latency.keyframes, 0.99)}});
    }
  }
  return rows;
}

}  // namespace zephyr
