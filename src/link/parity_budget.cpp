#include "link/parity_budget.h"

#include <algorithm>
#include <utility>

namespace zephyr {
namespace {

/// The share of the link's capacity up to which parity serves each `ParityGoal`. The first is below
/// the load at which routing moves streams.
constexpr double max_target_load_ratio = 0.7;
constexpr double max_deadline_load_ratio = 0.9;
/// The blocks of a thinner channel have about one source, so parity multiplies its datagrams, and
/// the CPU time of a node with many such channels. Its limit is 1, for the deadline only.
constexpr double thin_load_bps = 1e6;
/// Parity bytes per byte of media whose slack is at least half the deadline.
constexpr double max_parity_ratio = 3;
/// Parity bytes per byte that a full link or host is expected to lose at random.
constexpr double min_parity_per_loss = 4;
/// With less random loss, a full link or host only retransmits, which saves the CPU time of coding.
constexpr double min_overloaded_loss_ratio = 0.01;
/// Parity bytes per byte of a backlog. It repairs the usual random loss of under 1%, and more would
/// only prolong the backlog; see journal/trunk-failure.md.
constexpr double max_backlog_parity_ratio = 0.08;

}  // namespace

void ParityBudget::update_ratios(const ChannelMeasurements& measurements, double loss_ratio,
                                 bool is_overloaded, TimePoint now) {
  const double divisor =
      1 + to_seconds(now - std::exchange(update_time_, now)) / to_seconds(averaging_period);
  media_bytes_ /= divisor;
  parity_bytes_ /= divisor;

  // Packets on a detour use the link too, but are not part of `offered_bps`.
  const double load_bps =
      std::max({measurements.offered_bps, 8 * media_bytes_ / to_seconds(averaging_period), 1.0});
  const bool is_thin = load_bps < thin_load_bps;
  const auto compute_spare_ratio = [&](double max_load_ratio) {
    const double ratio = max_load_ratio * measurements.capacity_bps / load_bps - 1;
    return is_overloaded ? 0 : std::clamp(ratio, 0.0, is_thin ? 1 : max_parity_ratio);
  };
  min_ratio_ = min_parity_per_loss * loss_ratio;
  if (is_overloaded) {
    min_ratio_ = loss_ratio < min_overloaded_loss_ratio ? 0 : std::min(min_ratio_, normal_ratio_);
  } else if (media_bytes_ > 0) {
    normal_ratio_ = parity_bytes_ / media_bytes_;
  }
  target_ratio_ = is_thin ? 0 : compute_spare_ratio(max_target_load_ratio);
  deadline_ratio_ = std::max(compute_spare_ratio(max_deadline_load_ratio), min_ratio_);
}

void ParityBudget::allow_backlog_parity(const ChannelMeasurements& measurements) {
  const double spare_ratio = max_deadline_load_ratio * measurements.capacity_bps /
                                 std::max(measurements.offered_bps, 1.0) -
                             1;
  deadline_ratio_ = std::max(deadline_ratio_, std::min(spare_ratio, max_backlog_parity_ratio));
}

void ParityBudget::record_media(size_t bytes, ParityGoal goal, Duration slack) {
  const double slack_ratio =
      max_parity_ratio * to_seconds(slack) / to_seconds(relay_frame_deadline / 2);
  media_bytes_ += static_cast<double>(bytes);
  credit_bytes_ +=
      static_cast<double>(bytes) * std::max(std::min(get_ratio(goal), slack_ratio), min_ratio_);
}

void ParityBudget::record_parity(size_t bytes) {
  parity_bytes_ += static_cast<double>(bytes);
  credit_bytes_ = static_cast<double>(get_available_bytes()) - static_cast<double>(bytes);
}

size_t ParityBudget::get_available_bytes() const {
  return static_cast<size_t>(std::clamp(credit_bytes_, 0.0, deadline_ratio_ * media_bytes_));
}

}  // namespace zephyr
