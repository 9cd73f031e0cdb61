#include "link/parity_encoder.h"

#include <algorithm>
#include <cmath>

#include "link/parity_sizing.h"
#include "link/reed_solomon.h"

namespace zephyr {
namespace {

/// Partial protection leaves this share of the losses to retransmission.
constexpr double partial_residual_share = 0.002;
/// Per source, it may cost this many parity symbols, plus `max_partial_cost` per expected loss.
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
constexpr double max_parity_ratio = 3;
constexpr double free_parity_bytes = 40'000;
/// Under stress, parity is at most this share of the media of about the last
/// `stress_budget_period`.
constexpr double max_stressed_parity_ratio = 0.15;
constexpr Duration stress_budget_period = 300ms;
/// Parity is spread over this many mean burst durations, if the slack allows.
constexpr double spread_burst_count = 4;
constexpr Duration max_spread = 100ms;
/// Parity symbols that are due within this time leave together, to share a wake-up.
constexpr Duration send_granularity = 1ms;

size_t compute_affordable_parity_count(const LossModel& loss, double source_count) {
  return static_cast<size_t>((base_partial_ratio + max_partial_cost * loss.loss_ratio) *
                             source_count);
}

double compute_target_loss(const ChannelConfig& config, size_t source_count) {
  return config.target_residual_loss *
         std::max(min_sizing_source_count / static_cast<double>(source_count), 1.0);
}

}  // namespace

ParityEncoder::ParityEncoder(const ChannelConfig& config)
    : config_(config), budget_(free_parity_bytes), stress_budget_(0, stress_budget_period) {}

LossModel ParityEncoder::get_design_loss() const {
  return {std::min(conditions_.upper_loss.loss_ratio * config_.loss_safety_factor, 0.6),
          conditions_.upper_loss.burst_length};
}

// Larger blocks need less parity per source; the field size limits sources plus parity.
size_t ParityEncoder::get_max_source_count(Protection protection) const {
  if (config_.recovery_mode == RecoveryMode::duplicates) {
    return 1;
  }
  const double source_share = protection == Protection::partial
                                  ? 0.92 - 1.4 * conditions_.measured_loss.loss_ratio
                                  : 0.8 - 1.2 * get_design_loss().loss_ratio;
  return static_cast<size_t>(std::max(source_share, 0.2) * max_block_symbols);
}

size_t ParityEncoder::get_available_parity_count(size_t symbol_size) const {
  const size_t byte_count = conditions_.is_stressed
                                ? stress_budget_.get_available_bytes(max_stressed_parity_ratio)
                                : budget_.get_available_bytes(max_parity_ratio);
  return byte_count / get_wire_size(block_header_bytes + symbol_size);
}

bool ParityEncoder::can_protect(const ProtectionRequest& request) const {
  if (request.protection == Protection::full) {
    return true;
  }
  const LossModel& loss = conditions_.measured_loss;
  const double source_count =
      std::min<double>(conditions_.datagrams_per_second * to_seconds(request.max_block_duration),
                       get_max_source_count(Protection::partial));
  return !conditions_.is_congested && loss.loss_ratio >= min_partial_loss_ratio &&
         static_cast<double>(compute_affordable_parity_count(loss, source_count)) >=
             min_partial_burst_count * loss.burst_length;
}

ParityEncoder::Placement ParityEncoder::add_source(const ProtectionRequest& request,
                                                   ByteSpan symbol, uint64_t sequence,
                                                   TimePoint now) {
  const Protection protection = request.protection;
  OpenBlock& block = blocks_[std::to_underlying(protection)];
  if (!block.outcome) {
    last_block_id_ = last_block_id_ % max_block_id + 1;
    block.id = last_block_id_;
    block.outcome = std::make_shared<BlockOutcome>();
    block.first_sequence = sequence;
    block.open_time = now;
  }
  const size_t index = block.outcome->source_count++;
  block.sources.resize(std::max(block.sources.size(), index + 1));
  SymbolBuffer& buffer = block.sources[index];
  std::fill(std::copy_n(symbol.data(), symbol.size(), buffer.begin()), buffer.end(), 0);
  block.symbol_size = std::max(block.symbol_size, symbol.size());
  block.last_sequence = sequence;
  block.close_time = std::min(block.close_time, now + request.max_block_duration);
  block.repair_deadline = std::min(block.repair_deadline, now + request.slack);
  block.retransmission_deadline =
      std::min(block.retransmission_deadline, now + request.retransmission_slack);

  Placement placement{{block.id, static_cast<uint8_t>(index)}, block.outcome};
  if (index + 1 >= get_max_source_count(protection)) {
    close_block(protection, now);
  }
  return placement;
}

size_t ParityEncoder::choose_partial_parity_count(const OpenBlock& block, TimePoint now) const {
  const size_t source_count = block.outcome->source_count;
  const LossModel& loss = conditions_.measured_loss;
  const size_t max_count =
      std::min({compute_affordable_parity_count(loss, static_cast<double>(source_count)),
                max_block_symbols - source_count, get_available_parity_count(block.symbol_size)});
  const size_t light_count = compute_parity_count(
      loss, source_count, loss.loss_ratio * partial_residual_share, max_count + 1);
  if (now <= block.retransmission_deadline) {
    return std::min(light_count, max_count);
  }
  // Parity now replaces the retransmission. Without any, each loss is retransmitted at once.
  return light_count > max_count
             ? 0
             : compute_parity_count(conditions_.upper_loss, source_count,
                                    compute_target_loss(config_, source_count), max_count);
}

size_t ParityEncoder::choose_full_parity_count(const OpenBlock& block, Duration spread) const {
  const size_t source_count = block.outcome->source_count;
  const LossModel loss = get_design_loss();
  size_t max_count =
      std::min(std::max(max_parity_per_source * source_count, max_small_block_parity),
               max_block_symbols - source_count);
  if (conditions_.is_congested || conditions_.is_stressed) {
    // Twice the expected losses, and two standard deviations for the sake of small blocks.
    const double expected_losses = loss.loss_ratio * static_cast<double>(source_count);
    max_count = std::min(
        max_count, static_cast<size_t>(2 * (expected_losses + std::sqrt(expected_losses))) + 1);
  }
  const double target_loss = compute_target_loss(config_, source_count);
  const size_t contiguous_count = compute_parity_count(loss, source_count, target_loss, max_count);

  // Other datagrams between the block's symbols shorten the bursts that the block experiences.
  double spacing = conditions_.datagrams_per_second * to_seconds(spread) /
                   static_cast<double>(std::max<size_t>(contiguous_count, 1));
  if (source_count > 1) {
    spacing = std::min(spacing, static_cast<double>(block.last_sequence - block.first_sequence) /
                                    static_cast<double>(source_count - 1));
  }
  const LossModel block_loss = spacing > 1 ? sample_loss_model(loss, spacing) : loss;
  if (block_loss.burst_length > static_cast<double>(max_count)) {
    // No affordable parity covers such bursts; it would only delay the retransmissions.
    return std::min(max_count,
                    static_cast<size_t>(conditions_.measured_loss.loss_ratio * source_count) + 1);
  }
  return spacing > 1 ? compute_parity_count(block_loss, source_count, target_loss, max_count)
                     : contiguous_count;
}

void ParityEncoder::close_block(Protection protection, TimePoint now) {
  OpenBlock& block = blocks_[std::to_underlying(protection)];
  const size_t source_count = block.outcome->source_count;
  Duration spread{};
  size_t parity_count = 0;
  if (protection == Protection::partial) {
    parity_count = choose_partial_parity_count(block, now);
  } else {
    const Duration burst_duration =
        from_seconds(conditions_.measured_loss.burst_length /
                     std::max(conditions_.datagrams_per_second, 1000.0));
    spread = std::chrono::duration_cast<Duration>(spread_burst_count * burst_duration);
    spread = std::clamp(std::min(spread, (block.repair_deadline - now) / 2), Duration::zero(),
                        max_spread);
    parity_count = choose_full_parity_count(block, spread);
  }
  if (config_.recovery_mode != RecoveryMode::duplicates) {
    parity_count = std::min(parity_count, get_available_parity_count(block.symbol_size));
    const size_t byte_count = parity_count * get_wire_size(block_header_bytes + block.symbol_size);
    budget_.record_repair(byte_count);
    stress_budget_.record_repair(byte_count);
  }
  block.outcome->parity_count = parity_count;

  if (parity_count > 0) {
    const auto storage =
        std::make_shared_for_overwrite<uint8_t[]>(parity_count * block.symbol_size);
    std::vector<uint8_t*> sources(source_count);
    std::vector<uint8_t*> parity(parity_count);
    for (size_t index = 0; index < source_count; ++index) {
      sources[index] = block.sources[index].data();
    }
    for (size_t index = 0; index < parity_count; ++index) {
      parity[index] = &storage[static_cast<ptrdiff_t>(index * block.symbol_size)];
      const Duration delay = spread * (index + 1) / parity_count;
      scheduled_parity_.emplace(
          now + delay - delay % send_granularity,
          ParitySymbol{{block.id, static_cast<uint8_t>(index), static_cast<uint8_t>(source_count)},
                       SharedBytes(storage, {parity[index], block.symbol_size}),
                       block.outcome,
                       block.open_time + block_retention / 2});
    }
    encode_parity(sources, parity, block.symbol_size);
  }
  block = {.sources = std::move(block.sources)};
}

std::optional<ParitySymbol> ParityEncoder::pop_parity(TimePoint now) {
  for (const Protection protection : {Protection::full, Protection::partial}) {
    if (blocks_[std::to_underlying(protection)].close_time <= now) {
      close_block(protection, now);
    }
  }
  if (scheduled_parity_.empty() || scheduled_parity_.begin()->first > now) {
    return std::nullopt;
  }
  return std::move(scheduled_parity_.extract(scheduled_parity_.begin()).mapped());
}

TimePoint ParityEncoder::get_next_wakeup() const {
  return std::min({blocks_[0].close_time, blocks_[1].close_time,
                   scheduled_parity_.empty() ? never : scheduled_parity_.begin()->first});
}

}  // namespace zephyr
