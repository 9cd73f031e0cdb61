#include "base/slab.h"

#include <utility>

#include "base/arithmetic.h"
#include "base/prefetch.h"

namespace zephyr {
namespace {

/// The memory of a small buffer is requested this many bytes of allocations before its use.
constexpr size_t prefetch_distance_bytes = 1024;

template <size_t HeapBlockBytes>
class Slab {
 public:
  /// A larger buffer is a heap block. AddressSanitizer checks the bounds of those only.
#ifdef ZEPHYR_USES_SANITIZERS
  static constexpr size_t max_buffer_bytes = 0;
#else
  static constexpr size_t max_buffer_bytes = HeapBlockBytes / 4;
#endif

  std::shared_ptr<uint8_t[]> allocate_buffer(size_t size) {
    if (size > max_buffer_bytes) {
      return std::make_shared_for_overwrite<uint8_t[]>(size);
    }
    const size_t aligned_size = divide_rounding_up(size, alignof(void*)) * alignof(void*);
    if (used_bytes_ + aligned_size >= slab_bytes) {
      bytes_ = std::make_shared_for_overwrite<uint8_t[]>(slab_bytes);
      used_bytes_ = 0;
    }
    return {bytes_, bytes_.get() + std::exchange(used_bytes_, used_bytes_ + aligned_size)};
  }

 private:
  /// Leaves room for the reference counts.
  static constexpr size_t slab_bytes = HeapBlockBytes - 64;

  std::shared_ptr<uint8_t[]> bytes_;
  size_t used_bytes_ = slab_bytes;
};

using SmallBufferSlab = Slab<size_t{16} << 10>;
using PacketSlab = Slab<size_t{64} << 10>;

std::shared_ptr<uint8_t[]> allocate_and_prefetch(SmallBufferSlab& slab, size_t size) {
  std::shared_ptr<uint8_t[]> buffer = slab.allocate_buffer(size);
  if (size <= SmallBufferSlab::max_buffer_bytes) {
    prefetch_bytes(buffer.get() + prefetch_distance_bytes, size);
  }
  return buffer;
}

}  // namespace

std::shared_ptr<uint8_t[]> allocate_slab_buffer(size_t size) {
  thread_local SmallBufferSlab slab;
  return allocate_and_prefetch(slab, size);
}

std::shared_ptr<uint8_t[]> allocate_fragment_buffer(size_t size) {
  thread_local SmallBufferSlab slab;
  return allocate_and_prefetch(slab, size);
}

std::shared_ptr<uint8_t[]> allocate_packet_buffer(size_t size) {
  thread_local PacketSlab slab;
  return slab.allocate_buffer(size);
}

SharedBytes copy_to_slab(ByteSpan bytes) {
  std::shared_ptr<uint8_t[]> buffer = allocate_slab_buffer(bytes.size());
  const ByteSpan copy(buffer.get(), std::copy_n(bytes.data(), bytes.size(), buffer.get()));
  return {std::move(buffer), copy};
}

}  // namespace zephyr
