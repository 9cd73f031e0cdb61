#pragma once

#include <optional>
#include <vector>

#include "base/file_descriptor.h"
#include "edge/output_batch.h"

namespace zephyr {

/// Keeps a batch that consecutive viewers receive in a memory file. `sendfile` then passes its
/// pages to each socket by reference, where `sendmsg` would allocate, clear and fill new ones.
/// Comparing batches, not streams, makes this work for every protocol.
class RepeatedBatchCache {
 public:
  /// Filling the file costs as much as a few copies, so small audiences do not use it.
  static constexpr size_t min_repeat_count = 8;
  static constexpr size_t min_batch_bytes = 4096;

  RepeatedBatchCache();

  /// Records `batch`. If it has been repeated often enough, returns the descriptor of a file with
  /// its bytes, which is valid until the next call.
  std::optional<int> find_file(const OutputBatch& batch);

 private:
  /// `data` is null for a range of the batch's own buffer.
  struct Range {
    const uint8_t* data = nullptr;
    size_t size = 0;

    bool operator==(const Range&) const = default;
  };

  static Range to_range(const OutputBatch::Segment& segment);
  bool write_file(const OutputBatch& batch);

  std::vector<Range> ranges_;
  Bytes copies_;
  size_t repeat_count_ = 0;

  FileDescriptor file_;
  bool is_file_current_ = false;
  /// Keeps the addresses in `ranges_` from being reused for other bytes while the file is current.
  std::vector<SharedBytes> owners_;
};

}  // namespace zephyr
