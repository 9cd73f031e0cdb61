#include "link/parity_decoder.h"

#include "link/reed_solomon.h"

namespace zephyr {
namespace {

/// 90 MB. Beyond either limit the oldest block is evicted.
constexpr size_t max_stored_symbol_count = 65'536;
constexpr size_t max_block_count = 65'536;

}  // namespace

bool ParityDecoder::add_symbol(const BlockHeader& header, ByteSpan symbol, TimePoint arrival_time,
                               absl::FunctionRef<void(ByteSpan)> handle_symbol) {
  expire_blocks(arrival_time);
  const auto [entry, is_new] = blocks_.try_emplace(header.block_id);
  if (is_new) {
    expiry_queue_.emplace_back(arrival_time + block_retention, header.block_id);
  }
  Block& block = entry->second;
  if (block.is_complete) {
    return true;
  }
  const bool is_parity = header.source_count > 0;
  if (is_parity && block.source_count == 0) {
    block.source_count = header.source_count;
    block.symbol_size = symbol.size();
  }
  auto& symbols = is_parity ? block.parity : block.sources;
  symbols.resize(std::max<size_t>(symbols.size(), header.index + 1));
  if (symbols[header.index] ||
      (block.source_count > 0 && (block.sources.size() > block.source_count ||
                                  block.source_count + block.parity.size() > max_block_symbols))) {
    release_symbols(block);
    return false;
  }
  auto& buffer = symbols[header.index];
  buffer = std::make_unique_for_overwrite<SymbolBuffer>();
  std::fill(std::copy_n(symbol.data(), symbol.size(), buffer->begin()), buffer->end(), 0);
  ++stored_symbol_count_;
  // If every source arrives, the first parity symbol already exceeds their number.
  if (++block.received_count >= block.source_count && block.source_count > 0) {
    recover_block(block, handle_symbol);
    release_symbols(block);
  }
  return true;
}

void ParityDecoder::recover_block(Block& block, absl::FunctionRef<void(ByteSpan)> handle_symbol) {
  std::vector<uint8_t*> sources;
  Bytes missing_indexes;
  block.sources.resize(block.source_count);
  for (auto& source : block.sources) {
    if (!source) {
      missing_indexes.push_back(static_cast<uint8_t>(sources.size()));
      source = std::make_unique_for_overwrite<SymbolBuffer>();
    }
    sources.push_back(source->data());
  }
  if (missing_indexes.empty()) {
    return;
  }
  std::vector<uint8_t*> parity;
  Bytes parity_indexes;
  for (size_t index = 0; index < block.parity.size(); ++index) {
    if (block.parity[index]) {
      parity.push_back(block.parity[index]->data());
      parity_indexes.push_back(static_cast<uint8_t>(index));
    }
  }
  recover_sources(sources, missing_indexes, parity, parity_indexes, block.symbol_size);
  for (const uint8_t index : missing_indexes) {
    ++counters_.recovered_symbols;
    handle_symbol({sources[index], block.symbol_size});
  }
}

void ParityDecoder::release_symbols(Block& block) {
  stored_symbol_count_ -= block.received_count;
  block = {.is_complete = true};
}

void ParityDecoder::expire_blocks(TimePoint time) {
  while (!expiry_queue_.empty()) {
    const auto [expiry_time, block_id] = expiry_queue_.front();
    if (expiry_time > time && stored_symbol_count_ < max_stored_symbol_count &&
        blocks_.size() < max_block_count) {
      return;
    }
    const auto entry = blocks_.find(block_id);
    counters_.overflowed_symbols += expiry_time > time ? entry->second.received_count : 0;
    release_symbols(entry->second);
    blocks_.erase(entry);
    expiry_queue_.pop_front();
  }
}

}  // namespace zephyr
