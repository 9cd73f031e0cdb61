#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "link/parity_policy.h"

namespace zephyr {

/// What the sender knows about the delivery of a block. The neighbor recovers every source once it
/// has `source_count` symbols, so acknowledgements alone tell whether a lost source is repaired.
struct BlockOutcome {
  size_t source_count = 0;
  size_t parity_count = 0;
  /// See `ParityPlan`; false while the block is open.
  bool defers_retransmission = false;
  size_t received_count = 0;
  size_t lost_count = 0;
  /// Lost sources, held until the block is known to be recovered or not.
  std::vector<Symbol> lost_sources;
};

struct ParitySymbol {
  BlockHeader header;
  SharedBytes bytes;
  std::shared_ptr<BlockOutcome> outcome;
  /// The symbol is useless if it is sent later.
  TimePoint expiry_time;
};

/// Collects transmitted symbols in blocks, and schedules each block's parity. One group of blocks
/// is open at a time, and takes the sources in turn; spaced blocks are separate from it.
class ParityEncoder {
 public:
  struct Placement {
    BlockHeader header;
    /// Null if a retransmission of the source does not depend on the block.
    std::shared_ptr<BlockOutcome> outcome;
  };

  /// `policy` must outlive the encoder.
  explicit ParityEncoder(ParityPolicy& policy) : policy_(policy) {}

  /// Call it before `add_source`, with that symbol's capacity; a change closes the open blocks. A
  /// receiver would take the padding of a recovered, shorter symbol for bytes of its last packet.
  void set_source_capacity(size_t capacity, uint64_t next_sequence, TimePoint now);

  /// Adds a serialized symbol, sent as datagram `sequence`.
  Placement add_source(const ProtectionRequest& request, ByteSpan symbol, uint64_t sequence,
                       TimePoint now);

  /// Closes the blocks that are due, and returns a parity symbol if one is due, to be sent as
  /// datagram `next_sequence`.
  std::optional<ParitySymbol> pop_parity(uint64_t next_sequence, TimePoint now);

  [[nodiscard]] TimePoint get_next_wakeup() const;

 private:
  struct OpenBlock : BlockSummary {
    uint32_t id = 0;
    /// Null while no block is open.
    std::shared_ptr<BlockOutcome> outcome;
    /// Zero-padded sources; reused by the next block.
    std::vector<SymbolBuffer> sources;
    TimePoint open_time;
    TimePoint close_time = never;
    /// The last source's send time plus its `ProtectionRequest::spacing`.
    TimePoint next_symbol_time;
  };

  Placement add_spaced_source(const ProtectionRequest& request, ByteSpan symbol, uint64_t sequence,
                              TimePoint now);
  Placement append_source(OpenBlock& block, const ProtectionRequest& request, ByteSpan symbol,
                          uint64_t sequence, TimePoint now);
  void close_group(uint64_t next_sequence, TimePoint now);
  void close_block(OpenBlock& block, ParityPlan plan, TimePoint send_time);

  ParityPolicy& policy_;
  std::vector<OpenBlock> group_;
  size_t group_source_count_ = 0;
  TimePoint group_close_time_ = never;
  /// In the order of their latest sources. One for each source of the last spacing.
  std::deque<OpenBlock> spaced_blocks_;
  uint32_t last_block_id_ = 0;
  size_t source_capacity_ = max_symbol_bytes;
  /// By send time and parity index. Bounded, since parity takes precedence over new sources.
  std::multimap<std::pair<TimePoint, size_t>, ParitySymbol> scheduled_parity_;
};

}  // namespace zephyr
