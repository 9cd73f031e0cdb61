#pragma once

#include <optional>
#include <vector>

#include "base/ewma.h"
#include "link/channel_config.h"
#include "link/large_frame_detector.h"
#include "link/loss_estimator.h"
#include "link/parity_budget.h"
#include "link/reed_solomon.h"
#include "link/symbol.h"

namespace zephyr {

/// How one transmission of a source symbol is to be protected. The durations start at it.
struct ProtectionRequest {
  ParityGoal goal = ParityGoal::deadline;
  /// The probability with which the symbol may be lost and not recovered.
  double residual_loss = 0;
  /// How long its block may stay open.
  Duration max_block_duration{};
  /// A block that closes later reports its failure too late for a retransmission. Empty if every
  /// retransmission is too late.
  std::optional<Duration> retransmission_slack;
  /// Above 0 for a spaced block: the least time until its next symbol.
  Duration spacing{};
};

/// The properties of a block that its parity depends on.
struct BlockSummary {
  std::vector<uint64_t> source_sequences;
  size_t symbol_size = 0;
  /// The sum of the reciprocals of the sources' `ProtectionRequest::residual_loss`.
  double inverse_residual_sum = 0;
  /// If the block closes by this time, its sources can still be retransmitted after its failure.
  TimePoint retransmission_deadline = never;
};

/// Where the parity of a block is sent. The blocks of a group close together, and their parity
/// symbols alternate.
struct ParityPosition {
  /// Of the group's first parity symbol.
  uint64_t sequence = 0;
  size_t block_index = 0;
  size_t block_count = 1;
};

struct ParityPlan {
  size_t count = 0;
  /// A lost source is retransmitted only once its block is known to have failed.
  bool defers_retransmission = true;
};

/// What a channel knows about its link when it transmits.
struct LinkConditionSample {
  /// From a transmission to the retransmission that its loss causes.
  Duration retransmission_delay{};
  /// A queue on the link or at either host shows that they are full.
  bool is_overloaded = false;
  /// See `DeliveryMeter::has_overflow_loss`. Implies `is_overloaded`.
  bool has_overflow_loss = false;
  /// The channel's own queue is the only cause of `is_overloaded`.
  bool is_only_backlogged = false;
};

/// Decides which symbols of a channel get parity, and how much: the least that reaches a residual
/// loss under the measured loss process. docs/internals/links.md explains the model.
class ParityPolicy {
 public:
  /// The sources of a spaced block, which has one parity symbol.
  static constexpr int max_spaced_source_count = 3;

  /// `config` must outlive the policy.
  ParityPolicy(const ChannelConfig& config, TimePoint now)
      : config_(config), budget_(now), group_close_time_(now) {}

  void update_conditions(const ChannelMeasurements& measurements, const LossEstimator& estimator,
                         LinkConditionSample condition, TimePoint now);

  /// The loss process, without the loss that overload has added.
  [[nodiscard]] const LossModel& get_random_loss() const { return loss_; }

  /// For a media symbol whose repair may take `slack`. Empty if it gets no parity. Call it for each
  /// transmission, since the first one adds to the budget.
  std::optional<ProtectionRequest> request_protection(const Symbol& symbol, Duration slack);

  /// The number of blocks over which a new group distributes its sources.
  [[nodiscard]] size_t choose_block_count() const;
  [[nodiscard]] size_t get_max_source_count() const;

  /// Records a group that closes now, and was allowed to stay open for `max_duration`.
  void record_group(size_t source_count, Duration max_duration, TimePoint now);

  /// Sizes the parity of a block that closes now, and charges it to the budget.
  ParityPlan allocate_parity(const BlockSummary& block, ParityPosition position, TimePoint now);
  ParityPlan allocate_spaced_parity(const BlockSummary& block);

 private:
  [[nodiscard]] std::optional<ProtectionRequest> choose_protection(const Symbol& symbol,
                                                                   Duration slack) const;
  [[nodiscard]] std::optional<ProtectionRequest> choose_spaced_protection(const Symbol& symbol,
                                                                          Duration slack) const;
  [[nodiscard]] double get_target_residual_loss() const;
  /// The expected number of unrecovered sources that is acceptable in any block.
  [[nodiscard]] double compute_max_missing_count() const;
  /// The probability that the earlier transmissions of `symbol` are all lost.
  [[nodiscard]] double compute_retransmission_probability(const Symbol& symbol) const;

  const ChannelConfig& config_;
  ParityBudget budget_;
  /// The upper estimate; during overload the one from before it.
  LossModel loss_;
  /// The point estimate of the same time.
  double measured_loss_ratio_ = 0;
  bool is_loss_free_ = false;
  Duration base_delay_{};
  Duration retransmission_delay_{};
  /// Leaves room in a block for the parity that the last large one needed.
  size_t max_source_count_ = max_block_symbols / 2;
  LargeFrameDetector large_frames_;
  /// Of the symbols that join groups.
  Ewma sources_per_second_;
  Duration group_duration_{};
  TimePoint group_close_time_;
};

}  // namespace zephyr
