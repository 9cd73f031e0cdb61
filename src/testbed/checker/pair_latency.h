#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "testbed/duration_histogram.h"
#include "testbed/scenario.h"

namespace zephyr {

/// The latency of the expected frames from one site to another, missed ones included.
struct PairLatency {
  /// Coarse, because 90 sites have 8,100 pairs.
  static constexpr Duration bucket_width = 1ms;
  /// Stands for a frame that was lost or late.
  static constexpr Duration missed_latency = frame_deadline + bucket_width;

  DurationHistogram frames{bucket_width};
  DurationHistogram keyframes{bucket_width};

  void add_frames(Duration latency, bool is_keyframe, uint64_t count = 1);
  PairLatency& operator+=(const PairLatency& other);
};

/// By the publisher's site and the viewer's site.
using PairLatencies = std::map<std::pair<SiteId, SiteId>, PairLatency>;

/// The value of `latency_by_pair` in docs/testing/report.md.
nlohmann::ordered_json describe_pair_latencies(const Scenario& scenario,
                                               const PairLatencies& latencies);

}  // namespace zephyr
