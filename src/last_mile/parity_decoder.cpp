#include "last_mile/parity_decoder.h"

namespace zephyr::last_mile {
namespace {

constexpr size_t max_symbol_count = 512;
constexpr size_t max_block_count = 8;

}  // namespace

void ParityDecoder::add_packet(const DataPacket& packet, std::vector<Bytes>& recovered) {
  if (packet.type == PacketType::source) {
    store_symbol(packet.symbol_id, packet.symbol);
  } else {
    store_parity(packet);
  }
  std::erase_if(blocks_, [&](Block& block) {
    return packet.symbol_id - block.first_id < max_block_span && try_decode_block(block, recovered);
  });
}

void ParityDecoder::store_symbol(uint32_t id, ByteSpan bytes) {
  const size_t slot = id % max_symbol_count;
  symbols_.resize(std::max(symbols_.size(), slot + 1));
  symbols_[slot].id = id;
  symbols_[slot].bytes.assign(bytes.begin(), bytes.end());
}

const Bytes* ParityDecoder::find_symbol(uint32_t id) const {
  const size_t slot = id % max_symbol_count;
  return slot < symbols_.size() && symbols_[slot].id == id && !symbols_[slot].bytes.empty()
             ? &symbols_[slot].bytes
             : nullptr;
}

void ParityDecoder::store_parity(const DataPacket& packet) {
  auto block = std::ranges::find_if(blocks_, [&](const Block& entry) {
    return entry.first_id == packet.symbol_id && entry.mask == packet.mask &&
           entry.parity.front().bytes.size() == packet.symbol.size();
  });
  if (block == blocks_.end()) {
    if (blocks_.size() == max_block_count) {
      blocks_.erase(blocks_.begin());
    }
    block = blocks_.insert(blocks_.end(), {packet.symbol_id, packet.mask, {}});
  }
  if (std::ranges::count(block->parity, packet.parity_index, &ParitySymbol::index) == 0) {
    block->parity.push_back({packet.parity_index, to_bytes(packet.symbol)});
  }
}

bool ParityDecoder::try_decode_block(Block& block, std::vector<Bytes>& recovered) {
  std::vector<size_t> missing_positions;
  for (size_t position = 0; position < max_block_span; ++position) {
    if (block.mask[position] && find_symbol(block.first_id + position) == nullptr) {
      missing_positions.push_back(position);
    }
  }
  if (missing_positions.empty() || missing_positions.size() > block.parity.size()) {
    return missing_positions.empty();
  }
  block.parity.resize(missing_positions.size());
  for (size_t position = 0; position < max_block_span; ++position) {
    const Bytes* source = block.mask[position] ? find_symbol(block.first_id + position) : nullptr;
    for (size_t row = 0; source != nullptr && row < block.parity.size(); ++row) {
      add_parity_term(block.parity[row].bytes, block.parity[row].index, *source, position);
    }
  }
  solve_missing_sources(block.parity, missing_positions);
  for (size_t row = 0; row < block.parity.size(); ++row) {
    store_symbol(block.first_id + missing_positions[row], block.parity[row].bytes);
    recovered.push_back(std::move(block.parity[row].bytes));
  }
  return true;
}

}  // namespace zephyr::last_mile
