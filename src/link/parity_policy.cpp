#include "link/parity_policy.h"

#include <algorithm>
#include <cmath>

#include "link/parity_sizing.h"
#include "link/reed_solomon.h"

namespace zephyr {
namespace {

/// With more queued media and less spare capacity than these, generous parity would delay media.
/// The queue alone can be the short burst of a replay.
constexpr Duration congested_queue_delay = 20ms;
constexpr double congested_spare_ratio = 0.3;
/// In a site of several nodes a channel's capacity grows with its queue, and so looks spare.
constexpr Duration standing_queue_delay = 60ms;

/// On a shorter round trip, as inside a site, a retransmission is about as fast as parity.
constexpr Duration min_parity_round_trip = 5ms;
/// A transit node holds the only copy of a lost symbol until it is repaired. If that takes longer
/// than this and the node fails meanwhile, the upstream node's replay is often too late.
constexpr Duration min_transit_parity_round_trip = 100ms;
/// A sparse channel needs far less parity per source in blocks of up to this duration.
constexpr Duration max_long_block_duration = 80ms;
/// A symbol that is about to miss its due time still gets a block of this slack.
constexpr Duration min_block_slack = 2ms;

/// An interleaved block has this many sources, which divide their slack with one parity symbol.
constexpr int interleaved_source_count = 3;
constexpr Duration min_interleaved_slack = 100ms;
constexpr Duration max_interleaved_slack = 300ms;
/// Its cost needs this much loss to be justified, and this little load to fit the link.
constexpr double min_interleaved_loss_ratio = 0.01;
constexpr double max_interleaved_load_ratio = 0.72;
/// The parity of consecutive sources covers bursts with a mean of this share of the block.
constexpr double max_covered_burst_share = 0.125;

/// Parity for the target time may also leave this share of the losses to retransmission, since each
/// further parity symbol repairs less on a link with more loss.
constexpr double target_residual_share = 0.001;
/// A symbol that is late for its target time, or whose path is too long for it, still gets a block
/// of this duration. Shorter blocks would raise the parity of every symbol in them.
constexpr Duration min_target_slack = 40ms;
/// Parity for the target time is at most this multiple of the channel's media, and fills the link
/// up to this load.
constexpr double max_target_parity_ratio = 1;
constexpr double max_target_load_ratio = 0.7;

/// Without capacity for the target time, partial protection may cost this many parity symbols per
/// source, plus `max_partial_cost` per expected loss.
constexpr double base_partial_ratio = 0.03;
constexpr double max_partial_cost = 8;
/// It is omitted unless the affordable parity of a block covers this many mean bursts.
constexpr double min_partial_burst_count = 2;
/// Below this loss ratio, retransmissions are too rare to be worth avoiding.
constexpr double min_partial_loss_ratio = 1e-4;

/// A smaller block may fail as often as one of this size. The same residual loss per source would
/// multiply the datagrams of a sparse channel.
constexpr double min_sizing_source_count = 50;
/// Parity never exceeds the larger of these two, however long the bursts are.
constexpr size_t max_parity_per_source = 3;
constexpr size_t max_small_block_parity = 24;
/// Over a few seconds, parity is at most this multiple of the channel's media plus the free bytes.
/// It grows with the loss: delay upstream takes the slack from many sparse channels at once.
constexpr double base_parity_ratio = 0.5;
constexpr double parity_ratio_per_loss = 25;
constexpr double max_parity_ratio = 3;
constexpr double free_parity_bytes = 40'000;
/// Under stress or congestion, parity is at most this share of the media of a much shorter period,
/// plus a multiple of the loss ratio before the stress. Loss that comes with the stress is a
/// symptom of it.
constexpr double base_stressed_parity_ratio = 0.1;
constexpr double stressed_parity_per_loss = 2;
/// With less earlier loss than this, a stressed channel only retransmits.
constexpr double min_stressed_parity_loss_ratio = 0.01;
constexpr Duration stress_budget_period = 300ms;
/// Parity is spread over this many mean burst durations, if the slack allows.
constexpr int spread_burst_count = 4;
constexpr Duration max_spread = 100ms;

size_t compute_affordable_parity_count(const LossModel& loss, double source_count) {
  return static_cast<size_t>((base_partial_ratio + max_partial_cost * loss.loss_ratio) *
                             source_count);
}

size_t compute_max_parity_count(size_t source_count) {
  return std::min(std::max(max_parity_per_source * source_count, max_small_block_parity),
                  max_block_symbols - source_count);
}

double compute_target_loss(const ChannelConfig& config, const LossModel& loss) {
  return std::max(config.target_residual_loss, target_residual_share * loss.loss_ratio);
}

double compute_deadline_loss(const ChannelConfig& config, size_t source_count) {
  return config.deadline_residual_loss *
         std::max(min_sizing_source_count / static_cast<double>(source_count), 1.0);
}

}  // namespace

ParityPolicy::ParityPolicy(const ChannelConfig& config)
    : config_(config), budget_(free_parity_bytes), stress_budget_(0, stress_budget_period) {}

void ParityPolicy::update_conditions(const ChannelMeasurements& measurements,
                                     const LossEstimator& loss, bool is_stressed) {
  measured_loss_ = loss.get_estimate();
  upper_loss_ = loss.get_upper_estimate();
  round_trip_time_ = measurements.round_trip_time;
  min_round_trip_time_ = 2 * measurements.base_delay;
  datagrams_per_second_ = measurements.sent_bps / (8 * get_wire_size(max_plaintext_bytes));
  is_stressed_ = is_stressed;
  if (!is_stressed) {
    unstressed_loss_ratio_ = measured_loss_.loss_ratio;
  }
  is_nearly_full_ =
      measurements.spare_capacity_bps < congested_spare_ratio * measurements.capacity_bps;
  has_uncovered_bursts_ =
      loss.has_long_bursts() && measured_loss_.loss_ratio >= min_interleaved_loss_ratio &&
      measured_loss_.burst_length >
          max_covered_burst_share * estimate_source_count(max_long_block_duration);
  uses_interleaving_ =
      has_uncovered_bursts_ && !is_stressed_ && measurements.queue_delay <= standing_queue_delay &&
      measurements.offered_bps < max_interleaved_load_ratio * measurements.capacity_bps;
  // The retransmissions of one long burst build a short queue. The media in it loses its time for a
  // retransmission, and so needs its interleaved parity most.
  is_congested_ =
      measurements.queue_delay >
      (is_nearly_full_ && !uses_interleaving_ ? congested_queue_delay : standing_queue_delay);
  target_parity_ratio_ = compute_target_parity_ratio(measurements);
}

double ParityPolicy::compute_target_parity_ratio(const ChannelMeasurements& measurements) const {
  const bool can_cover_bursts =
      min_partial_burst_count * measured_loss_.burst_length <= max_small_block_parity;
  if (is_stressed_ || is_congested_ || !can_cover_bursts ||
      measured_loss_.loss_ratio < min_partial_loss_ratio) {
    return 0;
  }
  const double offered_bps = std::max(measurements.offered_bps, 1.0);
  return std::clamp(max_target_load_ratio * measurements.capacity_bps / offered_bps - 1, 0.0,
                    max_target_parity_ratio);
}

std::optional<ProtectionRequest> ParityPolicy::choose_protection(const Symbol& symbol,
                                                                 Duration slack) const {
  const bool is_hybrid = config_.recovery_mode == RecoveryMode::hybrid;
  if (config_.recovery_mode == RecoveryMode::arq ||
      (is_hybrid && min_round_trip_time_ < min_parity_round_trip)) {
    return std::nullopt;
  }
  if (is_hybrid && is_stressed_ && unstressed_loss_ratio_ < min_stressed_parity_loss_ratio) {
    return std::nullopt;
  }
  slack = std::max(slack, min_block_slack);
  const Duration spare_time = slack - round_trip_time_;
  const Duration short_duration = std::min(config_.max_block_duration, slack / 2);
  const Duration long_duration =
      std::max(short_duration, std::min(slack / 3, max_long_block_duration));
  if (config_.recovery_mode == RecoveryMode::fec || symbol.prefers_parity) {
    return ProtectionRequest{Protection::full, short_duration, slack};
  }
  const bool is_urgent = spare_time < config_.partial_parity_margin;
  if (is_hybrid && is_urgent && uses_interleaving_ && slack >= min_interleaved_slack) {
    // The parity symbol is due at the end of this slack, and needs a margin for queues.
    slack = std::min(slack - config_.retransmission_margin, max_interleaved_slack);
    const Duration spacing = slack / (interleaved_source_count + 1);
    return ProtectionRequest{.protection = Protection::interleaved,
                             .max_block_duration = slack - spacing,
                             .slack = slack,
                             .spacing = spacing};
  }
  if (is_hybrid && has_uncovered_bursts_ && is_nearly_full_) {
    // The parity of consecutive sources would repair little, and delay the retransmissions.
    return std::nullopt;
  }
  if (spare_time < config_.retransmission_margin) {
    return ProtectionRequest{Protection::full, long_duration, slack};
  }
  const bool needs_transit_parity = symbol.is_transit && !is_stressed_ && !is_nearly_full_ &&
                                    min_round_trip_time_ > min_transit_parity_round_trip;
  const Duration target_slack = std::max(slack - config_.target_lead, min_target_slack);
  const bool needs_target_parity =
      target_parity_ratio_ > 0 && target_slack < round_trip_time_ + config_.retransmission_margin;
  const Duration duration = needs_target_parity ? std::min(long_duration, target_slack)
                            : is_urgent         ? long_duration
                                                : short_duration;
  if (is_hybrid && (needs_target_parity ||
                    ((is_urgent || needs_transit_parity) && can_afford_partial_parity(duration)))) {
    return ProtectionRequest{Protection::partial, duration, slack,
                             spare_time - config_.retransmission_margin};
  }
  return std::nullopt;
}

// Larger blocks need less parity per source; the field size limits sources plus parity.
size_t ParityPolicy::get_max_source_count(Protection protection) const {
  if (config_.recovery_mode == RecoveryMode::duplicates) {
    return 1;
  }
  if (protection == Protection::interleaved) {
    return interleaved_source_count;
  }
  const double source_share = protection == Protection::partial
                                  ? 0.92 - 1.4 * measured_loss_.loss_ratio
                                  : 0.8 - 1.2 * get_design_loss().loss_ratio;
  const auto count = static_cast<size_t>(std::max(source_share, 0.2) * max_block_symbols);
  return protection == Protection::partial && target_parity_ratio_ > 0
             ? std::min(count, max_block_symbols - full_block_parity_count_)
             : count;
}

ParityPlan ParityPolicy::allocate_parity(const BlockSummary& block, TimePoint now) {
  ParityPlan plan = plan_parity(block, now);
  if (config_.recovery_mode == RecoveryMode::duplicates) {
    return plan;
  }
  const size_t wire_size = get_wire_size(block_header_bytes + block.symbol_size);
  size_t charged_count = std::min(plan.count, get_available_parity_count(block.symbol_size));
  if (block.protection == Protection::partial) {
    // The budgets for the deadline pay no more than they would without a target time.
    charged_count = std::min(
        charged_count,
        compute_affordable_parity_count(measured_loss_, static_cast<double>(block.source_count)));
    target_budget_.record_repair(plan.count * wire_size);
    full_block_parity_count_ =
        compute_parity_count(measured_loss_, max_block_symbols - full_block_parity_count_,
                             compute_target_loss(config_, measured_loss_), max_block_symbols / 2);
  } else {
    plan.count = charged_count;
  }
  budget_.record_repair(charged_count * wire_size);
  stress_budget_.record_repair(charged_count * wire_size);
  return plan;
}

LossModel ParityPolicy::get_design_loss() const {
  // On a nearly full link the factor would build a queue, which leaves more symbols without slack.
  const double factor = is_nearly_full_ ? 1 : config_.loss_safety_factor;
  return {std::min(upper_loss_.loss_ratio * factor, 0.6), upper_loss_.burst_length};
}

double ParityPolicy::estimate_source_count(Duration block_duration) const {
  return std::min<double>(datagrams_per_second_ * to_seconds(block_duration),
                          get_max_source_count(Protection::partial));
}

bool ParityPolicy::can_afford_partial_parity(Duration block_duration) const {
  return !is_congested_ && measured_loss_.loss_ratio >= min_partial_loss_ratio &&
         static_cast<double>(compute_affordable_parity_count(
             measured_loss_, estimate_source_count(block_duration))) >=
             min_partial_burst_count * measured_loss_.burst_length;
}

size_t ParityPolicy::get_available_parity_count(size_t symbol_size) const {
  const double max_ratio = std::min(
      base_parity_ratio + parity_ratio_per_loss * measured_loss_.loss_ratio, max_parity_ratio);
  const size_t byte_count =
      is_stressed_ || is_congested_
          ? stress_budget_.get_available_bytes(base_stressed_parity_ratio +
                                               stressed_parity_per_loss * unstressed_loss_ratio_)
          : budget_.get_available_bytes(max_ratio);
  return byte_count / get_wire_size(block_header_bytes + symbol_size);
}

ParityPlan ParityPolicy::plan_parity(const BlockSummary& block, TimePoint now) const {
  if (block.protection == Protection::partial) {
    return {choose_partial_parity_count(block, now)};
  }
  if (block.protection == Protection::interleaved) {
    return {1, std::max(std::min(block.next_symbol_time, block.repair_deadline), now) - now};
  }
  const Duration burst_duration =
      from_seconds(measured_loss_.burst_length / std::max(datagrams_per_second_, 1000.0));
  const Duration spread =
      std::clamp(std::min(spread_burst_count * burst_duration, (block.repair_deadline - now) / 2),
                 Duration::zero(), max_spread);
  return {choose_full_parity_count(block, spread), spread};
}

size_t ParityPolicy::choose_partial_parity_count(const BlockSummary& block, TimePoint now) const {
  const size_t source_count = block.source_count;
  const LossModel& loss = measured_loss_;
  const size_t deadline_count =
      std::min(compute_affordable_parity_count(loss, static_cast<double>(source_count)),
               get_available_parity_count(block.symbol_size));
  const size_t target_count = target_budget_.get_available_bytes(target_parity_ratio_) /
                              get_wire_size(block_header_bytes + block.symbol_size);
  const size_t max_count =
      std::min(std::max(deadline_count, target_count), compute_max_parity_count(source_count));
  const size_t light_count =
      compute_parity_count(loss, source_count, compute_target_loss(config_, loss), max_count + 1);
  if (now <= block.retransmission_deadline) {
    return std::min(light_count, max_count);
  }
  // Parity now replaces the retransmission. Without any, each loss is retransmitted at once.
  return light_count > max_count
             ? 0
             : compute_parity_count(upper_loss_, source_count,
                                    compute_deadline_loss(config_, source_count), max_count);
}

size_t ParityPolicy::choose_full_parity_count(const BlockSummary& block, Duration spread) const {
  const size_t source_count = block.source_count;
  const LossModel loss = get_design_loss();
  size_t max_count = compute_max_parity_count(source_count);
  if (is_congested_ || is_stressed_) {
    // Twice the expected losses, and two standard deviations for the sake of small blocks.
    // Queued symbols have little slack and form tiny blocks, so rounding up would double the load.
    const double expected_losses = loss.loss_ratio * static_cast<double>(source_count);
    max_count = std::min(max_count,
                         static_cast<size_t>(2 * (expected_losses + std::sqrt(expected_losses))) +
                             (is_congested_ ? 0 : 1));
  }
  const double residual_loss = compute_deadline_loss(config_, source_count);
  const size_t contiguous_count =
      compute_parity_count(loss, source_count, residual_loss, max_count);

  // Other datagrams between the block's symbols shorten the bursts that the block experiences.
  double spacing = datagrams_per_second_ * to_seconds(spread) /
                   static_cast<double>(std::max<size_t>(contiguous_count, 1));
  if (source_count > 1) {
    spacing = std::min(spacing, static_cast<double>(block.last_sequence - block.first_sequence) /
                                    static_cast<double>(source_count - 1));
  }
  const LossModel block_loss = spacing > 1 ? sample_loss_model(loss, spacing) : loss;
  if (block_loss.burst_length > static_cast<double>(max_count)) {
    // No affordable parity covers such bursts; it would only delay the retransmissions.
    return std::min(max_count, static_cast<size_t>(measured_loss_.loss_ratio * source_count) + 1);
  }
  return spacing > 1 ? compute_parity_count(block_loss, source_count, residual_loss, max_count)
                     : contiguous_count;
}

}  // namespace zephyr
