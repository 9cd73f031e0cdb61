#pragma once

#include <cstddef>

#include "link/channel_measurements.h"

namespace zephyr {

/// The time that parity helps a symbol to meet.
enum class ParityGoal : uint8_t { target_time, deadline };

/// Limits the parity of a channel: each byte of media adds credit, at a ratio that falls as the
/// link fills and as the media loses its slack. So overload, which causes both, reduces parity.
class ParityBudget {
 public:
  /// Rates are means over about this time, and credit accumulates for as long.
  static constexpr Duration averaging_period = 400ms;

  explicit ParityBudget(TimePoint now) : update_time_(now) {}

  /// `loss_ratio` must exclude the loss that overload causes.
  void update_ratios(const ChannelMeasurements& measurements, double loss_ratio, bool is_overloaded,
                     TimePoint now);

  /// After `update_ratios`: keeps some parity for the deadline while replays or a backlog fill the
  /// channel, if its offered load leaves room. That excess ends, but has used up the time for
  /// retransmissions.
  void allow_backlog_parity(const ChannelMeasurements& measurements);

  /// The parity bytes per byte of media that the link has capacity for.
  [[nodiscard]] double get_ratio(ParityGoal goal) const {
    return goal == ParityGoal::deadline ? deadline_ratio_ : target_ratio_;
  }

  /// Adds the credit of a first transmission whose repair may take `slack`.
  void record_media(size_t bytes, ParityGoal goal, Duration slack);
  void record_parity(size_t bytes);

  [[nodiscard]] size_t get_available_bytes() const;

 private:
  double target_ratio_ = 0;
  double deadline_ratio_ = 0;
  /// Applies at any load, since the deadline of a lossy link cannot be met without parity.
  double min_ratio_ = 0;
  /// What the channel spent before the overload, which it does not exceed during it.
  double normal_ratio_ = 0;
  double credit_bytes_ = 0;
  /// Sums that decay with `averaging_period`.
  double media_bytes_ = 0;
  double parity_bytes_ = 0;
  TimePoint update_time_;
};

}  // namespace zephyr
