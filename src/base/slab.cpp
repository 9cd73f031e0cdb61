#include "base/slab.h"

#include "base/prefetch.h"

namespace zephyr {
namespace {

/// With its reference counts, a slab fits a heap block of 16 KiB.
constexpr size_t slab_bytes = (size_t{16} << 10) - 64;
/// The memory of a buffer is requested this many bytes of allocations before its use.
constexpr size_t prefetch_distance_bytes = 1024;

/// A larger buffer is a heap block. AddressSanitizer checks the bounds of those only.
#ifdef ZEPHYR_USES_SANITIZERS
constexpr size_t max_buffer_bytes = 0;
#else
constexpr size_t max_buffer_bytes = 4096;
#endif

struct Slab {
  std::shared_ptr<uint8_t[]> bytes;
  size_t used_bytes = slab_bytes;
};

}  // namespace

std::shared_ptr<uint8_t[]> allocate_slab_buffer(size_t size) {
  if (size > max_buffer_bytes) {
    return std::make_shared_for_overwrite<uint8_t[]>(size);
  }
  thread_local Slab slab;
  const size_t aligned_size = (size + alignof(void*) - 1) / alignof(void*) * alignof(void*);
  if (slab.used_bytes + aligned_size >= slab_bytes) {
    slab = {std::make_shared_for_overwrite<uint8_t[]>(slab_bytes), 0};
  }
  uint8_t* const buffer = slab.bytes.get() + slab.used_bytes;
  if (slab.used_bytes + prefetch_distance_bytes < slab_bytes) {
    prefetch_bytes(buffer + prefetch_distance_bytes, aligned_size);
  }
  slab.used_bytes += aligned_size;
  return {slab.bytes, buffer};
}

SharedBytes copy_to_slab(ByteSpan bytes) {
  std::shared_ptr<uint8_t[]> buffer = allocate_slab_buffer(bytes.size());
  const ByteSpan copy(buffer.get(), std::copy_n(bytes.data(), bytes.size(), buffer.get()));
  return {std::move(buffer), copy};
}

}  // namespace zephyr
