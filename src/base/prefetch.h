#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>

// With thousands of streams, a stream's state leaves the cache between two of its frames. A short
// loop that only prefetches it for a group of frames overlaps those cache misses.
namespace zephyr {

/// The state of this many frames fits in the L1 cache.
inline constexpr size_t prefetch_group_size = 32;

/// Starts loading the cache lines of `size` bytes. `address` need not be valid.
[[gnu::always_inline]] inline void prefetch_bytes(const void* address, size_t size) {
  constexpr size_t line_bytes = 64;
  const auto begin = reinterpret_cast<uintptr_t>(address);
  // A loop count that depended on `address` would be mispredicted, and serialize the misses.
#pragma GCC unroll 4
  for (size_t offset = 0; offset < size; offset += line_bytes) {
    __builtin_prefetch(std::bit_cast<const void*>(begin + offset));
  }
  __builtin_prefetch(std::bit_cast<const void*>(begin + size - 1));
  // g++ takes a function that only prefetches for one without effects, and removes its calls.
  asm volatile("");
}

/// For memory that is accessed sequentially. The hardware prefetcher loads the rest of a long
/// buffer.
[[gnu::always_inline]] inline void prefetch_buffer(const void* address, size_t size) {
  constexpr size_t max_prefetched_bytes = 1024;
  prefetch_bytes(address, std::min(size, max_prefetched_bytes));
}

[[gnu::always_inline]] inline void prefetch_object(const auto& object) {
  prefetch_bytes(&object, sizeof(object));
}

/// Includes the reference counts, which `std::make_shared` and `make_slab_shared` store directly
/// before `object`.
[[gnu::always_inline]] inline void prefetch_shared_object(const auto& object) {
  constexpr size_t control_block_bytes = 32;
  prefetch_bytes(reinterpret_cast<const char*>(&object) - control_block_bytes,
                 control_block_bytes + sizeof(object));
}

/// `handle` is a `std::shared_ptr` or starts with one. libstdc++ and libc++ store the address of
/// the counts in its second word. With another layout the prefetch is useless, but harmless.
[[gnu::always_inline]] inline void prefetch_reference_count(const auto& handle) {
  static_assert(sizeof(handle) >= 2 * sizeof(void*));
  const void* counts = nullptr;
  std::memcpy(static_cast<void*>(&counts), reinterpret_cast<const char*>(&handle) + sizeof(counts),
              sizeof(counts));
  prefetch_bytes(counts, 1);
}

/// Calls `visit_group` with consecutive subspans of at most `prefetch_group_size` items.
template <typename Item>
void visit_prefetch_groups(std::span<Item> items, const auto& visit_group) {
  for (size_t index = 0; index < items.size(); index += prefetch_group_size) {
    visit_group(items.subspan(index, std::min(prefetch_group_size, items.size() - index)));
  }
}

}  // namespace zephyr
