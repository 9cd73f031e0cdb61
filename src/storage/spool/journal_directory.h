#pragma once

#include <filesystem>
#include <set>

#include "base/file_descriptor.h"
#include "storage/damage_report.h"
#include "storage/spool/journal_format.h"

namespace zephyr {

/// The files of the `FrameJournal`, named `NUMBER-SALT`. A file is deleted once all its segments
/// are released and a later file has a checkpoint. Each file with frames has an *index* of the same
/// name in a sibling directory: a copy of its last checkpoint and the later releases, which names
/// the lost segments if the file is deleted or emptied. Every function blocks.
class JournalDirectory {
 public:
  /// The next append starts a new file beyond this size.
  static constexpr uint64_t max_file_bytes = uint64_t{16} << 20;

  /// Appended to the directory's path for that of the indexes.
  static constexpr std::string_view index_suffix = "-index";

  explicit JournalDirectory(std::filesystem::path directory) : directory_(std::move(directory)) {}

  /// Call it first. Throws if the directory is unusable.
  JournaledSegments restore_segments(DamageReport& damage_report);
  /// Succeeds after one sync for all `records`.
  Result<void> append_frames(std::span<const JournalFrames> records);
  /// A power failure can undo the release, and so restore a prefix of the segment.
  void release_segment(const SegmentId& id);
  /// Overwrites the frames of `name` in the inclusive range of generations, whose segments must be
  /// released. Succeeds once no file has them. The caller syncs the directory, or a power failure
  /// can restore a deleted file.
  Result<void> erase_frames(const StreamName& name, uint64_t first_generation,
                            uint64_t last_generation);

 private:
  struct File {
    uint64_t salt = 0;
    /// The unreleased segments that have frames in the file.
    std::set<SegmentId> segment_ids;
    /// Of all frames in the file.
    std::set<StreamId> streams;
  };

  [[nodiscard]] std::filesystem::path get_path(uint64_t file_number) const;
  [[nodiscard]] std::filesystem::path get_index_path(uint64_t file_number) const;
  void add_files(const std::filesystem::path& directory);
  /// Reads the index of a file that is missing or empty.
  JournalScan scan_file(uint64_t file_number, DamageReport& damage_report) const;
  /// A checkpoint restarts the index of the last file. Never synced, and errors are ignored: the
  /// index is read only after the loss of its file.
  void write_index_record(const JournalRecord& record);
  /// Starts the next file if `file_` is closed.
  Result<void> open_file();
  /// These three close `file_` if they fail.
  Result<void> write_record(const JournalRecord& record);
  Result<void> write_checkpoint();
  Result<void> sync_file();
  void delete_unused_files();

  const std::filesystem::path directory_;
  const std::filesystem::path index_directory_ = directory_.string() + std::string(index_suffix);
  /// By file number.
  std::map<uint64_t, File> files_;
  /// The next checkpoint. It has no frames.
  JournaledSegments segments_;
  /// The last file with a checkpoint.
  uint64_t checkpoint_file_number_ = 0;
  uint64_t last_file_number_ = 0;
  /// The file `last_file_number_`, until a write fails or the file is deleted.
  FileDescriptor file_;
  JournalPosition end_position_;
  /// The index of `file_`, from the first sync of frames on.
  FileDescriptor index_;
  uint64_t index_end_offset_ = 0;
};

}  // namespace zephyr
