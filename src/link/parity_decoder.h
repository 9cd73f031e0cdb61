#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <memory>
#include <vector>

#include "link/channel_counters.h"
#include "link/symbol_format.h"

namespace zephyr {

/// Collects the symbols of each block and recovers the missing sources.
class ParityDecoder {
 public:
  explicit ParityDecoder(ChannelCounters& counters) : counters_(counters) {}

  /// Passes each source that `symbol` makes recoverable, zero-padded, to `handle_symbol`. Returns
  /// false if `header` contradicts the block.
  bool add_symbol(const BlockHeader& header, ByteSpan symbol, TimePoint arrival_time,
                  absl::FunctionRef<void(ByteSpan)> handle_symbol);

  /// Frees the blocks that started `block_retention` before `time`.
  void expire_blocks(TimePoint time);

 private:
  struct Block {
    /// By index; null where a symbol is missing.
    std::vector<std::unique_ptr<SymbolBuffer>> sources;
    std::vector<std::unique_ptr<SymbolBuffer>> parity;
    size_t received_count = 0;
    /// These two are 0 until a parity symbol arrives.
    size_t source_count = 0;
    size_t symbol_size = 0;
    bool is_complete = false;
  };

  void recover_block(Block& block, absl::FunctionRef<void(ByteSpan)> handle_symbol);
  void release_symbols(Block& block);

  ChannelCounters& counters_;
  absl::flat_hash_map<uint32_t, Block> blocks_;
  std::deque<std::pair<TimePoint, uint32_t>> expiry_queue_;
  size_t stored_symbol_count_ = 0;
};

}  // namespace zephyr
