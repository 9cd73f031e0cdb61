#pragma once

#include <optional>

#include "base/ewma.h"
#include "routing/router_config.h"
#include "site/node_report.h"

namespace zephyr {

/// Detects that a link's capacity is below the configured one, from the sums over all its channels.
/// The evidence is a standing queue together with a delivery rate below the send rate; random loss
/// or a delay step shows only one of the two. Since they can coincide, each reduction is an
/// experiment: it is reverted unless pacing at the estimate shortens the queue.
class CapacityEstimator {
 public:
  explicit CapacityEstimator(const RouterConfig& config) : config_(config) {}

  /// `elapsed` is the time since the previous sample.
  void add_sample(const LinkSample& sample, double configured_capacity_bps, Duration elapsed,
                  TimePoint now);

  /// Empty while the link is believed to have its configured capacity.
  [[nodiscard]] std::optional<double> find_capacity_bps() const {
    return estimate_ ? std::optional(estimate_->capacity_bps) : std::nullopt;
  }
  [[nodiscard]] uint64_t get_reduction_count() const { return reduction_count_; }

 private:
  struct Estimate {
    /// What the link carried while it was saturated.
    double measured_bps = 0;
    double capacity_bps = 0;
  };

  /// A reduction whose effect is not known yet.
  struct Experiment {
    std::optional<Estimate> previous_estimate;
    Duration max_delay{};
    /// The samples show the first reduction from `feedback_time`, and the effect of the last one at
    /// `end_time`.
    TimePoint feedback_time;
    TimePoint end_time;
  };

  /// Returns true while the link delivers less than its random loss explains, behind a queue.
  bool detect_congestion(const LinkSample& sample, Duration elapsed);
  /// Returns true if a queue has ended sooner than a link of the measured capacity can send it.
  bool is_queue_released(const LinkSample& sample, Duration elapsed);
  void reduce_capacity(const Estimate& estimate, const LinkSample& sample, TimePoint now);
  void review_experiment(const LinkSample& sample, bool is_congested, Duration elapsed,
                         TimePoint now);
  void probe_capacity(const LinkSample& sample, Duration elapsed);

  const RouterConfig& config_;
  std::optional<Estimate> estimate_;
  std::optional<Experiment> experiment_;
  /// The delivery ratio while there is no queue, which random loss determines.
  Ewma base_delivery_ratio_{1};
  /// What the link has failed to deliver since it became congested, in bytes and in sending time.
  double shortfall_bytes_ = 0;
  Duration shortfall_duration_{};
  /// How long the link has delivered enough to disprove `estimate_`.
  Duration excess_duration_{};
  /// The least that a link of the measured capacity would have left of its last queue.
  Duration expected_queue_delay_{};
  Duration last_queue_delay_{};
  uint64_t reduction_count_ = 0;
};

}  // namespace zephyr
