#pragma once

#include "last_mile/erasure_code.h"
#include "last_mile/packet_format.h"

namespace zephyr::last_mile {

/// Keeps the recent symbols and parity, and recovers the missing symbols of each block.
class ParityDecoder {
 public:
  /// `packet` is a source or a parity packet. Appends the symbols that it recovers to `recovered`.
  void add_packet(const DataPacket& packet, std::vector<Bytes>& recovered);

 private:
  struct StoredSymbol {
    uint32_t id = 0;
    /// Empty in an unused slot.
    Bytes bytes;
  };

  struct Block {
    uint32_t first_id = 0;
    BlockMask mask;
    std::vector<ParitySymbol> parity;
  };

  void store_symbol(uint32_t id, ByteSpan bytes);
  [[nodiscard]] const Bytes* find_symbol(uint32_t id) const;
  void store_parity(const DataPacket& packet);
  /// Returns false if `block` still lacks symbols.
  bool try_decode_block(Block& block, std::vector<Bytes>& recovered);

  /// A ring, indexed by id.
  std::vector<StoredSymbol> symbols_;
  /// Oldest first.
  std::vector<Block> blocks_;
};

}  // namespace zephyr::last_mile
