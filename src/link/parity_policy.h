#pragma once

#include <optional>

#include "link/channel_config.h"
#include "link/channel_measurements.h"
#include "link/loss_estimator.h"
#include "link/repair_budget.h"
#include "link/symbol.h"

namespace zephyr {

enum class Protection : uint8_t {
  /// Parity sized for `ChannelConfig::target_residual_loss`, for symbols that have time for a
  /// retransmission before their deadline.
  partial,
  /// Parity sized for `ChannelConfig::deadline_residual_loss`.
  full,
  /// One parity symbol for a few sources that are far apart in time, so that a long burst rarely
  /// takes two of a block. Retransmissions do not wait for it.
  interleaved,
};

/// How one source symbol is to be protected. The durations start at its transmission.
struct ProtectionRequest {
  Protection protection = Protection::full;
  /// How long its block may stay open.
  Duration max_block_duration{};
  /// How long its repair may take.
  Duration slack{};
  /// A block that closes later reports its failure too late for a retransmission.
  Duration retransmission_slack{};
  /// The least time until the next symbol of an interleaved block.
  Duration spacing{};
};

/// The properties of a block that its parity depends on.
struct BlockSummary {
  Protection protection = Protection::full;
  size_t source_count = 0;
  size_t symbol_size = 0;
  uint64_t first_sequence = 0;
  uint64_t last_sequence = 0;
  /// Parity sent by this time repairs every source in time.
  TimePoint repair_deadline = never;
  /// If the block closes by this time, every source can still be retransmitted after its failure.
  TimePoint retransmission_deadline = never;
  /// The last source's send time plus its `ProtectionRequest::spacing`.
  TimePoint next_symbol_time;
};

struct ParityPlan {
  size_t count = 0;
  /// The parity symbols are sent at equal intervals over this time.
  Duration spread{};
};

/// Decides which symbols of a channel get parity, and how much.
class ParityPolicy {
 public:
  /// `config` must outlive the policy.
  explicit ParityPolicy(const ChannelConfig& config);

  /// `is_stressed` means that overload is likely, which parity would add to.
  void update_conditions(const ChannelMeasurements& measurements, const LossEstimator& loss,
                         bool is_stressed);

  /// Call it for each first transmission of media, protected or not: it funds parity.
  void record_media(size_t bytes, TimePoint now) {
    for (RepairBudget* const budget : {&budget_, &stress_budget_, &target_budget_}) {
      budget->advance_time(now);
      budget->record_original(bytes);
    }
  }

  /// For a media symbol whose repair may take `slack`. Empty if it gets no parity.
  [[nodiscard]] std::optional<ProtectionRequest> choose_protection(const Symbol& symbol,
                                                                   Duration slack) const;

  [[nodiscard]] size_t get_max_source_count(Protection protection) const;

  /// Sizes the parity of a block that closes now, and charges it to the budgets.
  ParityPlan allocate_parity(const BlockSummary& block, TimePoint now);

 private:
  [[nodiscard]] LossModel get_design_loss() const;
  [[nodiscard]] double estimate_source_count(Duration block_duration) const;
  [[nodiscard]] double compute_target_parity_ratio(const ChannelMeasurements& measurements) const;
  [[nodiscard]] bool can_afford_partial_parity(Duration block_duration) const;
  [[nodiscard]] size_t get_available_parity_count(size_t symbol_size) const;
  [[nodiscard]] ParityPlan plan_parity(const BlockSummary& block, TimePoint now) const;
  [[nodiscard]] size_t choose_partial_parity_count(const BlockSummary& block, TimePoint now) const;
  [[nodiscard]] size_t choose_full_parity_count(const BlockSummary& block, Duration spread) const;

  const ChannelConfig& config_;
  LossModel measured_loss_;
  LossModel upper_loss_;
  Duration round_trip_time_{};
  Duration min_round_trip_time_{};
  double datagrams_per_second_ = 0;
  double unstressed_loss_ratio_ = 0;
  /// The parity per byte of media that the link has room for to meet the target time.
  double target_parity_ratio_ = 0;
  /// What a partial block of `max_block_symbols` needs for the target time, as of the last block.
  size_t full_block_parity_count_ = 0;
  bool is_stressed_ = false;
  bool is_nearly_full_ = false;
  /// Media waits for the link, so parity delays it.
  bool is_congested_ = false;
  /// Bursts outlast the parity of consecutive sources.
  bool has_uncovered_bursts_ = false;
  /// There are such bursts, and interleaved parity is affordable.
  bool uses_interleaving_ = false;
  RepairBudget budget_;
  /// Applies under stress or congestion. With its short time constant, a quiet period earns no
  /// credit.
  RepairBudget stress_budget_;
  /// Separate, so that the target time never takes parity from the deadline.
  RepairBudget target_budget_{0};
};

}  // namespace zephyr
