#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "link/channel_config.h"
#include "link/loss_estimator.h"
#include "link/repair_budget.h"
#include "link/symbol.h"

namespace zephyr {

enum class Protection : uint8_t {
  /// Light parity where it is cheap, for symbols that have time for a retransmission.
  partial,
  /// Parity sized for `ChannelConfig::target_residual_loss`.
  full,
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
};

/// What the sender knows about the delivery of a block. The neighbor recovers every source once it
/// has `source_count` symbols, so acknowledgements alone tell whether a lost source is repaired.
struct BlockOutcome {
  size_t source_count = 0;
  /// Empty while the block is open.
  std::optional<size_t> parity_count;
  size_t received_count = 0;
  size_t lost_count = 0;
  /// Lost sources, held until the block is known to be recovered or not.
  std::vector<Symbol> lost_sources;
};

/// What parity is sized for.
struct ParityConditions {
  LossModel measured_loss;
  LossModel upper_loss;
  double datagrams_per_second = 0;
  /// The link has no capacity to spare, so parity delays other media.
  bool is_congested = false;
  /// The process is short of CPU time, or the channel has just failed: overload is likely.
  bool is_stressed = false;
};

struct ParitySymbol {
  BlockHeader header;
  SharedBytes bytes;
  std::shared_ptr<BlockOutcome> outcome;
  /// The symbol is useless if it is sent later.
  TimePoint expiry_time;
};

/// Groups transmitted symbols into blocks, and schedules each block's parity.
class ParityEncoder {
 public:
  struct Placement {
    BlockHeader header;
    std::shared_ptr<BlockOutcome> outcome;
  };

  explicit ParityEncoder(const ChannelConfig& config);

  void set_conditions(const ParityConditions& conditions) { conditions_ = conditions; }

  /// Call it for each first transmission of media, protected or not: it funds parity.
  void record_media(size_t bytes, TimePoint now) {
    for (RepairBudget* const budget : {&budget_, &stress_budget_}) {
      budget->advance_time(now);
      budget->record_original(bytes);
    }
  }

  /// False if a block would get no parity, so that neither end needs to store its sources.
  [[nodiscard]] bool can_protect(const ProtectionRequest& request) const;

  /// Adds a serialized symbol, sent as datagram `sequence`.
  Placement add_source(const ProtectionRequest& request, ByteSpan symbol, uint64_t sequence,
                       TimePoint now);

  /// Closes the blocks that are due, and returns a parity symbol if one is due.
  std::optional<ParitySymbol> pop_parity(TimePoint now);

  [[nodiscard]] TimePoint get_next_wakeup() const;

 private:
  struct OpenBlock {
    uint32_t id = 0;
    /// Null while no block is open.
    std::shared_ptr<BlockOutcome> outcome;
    /// Zero-padded sources; reused by the next block.
    std::vector<SymbolBuffer> sources;
    size_t symbol_size = 0;
    uint64_t first_sequence = 0;
    uint64_t last_sequence = 0;
    TimePoint open_time;
    TimePoint close_time = never;
    /// Parity sent by this time repairs every source in time.
    TimePoint repair_deadline = never;
    /// If the block closes by this time, every source can still be retransmitted after its failure.
    TimePoint retransmission_deadline = never;
  };

  [[nodiscard]] size_t get_max_source_count(Protection protection) const;
  [[nodiscard]] LossModel get_design_loss() const;
  [[nodiscard]] size_t choose_partial_parity_count(const OpenBlock& block, TimePoint now) const;
  [[nodiscard]] size_t get_available_parity_count(size_t symbol_size) const;
  [[nodiscard]] size_t choose_full_parity_count(const OpenBlock& block, Duration spread) const;
  void close_block(Protection protection, TimePoint now);

  const ChannelConfig& config_;
  ParityConditions conditions_;
  /// Indexed by `Protection`.
  std::array<OpenBlock, 2> blocks_;
  RepairBudget budget_;
  /// Applies under stress. Its memory is short, so that a quiet period earns no credit.
  RepairBudget stress_budget_;
  uint32_t last_block_id_ = 0;
  /// By send time. Bounded, since parity takes precedence over new sources.
  std::multimap<TimePoint, ParitySymbol> scheduled_parity_;
};

}  // namespace zephyr
