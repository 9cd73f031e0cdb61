#include "edge/repeated_batch_cache.h"

#include <sys/mman.h>
#include <sys/uio.h>

#include <algorithm>

#include "base/error.h"

namespace zephyr {

RepeatedBatchCache::RepeatedBatchCache() : file_(memfd_create("zephyr-batch", MFD_CLOEXEC)) {
  if (!file_.is_open()) {
    throw_error("cannot create a memory file: {}", std::generic_category().message(errno));
  }
}

RepeatedBatchCache::Range RepeatedBatchCache::to_range(const OutputBatch::Segment& segment) {
  return {segment.owner != nullptr ? segment.owner->data() + segment.offset : nullptr,
          segment.size};
}

std::optional<int> RepeatedBatchCache::find_file(const OutputBatch& batch) {
  if (batch.get_byte_count() < min_batch_bytes) {
    return std::nullopt;
  }
  if (batch.get_copies() != copies_ ||
      !std::ranges::equal(batch.get_segments(), ranges_, {}, to_range)) {
    copies_ = batch.get_copies();
    ranges_.resize(batch.get_segments().size());
    std::ranges::transform(batch.get_segments(), ranges_.begin(), to_range);
    repeat_count_ = 0;
    is_file_current_ = false;
    owners_.clear();
  }
  if (++repeat_count_ == min_repeat_count) {
    is_file_current_ = write_file(batch);
  }
  return is_file_current_ ? std::optional(file_.get_value()) : std::nullopt;
}

bool RepeatedBatchCache::write_file(const OutputBatch& batch) {
  for (const OutputBatch::Segment& segment : batch.get_segments()) {
    if (segment.owner != nullptr) {
      owners_.push_back(*segment.owner);
    }
  }
  // Sockets may still refer to the old pages. Truncation detaches them without changing them.
  OutputBatch::Vectors vectors;
  const auto count = static_cast<int>(batch.fill_vectors(0, vectors));
  return ftruncate(file_.get_value(), 0) == 0 &&
         std::cmp_equal(pwritev(file_.get_value(), vectors.data(), count, 0),
                        batch.get_byte_count());
}

}  // namespace zephyr
