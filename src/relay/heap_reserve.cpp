#include "relay/heap_reserve.h"

#include <algorithm>

#include "base/time.h"

namespace zephyr {
namespace {

/// mimalloc cuts blocks of up to 16 MiB from the segments that also hold small blocks.
constexpr size_t block_bytes = size_t{7} << 20;
constexpr size_t max_block_count = 12;
constexpr size_t page_bytes = 4096;

void fault_in_block(volatile uint8_t* block) {
  for (size_t offset = 0; offset < block_bytes; offset += page_bytes) {
    block[offset] = 0;
  }
}

}  // namespace

void HeapReserve::update_reserve(double max_link_load_bps) {
  if (page_faults_.valid() && page_faults_.wait_for(0s) == std::future_status::timeout) {
    return;
  }
  // No packet is held beyond its deadline.
  const double held_bytes = max_link_load_bps / 8 * to_seconds(relay_frame_deadline);
  const auto block_count =
      static_cast<size_t>(std::min<double>(held_bytes / block_bytes, max_block_count));
  if (block_count > std::max(reserved_block_count_, blocks_.size())) {
    blocks_.push_back(std::make_unique_for_overwrite<uint8_t[]>(block_bytes));
    // The default policy defers the call, instead of throwing, if no thread can be started.
    page_faults_ = std::async(fault_in_block, blocks_.back().get());
  } else {
    reserved_block_count_ = std::max(reserved_block_count_, blocks_.size());
    blocks_.clear();
  }
}

size_t HeapReserve::get_reserved_bytes() const {
  return reserved_block_count_ * block_bytes;
}

}  // namespace zephyr
