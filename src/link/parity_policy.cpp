#include "link/parity_policy.h"

#include <algorithm>
#include <cmath>

#include "link/block_loss_model.h"

namespace zephyr {
namespace {

/// A transit node holds the only copy of a lost symbol until it is repaired. If that takes longer
/// than this and the node fails meanwhile, the upstream node's replay is often too late.
constexpr Duration max_transit_repair_time = 120ms;
/// The repair of a symbol that is late for its target time, or whose path is too long for it, may
/// still take this long. Shorter blocks would raise the parity of every symbol in them.
constexpr Duration late_repair_time = 40ms;
/// A large frame needs more time on a viewer's last mile, and amortizes the parity of a block by
/// itself. So its block closes as soon as it has been sent.
constexpr Duration large_frame_block_duration = 5ms;
/// The last parity symbol leaves within this share of the slack; the rest is a margin for queues.
constexpr double max_slack_share = 0.9;
/// Parity for the target time may leave this share of the losses to retransmission, since each
/// further parity symbol repairs less on a link with more loss.
constexpr double target_residual_share = 0.001;

Duration get_usable_slack(Duration slack) {
  return from_seconds(max_slack_share * to_seconds(slack));
}

size_t get_parity_wire_size(const BlockSummary& block) {
  return get_wire_size(block_header_bytes + block.symbol_size);
}

}  // namespace

void ParityPolicy::update_conditions(const ChannelMeasurements& measurements,
                                     const LossEstimator& estimator, LinkConditionSample condition,
                                     TimePoint now) {
  // Overload adds loss that parity would only increase, so the estimate waits for its end.
  const bool may_cause_loss = condition.is_overloaded && !condition.is_only_backlogged;
  if (!may_cause_loss) {
    loss_ = estimator.get_upper_estimate();
    measured_loss_ratio_ = estimator.get_estimate().loss_ratio;
  } else if (condition.has_overflow_loss) {
    measured_loss_ratio_ = 0;  // The parity itself may have caused the earlier loss.
  }
  is_loss_free_ = estimator.is_loss_free(config_.target_residual_loss);
  base_delay_ = measurements.base_delay;
  retransmission_delay_ = condition.retransmission_delay;
  budget_.update_ratios(measurements, measured_loss_ratio_, condition.is_overloaded, now);
  if (!may_cause_loss) {
    budget_.allow_backlog_parity(measurements);
  }
}

std::optional<ProtectionRequest> ParityPolicy::request_protection(const Symbol& symbol,
                                                                  Duration slack) {
  std::optional<ProtectionRequest> request = choose_protection(symbol, slack);
  if (request && request->spacing == 0us && large_frames_.record_symbol(symbol.deadline)) {
    request->max_block_duration = std::min(request->max_block_duration, large_frame_block_duration);
  }
  if (symbol.loss_count == 0) {
    budget_.record_media(get_wire_size(block_header_bytes + symbol.size),
                         request ? request->goal : ParityGoal::target_time, slack);
  }
  return request;
}

double ParityPolicy::get_target_residual_loss() const {
  return std::max(config_.target_residual_loss, target_residual_share * measured_loss_ratio_);
}

// No block has to be more reliable than a full one. The same residual loss per source would
// multiply the datagrams of a sparse channel.
double ParityPolicy::compute_max_missing_count() const {
  return config_.deadline_residual_loss * max_block_symbols;
}

double ParityPolicy::compute_retransmission_probability(const Symbol& symbol) const {
  return symbol.loss_count == 0 ? 1 : std::pow(loss_.loss_ratio, symbol.loss_count);
}

std::optional<ProtectionRequest> ParityPolicy::choose_protection(const Symbol& symbol,
                                                                 Duration slack) const {
  // On such a short link, as inside a site, a retransmission is about as fast as parity.
  if (config_.recovery_mode == RecoveryMode::arq || 2 * base_delay_ < config_.feedback_interval) {
    return std::nullopt;
  }
  const bool is_fec = config_.recovery_mode == RecoveryMode::fec;
  const Duration min_repair_time = std::clamp(get_usable_slack(slack), 0us, late_repair_time);
  const Duration target_slack = slack - config_.target_lead;
  Duration repair_time = std::max(target_slack, min_repair_time);
  if (symbol.prefers_parity || is_fec) {
    repair_time = std::min(repair_time, config_.low_delay_repair_time);
  } else if (symbol.is_transit) {
    repair_time = std::min(repair_time, max_transit_repair_time);
  }
  if (retransmission_delay_ <= repair_time && !is_fec) {
    return std::nullopt;
  }

  ProtectionRequest request{.residual_loss = config_.deadline_residual_loss};
  if (retransmission_delay_ <= slack && !is_fec) {
    // Local repair does not bypass a node that pauses for less than `suspect_timeout`. If that
    // makes the retransmission late, the parity before it serves the deadline too.
    request = {.goal = slack - retransmission_delay_ < config_.suspect_timeout
                           ? ParityGoal::deadline
                           : ParityGoal::target_time,
               .residual_loss = get_target_residual_loss(),
               .retransmission_slack = slack - retransmission_delay_};
  }
  request.residual_loss /= compute_retransmission_probability(symbol);
  // The later hops need their share of the slack, since a large frame loses a datagram on most.
  const double hop_share =
      to_seconds(base_delay_) / to_seconds(base_delay_ + symbol.downstream_delay);
  request.max_block_duration = std::min(
      repair_time, std::max(from_seconds(hop_share * to_seconds(target_slack)), min_repair_time));
  if (loss_.loss_ratio <= request.residual_loss) {
    return std::nullopt;
  }
  // Burst durations are exponential, so this one is exceeded as rarely as the request allows.
  // With as much parity as sources, a block covers a burst of half its duration.
  const bool is_spaced =
      loss_.burst_duration > 0us && !is_fec &&
      to_seconds(loss_.burst_duration) * std::log(loss_.loss_ratio / request.residual_loss) >
          to_seconds(request.max_block_duration) / 2;
  // No code repairs the loss with less parity than that.
  if (budget_.get_ratio(is_spaced ? ParityGoal::deadline : request.goal) <= measured_loss_ratio_ ||
      (request.retransmission_slack && is_loss_free_)) {
    return std::nullopt;
  }
  return is_spaced ? choose_spaced_protection(symbol, slack) : request;
}

// No affordable parity meets the target time behind such bursts. A spaced block uses most of the
// slack, so that a burst rarely takes two of its symbols. Without time for that it is a late copy.
std::optional<ProtectionRequest> ParityPolicy::choose_spaced_protection(const Symbol& symbol,
                                                                        Duration slack) const {
  const Duration span = get_usable_slack(std::min(slack, max_parity_age));
  const bool is_copy = config_.recovery_mode == RecoveryMode::duplicates ||
                       span < loss_.burst_duration * (max_spaced_source_count + 1);
  const int source_count = is_copy ? 1 : max_spaced_source_count;
  const Duration spacing = is_copy ? span : span / (source_count + 1);
  const int64_t retransmission_count = slack / retransmission_delay_;
  const double prevented_count =
      source_count * compute_retransmission_probability(symbol) *
      std::pow(measured_loss_ratio_, retransmission_count + 1) *
      -std::expm1(-to_seconds(spacing) / to_seconds(loss_.burst_duration));
  if (retransmission_count > 1 || prevented_count < compute_max_missing_count() ||
      budget_.get_ratio(ParityGoal::deadline) * source_count < 1) {
    return std::nullopt;
  }
  return ProtectionRequest{.residual_loss = config_.deadline_residual_loss,
                           .max_block_duration = span - spacing,
                           .spacing = spacing};
}

// Each block sees shorter bursts the more blocks there are, until its losses are nearly
// independent. But a block costs parity of its own, so there are only as many as the sources fill.
size_t ParityPolicy::choose_block_count() const {
  if (config_.recovery_mode == RecoveryMode::duplicates) {
    return 1;
  }
  const double filled_count = sources_per_second_.get_mean() * to_seconds(group_duration_) /
                              static_cast<double>(max_source_count_);
  return static_cast<size_t>(std::clamp(filled_count, 1.0, std::round(2 * loss_.burst_length - 1)));
}

size_t ParityPolicy::get_max_source_count() const {
  return config_.recovery_mode == RecoveryMode::duplicates ? 1 : max_source_count_;
}

void ParityPolicy::record_group(size_t source_count, Duration max_duration, TimePoint now) {
  const Duration interval = std::max(now - std::exchange(group_close_time_, now), 1us);
  sources_per_second_.add_sample(static_cast<double>(source_count) / to_seconds(interval),
                                 Ewma::compute_weight(interval, ParityBudget::averaging_period));
  group_duration_ = max_duration;
}

ParityPlan ParityPolicy::allocate_parity(const BlockSummary& block, ParityPosition position,
                                         TimePoint now) {
  const size_t source_count = block.source_sequences.size();
  // The harmonic mean: each source adds to the block's expected damage by its own standard.
  double residual_loss = static_cast<double>(source_count) / block.inverse_residual_sum;
  const bool replaces_retransmission = now > block.retransmission_deadline;
  if (replaces_retransmission) {
    residual_loss = std::min(residual_loss, config_.deadline_residual_loss);
  }
  residual_loss =
      std::max(residual_loss, compute_max_missing_count() / static_cast<double>(source_count));
  size_t affordable_count = max_block_symbols - 1;
  if (config_.recovery_mode != RecoveryMode::duplicates) {
    affordable_count =
        std::min(affordable_count, budget_.get_available_bytes() / get_parity_wire_size(block) /
                                       (position.block_count - position.block_index));
  }

  BlockLossModel model(loss_, block.source_sequences);
  uint64_t distance = position.sequence + position.block_index - block.source_sequences.back();
  size_t count = 0;
  double predicted_loss = loss_.loss_ratio;
  // The model continues beyond the room in the block, to size the next one.
  while (model.get_parity_count() < affordable_count &&
         model.compute_residual_loss() > residual_loss) {
    model.add_parity(std::exchange(distance, position.block_count));
    if (source_count + model.get_parity_count() <= max_block_symbols) {
      count = model.get_parity_count();
      predicted_loss = model.compute_residual_loss();
    }
  }
  if (2 * source_count >= max_source_count_) {
    max_source_count_ =
        std::min(max_block_symbols * source_count / (source_count + model.get_parity_count()),
                 max_block_symbols - 1);
  }
  if (predicted_loss > std::max(loss_.loss_ratio / 2, residual_loss)) {
    count = 0;  // The credit serves a later block better than parity that mostly fails.
  }
  budget_.record_parity(count * get_parity_wire_size(block));
  return {count, !replaces_retransmission || predicted_loss <= get_target_residual_loss()};
}

ParityPlan ParityPolicy::allocate_spaced_parity(const BlockSummary& block) {
  const size_t count = budget_.get_available_bytes() >= get_parity_wire_size(block) ? 1 : 0;
  budget_.record_parity(count * get_parity_wire_size(block));
  return {count, false};
}

}  // namespace zephyr
