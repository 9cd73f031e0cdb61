#include "routing/traffic_meter.h"

#include <cmath>
#include <utility>

namespace zephyr {
namespace {

/// Shorter than the interval between two steps of a `ShedController`.
constexpr Duration traffic_time_constant = 400ms;

}  // namespace

void TrafficMeter::add_sample(const TrafficSample& sample, TimePoint now) {
  advance_time(now);
  const double factor = 1 / to_seconds(traffic_time_constant);
  node_histogram_.add_histogram(sample.node_bits, factor);
  for (const auto& [neighbor, bits] : sample.link_bits) {
    link_histograms_[neighbor].add_histogram(bits, factor);
  }
}

void TrafficMeter::advance_time(TimePoint now) {
  const Duration elapsed = std::max(now - std::exchange(update_time_, now), Duration{});
  const double factor = std::exp(-to_seconds(elapsed) / to_seconds(traffic_time_constant));
  node_histogram_.scale_loads(factor);
  for (auto& [neighbor, histogram] : link_histograms_) {
    histogram.scale_loads(factor);
  }
}

const PriorityHistogram* TrafficMeter::find_link_histogram(SiteId neighbor) const {
  const auto entry = link_histograms_.find(neighbor);
  return entry != link_histograms_.end() ? &entry->second : nullptr;
}

}  // namespace zephyr
