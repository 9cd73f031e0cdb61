#pragma once

#include <filesystem>
#include <set>

#include "base/file_descriptor.h"
#include "storage/spool/journal_format.h"

namespace zephyr {

/// The numbered files of the `FrameJournal`. A file is deleted once all its segments are released.
/// Every function blocks.
class JournalDirectory {
 public:
  /// The next append starts a new file beyond this size.
  static constexpr uint64_t max_file_bytes = uint64_t{16} << 20;

  explicit JournalDirectory(std::filesystem::path directory) : directory_(std::move(directory)) {}

  /// Call it first. Throws if the directory is unusable.
  JournaledSegments restore_segments();
  /// Succeeds after one sync for all `records`.
  Result<void> append_records(std::span<const JournalRecord> records);
  /// Does not sync, so a power failure can restore a prefix of the segment.
  void release_segment(const SpoolFile& file);

 private:
  [[nodiscard]] std::filesystem::path get_path(uint64_t file_number) const;
  Result<void> open_next_file();
  Result<void> write_record(const JournalRecord& record);
  void delete_unused_files();

  const std::filesystem::path directory_;
  /// By file number: the unreleased segments that have a record in the file.
  std::map<uint64_t, std::set<SegmentId>> segment_ids_;
  uint64_t last_file_number_ = 0;
  /// The file `last_file_number_`, until a write fails or the file is deleted.
  FileDescriptor file_;
  uint64_t file_bytes_ = 0;
};

}  // namespace zephyr
