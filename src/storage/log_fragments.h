#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "storage/segment_disk.h"

// A log file that has been set aside has no summary. Its owner list replaces that: a CRC32C, and
// the offset, size, stream and generation of each fragment with a known owner, in 8 bytes each.
namespace zephyr::storage {

/// The broadcast whose record a fragment is part of.
struct FragmentOwner {
  StreamId stream{};
  uint64_t generation = 0;

  bool operator==(const FragmentOwner&) const = default;
};

/// Blocks of a damaged log file that belong to no usable record.
struct LogFragment {
  uint64_t offset = 0;
  uint64_t size_bytes = 0;
  /// If empty, they may be media of any broadcast.
  std::optional<FragmentOwner> owner;
  /// They may be readable later.
  bool is_unreadable = false;
};

/// Covers the whole record at `offset`.
LogFragment create_record_fragment(const SegmentRecord& record, uint64_t offset);

/// Erases the `fragments` of the deleted broadcasts, syncs the file, and removes them from the
/// list. Fails while a fragment has no known owner, unless the file is gone.
Result<void> erase_log_fragments(const std::filesystem::path& path, StreamId stream,
                                 DeletedGenerations generations,
                                 std::vector<LogFragment>& fragments);

inline constexpr std::string_view owner_list_extension = ".owners";

/// Errors are ignored, because a missing list only keeps deletions pending.
void write_owner_list(const std::filesystem::path& set_aside_path,
                      const std::vector<LogFragment>& fragments);
/// Empty if the list is missing or damaged.
std::vector<LogFragment> read_owner_list(const std::filesystem::path& set_aside_path);

}  // namespace zephyr::storage
