#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/error.h"
#include "base/ids.h"

namespace zephyr::storage {

/// Blocks of a damaged log file that belong to no usable record.
struct LogFragment {
  uint64_t offset = 0;
  uint64_t size_bytes = 0;
  /// Set if they are an intact segment.
  std::optional<StreamId> stream;
  /// They may be readable later, and be the only copy of any stream's segments.
  bool is_unreadable = false;
};

/// Erases those of `fragments` that may be media of `stream`, syncs the file, and removes them from
/// the list. Fails while one is unreadable, unless the file is gone.
Result<void> erase_log_fragments(const std::filesystem::path& path, StreamId stream,
                                 std::vector<LogFragment>& fragments);

}  // namespace zephyr::storage
