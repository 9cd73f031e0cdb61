#include "link/parity_encoder.h"

#include <algorithm>
#include <ranges>

#include "link/reed_solomon.h"

namespace zephyr {
namespace {

/// Parity symbols that are due within this time leave together, to share a wake-up.
constexpr Duration send_granularity = 1ms;

/// Parity that leaves later might find its block dropped by the neighbor.
constexpr Duration max_parity_age = block_retention - 80ms;

}  // namespace

ParityEncoder::Placement ParityEncoder::add_source(const ProtectionRequest& request,
                                                   ByteSpan symbol, uint64_t sequence,
                                                   TimePoint now) {
  const bool is_interleaved = request.protection == Protection::interleaved;
  OpenBlock& block = is_interleaved ? select_interleaved_block(now)
                                    : blocks_[std::to_underlying(request.protection)];
  if (!block.outcome) {
    last_block_id_ = last_block_id_ % max_block_id + 1;
    block.id = last_block_id_;
    block.protection = request.protection;
    block.outcome = std::make_shared<BlockOutcome>();
    block.first_sequence = sequence;
    block.open_time = now;
  }
  const size_t index = block.source_count++;
  block.sources.resize(std::max(block.sources.size(), index + 1));
  SymbolBuffer& buffer = block.sources[index];
  std::fill(std::copy_n(symbol.data(), symbol.size(), buffer.begin()), buffer.end(), 0);
  block.symbol_size = std::max(block.symbol_size, symbol.size());
  block.last_sequence = sequence;
  block.next_symbol_time = now + request.spacing;
  block.close_time = std::min(block.close_time, now + request.max_block_duration);
  block.repair_deadline = std::min(block.repair_deadline, now + request.slack);
  block.retransmission_deadline =
      std::min(block.retransmission_deadline, now + request.retransmission_slack);

  Placement placement{{block.id, static_cast<uint8_t>(index)},
                      is_interleaved ? nullptr : block.outcome};
  if (block.source_count >= policy_.get_max_source_count(block.protection) ||
      block.next_symbol_time > block.close_time) {
    close_block(block, now);
    if (is_interleaved) {
      interleaved_blocks_.pop_back();
    }
  }
  return placement;
}

ParityEncoder::OpenBlock& ParityEncoder::select_interleaved_block(TimePoint now) {
  OpenBlock block;
  if (!interleaved_blocks_.empty() && interleaved_blocks_.front().next_symbol_time <= now) {
    block = std::move(interleaved_blocks_.front());
    interleaved_blocks_.pop_front();
  }
  return interleaved_blocks_.emplace_back(std::move(block));
}

void ParityEncoder::close_block(OpenBlock& block, TimePoint now) {
  const size_t source_count = block.source_count;
  const auto [parity_count, spread] = policy_.allocate_parity(block, now);
  block.outcome->source_count = source_count;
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
                       block.open_time + max_parity_age});
    }
    encode_parity(sources, parity, block.symbol_size);
  }
  block.sources = std::exchange(block, {}).sources;
}

std::optional<ParitySymbol> ParityEncoder::pop_parity(TimePoint now) {
  for (OpenBlock& block : std::views::reverse(blocks_)) {
    if (block.close_time <= now) {
      close_block(block, now);
    }
  }
  while (!interleaved_blocks_.empty() && interleaved_blocks_.front().close_time <= now) {
    close_block(interleaved_blocks_.front(), now);
    interleaved_blocks_.pop_front();
  }
  if (scheduled_parity_.empty() || scheduled_parity_.begin()->first > now) {
    return std::nullopt;
  }
  return std::move(scheduled_parity_.extract(scheduled_parity_.begin()).mapped());
}

TimePoint ParityEncoder::get_next_wakeup() const {
  return std::min({blocks_[0].close_time, blocks_[1].close_time,
                   interleaved_blocks_.empty() ? never : interleaved_blocks_.front().close_time,
                   scheduled_parity_.empty() ? never : scheduled_parity_.begin()->first});
}

}  // namespace zephyr
