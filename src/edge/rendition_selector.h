#pragma once

#include <array>
#include <optional>

#include "edge/downlink_budget.h"

namespace zephyr {

/// Chooses the rendition that one viewer's downlink sustains. Sans-I/O; see
/// docs/internals/renditions.md.
class RenditionSelector {
 public:
  /// Records that rendition `index` has `ratio` times the bitrate of rendition `current`,
  /// compared with the `fetch_delay` of a lower one.
  void record_ratio(RenditionIndex index, RenditionIndex current, double ratio) {
    relative_rates_[index] = relative_rates_[current] * ratio;
  }
  /// The expected rate of rendition `index`, if rendition `current` has `rate`.
  [[nodiscard]] StreamRate estimate_rate(RenditionIndex index, RenditionIndex current,
                                         const StreamRate& rate) const {
    return rate.scale_by(relative_rates_[index] / relative_rates_[current]);
  }

  /// For a viewer that has had no keyframe: the best rendition that fits the rate which its
  /// connection has proven. A new connection is assumed to carry half an initial window per round
  /// trip. A fast start must also catch up quickly with the `group_bytes` of rendition `current`.
  [[nodiscard]] RenditionIndex select_first_rendition(const DownlinkBudget& budget,
                                                      RenditionIndex current,
                                                      RenditionIndex rendition_count,
                                                      const StreamRate& rate, size_t group_bytes,
                                                      Duration fetch_delay) const;
  /// Returns the rendition to move to, or `current`, which has `rate`.
  RenditionIndex select_rendition(const DownlinkBudget& budget, RenditionIndex current,
                                  RenditionIndex rendition_count, const StreamRate& rate);
  void record_switch(RenditionIndex previous, RenditionIndex next, TimePoint now);

 private:
  /// The best rendition that `budget` sustains with `headroom`, or else the lowest.
  [[nodiscard]] RenditionIndex find_best_rendition(const DownlinkBudget& budget,
                                                   RenditionIndex current,
                                                   RenditionIndex rendition_count,
                                                   const StreamRate& rate, double headroom) const;

  /// Until they are measured, each rendition is assumed to halve the bitrate.
  std::array<double, max_rendition_count> relative_rates_{1, 0.5, 0.25};
  /// Since when a higher rendition has fitted without interruption.
  std::optional<TimePoint> surplus_start_;
  /// How long it must fit before the switch. At first, a keyframe and a probe must have
  /// tested what may be a transport's initial guess.
  Duration hold_duration_ = 1s;
  TimePoint last_rise_time_ = TimePoint::min();
};

}  // namespace zephyr
