#include "routing/congestion_detector.h"

#include <algorithm>

namespace zephyr {
namespace {

constexpr Duration change_lifetime = 5s;
/// Congestion recurs in waves, and the advertisements that reveal a wave are delayed by it.
constexpr Duration congestion_hold_time = 30s;
constexpr double min_changed_link_ratio = 1.0 / 3;
/// Fewer links cause too few advertisements to sustain congestion, and may all end at one site.
constexpr size_t min_changed_link_count = 64;

}  // namespace

void CongestionDetector::record_advertisement(const Advertisement& previous,
                                              const Advertisement& next, TimePoint now) {
  bool has_change = false;
  for (const auto& [neighbor, link] : next.links) {
    if (link.delay == Duration{}) {
      continue;
    }
    const auto [entry, is_new] = change_times_.try_emplace({next.site, neighbor}, TimePoint::min());
    const auto previous_link = previous.links.find(neighbor);
    if (!is_new && previous_link != previous.links.end() &&
        has_delay_difference(previous_link->second, link)) {
      entry->second = now;
      has_change = true;
    }
  }
  if (!has_change) {
    return;
  }
  const size_t changed_count = std::ranges::count_if(
      change_times_, [&](const auto& change) { return change.second > now - change_lifetime; });
  if (changed_count >= min_changed_link_count &&
      changed_count >= min_changed_link_ratio * change_times_.size()) {
    congestion_end_ = now + congestion_hold_time;
  }
}

}  // namespace zephyr
