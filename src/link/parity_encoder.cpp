#include "link/parity_encoder.h"

#include <algorithm>

#include "link/reed_solomon.h"

namespace zephyr {
namespace {

/// Spaced parity symbols that are due within this time leave together, to share a wake-up.
constexpr Duration send_granularity = 1ms;

}  // namespace

void ParityEncoder::set_source_capacity(size_t capacity, uint64_t next_sequence, TimePoint now) {
  if (std::exchange(source_capacity_, capacity) == capacity) {
    return;
  }
  if (group_source_count_ > 0) {
    close_group(next_sequence, now);
  }
  for (OpenBlock& block : spaced_blocks_) {
    close_block(block, policy_.allocate_spaced_parity(block), now);
  }
  spaced_blocks_.clear();
}

ParityEncoder::Placement ParityEncoder::add_source(const ProtectionRequest& request,
                                                   ByteSpan symbol, uint64_t sequence,
                                                   TimePoint now) {
  if (request.spacing > 0us) {
    return add_spaced_source(request, symbol, sequence, now);
  }
  if (group_source_count_ == 0) {
    group_.resize(policy_.choose_block_count());
  }
  OpenBlock& block = group_[group_source_count_++ % group_.size()];
  Placement placement = append_source(block, request, symbol, sequence, now);
  group_close_time_ = std::min(group_close_time_, block.close_time);
  if (group_source_count_ >= group_.size() * policy_.get_max_source_count()) {
    close_group(sequence + 1, now);
  }
  return placement;
}

ParityEncoder::Placement ParityEncoder::add_spaced_source(const ProtectionRequest& request,
                                                          ByteSpan symbol, uint64_t sequence,
                                                          TimePoint now) {
  OpenBlock block;
  if (request.max_block_duration > 0us && !spaced_blocks_.empty() &&
      spaced_blocks_.front().next_symbol_time <= now) {
    block = std::move(spaced_blocks_.front());
    spaced_blocks_.pop_front();
  }
  const BlockHeader header = append_source(block, request, symbol, sequence, now).header;
  block.next_symbol_time = now + request.spacing;
  if (block.source_sequences.size() == ParityPolicy::max_spaced_source_count ||
      block.next_symbol_time > block.close_time) {
    close_block(block, policy_.allocate_spaced_parity(block),
                get_next_multiple(block.next_symbol_time, send_granularity));
  } else {
    spaced_blocks_.push_back(std::move(block));
  }
  return {header, nullptr};
}

ParityEncoder::Placement ParityEncoder::append_source(OpenBlock& block,
                                                      const ProtectionRequest& request,
                                                      ByteSpan symbol, uint64_t sequence,
                                                      TimePoint now) {
  const size_t index = block.source_sequences.size();
  if (index == 0) {
    last_block_id_ = last_block_id_ % max_block_id + 1;
    block.id = last_block_id_;
    block.outcome = std::make_shared<BlockOutcome>();
    block.open_time = now;
  }
  block.source_sequences.push_back(sequence);
  block.sources.resize(std::max(block.sources.size(), index + 1));
  SymbolBuffer& buffer = block.sources[index];
  std::fill(std::copy_n(symbol.data(), symbol.size(), buffer.begin()), buffer.end(), 0);
  block.symbol_size = std::max(block.symbol_size, symbol.size());
  block.inverse_residual_sum += 1 / request.residual_loss;
  block.close_time = std::min(block.close_time, now + request.max_block_duration);
  if (request.retransmission_slack) {
    block.retransmission_deadline =
        std::min(block.retransmission_deadline, now + *request.retransmission_slack);
  }
  return {{block.id, static_cast<uint8_t>(index)}, block.outcome};
}

void ParityEncoder::close_group(uint64_t next_sequence, TimePoint now) {
  const size_t block_count = std::min(group_.size(), group_source_count_);
  policy_.record_group(group_source_count_, group_close_time_ - group_.front().open_time, now);
  for (size_t index = 0; index < block_count; ++index) {
    OpenBlock& block = group_[index];
    close_block(block, policy_.allocate_parity(block, {next_sequence, index, block_count}, now),
                now);
  }
  group_source_count_ = 0;
  group_close_time_ = never;
}

void ParityEncoder::close_block(OpenBlock& block, ParityPlan plan, TimePoint send_time) {
  const size_t source_count = block.source_sequences.size();
  block.outcome->source_count = source_count;
  block.outcome->parity_count = plan.count;
  block.outcome->defers_retransmission = plan.defers_retransmission;
  if (plan.count > 0) {
    const auto storage = std::make_shared_for_overwrite<uint8_t[]>(plan.count * block.symbol_size);
    std::vector<uint8_t*> sources(source_count);
    std::vector<uint8_t*> parity(plan.count);
    for (size_t index = 0; index < source_count; ++index) {
      sources[index] = block.sources[index].data();
    }
    for (size_t index = 0; index < plan.count; ++index) {
      parity[index] = &storage[static_cast<ptrdiff_t>(index * block.symbol_size)];
      scheduled_parity_.emplace(
          std::pair(send_time, index),
          ParitySymbol{{block.id, static_cast<uint8_t>(index), static_cast<uint8_t>(source_count)},
                       SharedBytes(storage, {parity[index], block.symbol_size}),
                       block.outcome,
                       block.open_time + max_parity_age});
    }
    encode_parity(sources, parity, block.symbol_size);
  }
  block.sources = std::exchange(block, {}).sources;
}

std::optional<ParitySymbol> ParityEncoder::pop_parity(uint64_t next_sequence, TimePoint now) {
  if (group_close_time_ <= now) {
    close_group(next_sequence, now);
  }
  while (!spaced_blocks_.empty() && spaced_blocks_.front().close_time <= now) {
    OpenBlock& block = spaced_blocks_.front();
    close_block(block, policy_.allocate_spaced_parity(block), now);
    spaced_blocks_.pop_front();
  }
  if (scheduled_parity_.empty() || scheduled_parity_.begin()->first.first > now) {
    return std::nullopt;
  }
  return std::move(scheduled_parity_.extract(scheduled_parity_.begin()).mapped());
}

TimePoint ParityEncoder::get_next_wakeup() const {
  return std::min({group_close_time_,
                   spaced_blocks_.empty() ? never : spaced_blocks_.front().close_time,
                   scheduled_parity_.empty() ? never : scheduled_parity_.begin()->first.first});
}

}  // namespace zephyr
