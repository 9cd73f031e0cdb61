#pragma once

#include <sys/uio.h>

#include <array>
#include <climits>
#include <vector>

#include "base/bytes.h"

namespace zephyr {

/// The byte ranges of one gathering socket write.
class OutputBatch {
 public:
  /// A range of `*owner` or, if that is null, of the batch's own buffer.
  struct Segment {
    const SharedBytes* owner = nullptr;
    size_t offset = 0;
    size_t size = 0;
  };

  using Vectors = std::array<iovec, IOV_MAX>;

  void append_copy(ByteSpan bytes);

  /// Appends a range of `bytes` without copying it or changing its reference count. The object
  /// `bytes` must outlive the write, as the payload of a `StreamFrame` does.
  void append_shared(const SharedBytes& bytes, size_t offset = 0,
                     size_t count = std::dynamic_extent);
  void append_shared(SharedBytes&&, size_t = 0, size_t = 0) = delete;

  void clear();

  /// Describes the segments from `first_index` on, as far as they fit. Returns their number.
  size_t fill_vectors(size_t first_index, Vectors& vectors) const;
  /// Replaces the content of `bytes` by that of the batch.
  void copy_to(Bytes& bytes) const;

  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] const std::vector<Segment>& get_segments() const { return segments_; }
  [[nodiscard]] const Bytes& get_copies() const { return copies_; }
  [[nodiscard]] ByteSpan get_span(const Segment& segment) const {
    const ByteSpan whole = segment.owner != nullptr ? segment.owner->get_span() : ByteSpan(copies_);
    return whole.subspan(segment.offset, segment.size);
  }

 private:
  std::vector<Segment> segments_;
  Bytes copies_;
  size_t byte_count_ = 0;
};

}  // namespace zephyr
