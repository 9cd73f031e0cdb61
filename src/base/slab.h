#pragma once

#include <memory>

#include "base/bytes.h"

// Small frames and packets are cut consecutively from a reference-counted slab of the calling
// thread. Unlike heap blocks they are written sequentially, and another thread frees them without
// touching them. Each keeps its slab of 16 KiB allocated, so these functions are for data that
// lives for seconds at most.
namespace zephyr {

/// Returns `size` uninitialized bytes with the alignment of a pointer.
std::shared_ptr<uint8_t[]> allocate_slab_buffer(size_t size);

/// The same for a received media packet, which lives until its deadline. Packets share slabs of
/// 64 KiB only with each other, so copy their bytes to keep them longer.
std::shared_ptr<uint8_t[]> allocate_packet_buffer(size_t size);

/// The same for the fragments that a node sends. Their slabs contain no frames, which a group of
/// pictures keeps for several deadlines.
std::shared_ptr<uint8_t[]> allocate_fragment_buffer(size_t size);

SharedBytes copy_to_slab(ByteSpan bytes);

/// The allocator of `make_slab_shared`. A header before each allocation refers to the slab.
template <typename T>
struct SlabAllocator {
  using value_type = T;  // NOLINT(readability-identifier-naming)
  using Header = std::shared_ptr<uint8_t[]>;

  SlabAllocator() = default;
  template <typename Other>
  explicit SlabAllocator(const SlabAllocator<Other>& /*other*/) {}

  T* allocate(size_t count) {
    static_assert(alignof(T) <= alignof(Header));
    Header buffer = allocate_slab_buffer(sizeof(Header) + count * sizeof(T));
    auto* const header = reinterpret_cast<Header*>(buffer.get());
    return reinterpret_cast<T*>(std::construct_at(header, std::move(buffer)) + 1);
  }

  void deallocate(T* objects, size_t /*count*/) {
    // The header may hold the last reference to its own memory.
    const Header buffer = std::move(*(reinterpret_cast<Header*>(objects) - 1));
  }

  bool operator==(const SlabAllocator&) const = default;
};

template <typename T>
std::shared_ptr<const T> make_slab_shared(T value) {
  return std::allocate_shared<T>(SlabAllocator<T>(), std::move(value));
}

}  // namespace zephyr
