#include "edge/output_batch.h"

#include <algorithm>

namespace zephyr {
namespace {

/// Copying a range this short costs less than the kernel's work for two more I/O vectors.
constexpr size_t max_copied_range_bytes = 1024;

}  // namespace

void OutputBatch::append_copy(ByteSpan bytes) {
  if (bytes.empty()) {
    return;
  }
  if (segments_.empty() || segments_.back().owner != nullptr) {
    segments_.push_back({.offset = copies_.size()});
  }
  segments_.back().size += bytes.size();
  copies_.insert(copies_.end(), bytes.begin(), bytes.end());
  byte_count_ += bytes.size();
}

void OutputBatch::append_shared(const SharedBytes& bytes, size_t offset, size_t count) {
  count = std::min(count, bytes.size() - offset);
  if (count <= max_copied_range_bytes) {
    append_copy(bytes.get_span().subspan(offset, count));
    return;
  }
  segments_.push_back({&bytes, offset, count});
  byte_count_ += count;
}

size_t OutputBatch::fill_vectors(size_t first_index, Vectors& vectors) const {
  const size_t count = std::min(segments_.size() - first_index, vectors.size());
  for (size_t index = 0; index < count; ++index) {
    const ByteSpan span = get_span(segments_[first_index + index]);
    vectors[index] = {const_cast<uint8_t*>(span.data()), span.size()};
  }
  return count;
}

void OutputBatch::copy_to(Bytes& bytes) const {
  bytes.clear();
  for (const Segment& segment : segments_) {
    const ByteSpan span = get_span(segment);
    bytes.insert(bytes.end(), span.begin(), span.end());
  }
}

void OutputBatch::clear() {
  segments_.clear();
  copies_.clear();
  byte_count_ = 0;
}

}  // namespace zephyr
