#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/time.h"
#include "site/priority_histogram.h"

namespace zephyr {

/// The bits of media that one thread has forwarded since its previous sample, by priority.
struct TrafficSample {
  /// Of the streams that the node ingests or owns.
  PriorityHistogram node_bits;
  /// By the site to which the link leads.
  absl::flat_hash_map<SiteId, PriorityHistogram> link_bits;
};

/// A thread that forwards packets sends a `TrafficSample` at this interval.
inline constexpr Duration traffic_sample_interval = 250ms;

/// Smooths the samples of a node's threads to the loads that flow through the node and its links.
class TrafficMeter {
 public:
  void add_sample(const TrafficSample& sample, TimePoint now);
  /// Lets the loads decay until `now`.
  void advance_time(TimePoint now);

  [[nodiscard]] const PriorityHistogram& get_node_histogram() const { return node_histogram_; }
  /// Null if the link to `neighbor` has carried no stream.
  [[nodiscard]] const PriorityHistogram* find_link_histogram(SiteId neighbor) const;

 private:
  PriorityHistogram node_histogram_;
  absl::flat_hash_map<SiteId, PriorityHistogram> link_histograms_;
  TimePoint update_time_;
};

}  // namespace zephyr
