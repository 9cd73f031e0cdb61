#pragma once

#include <future>

#include "storage/file_system.h"
#include "storage/log_record.h"
#include "storage/log_summary.h"

namespace zephyr::storage {

struct FileRange {
  uint64_t start = 0;
  uint64_t end = 0;
};

/// One file of the segment log: a header block with the version and a random salt, then records.
/// A complete file also has a valid summary file. Every function blocks.
class LogFile {
 public:
  /// A ring of buffers: one is filled while the others are written. Successive files share the
  /// memory, because faulting it in would take a large part of the time to write a file.
  static std::shared_ptr<uint8_t[]> allocate_buffers();

  /// Creates the file and syncs its directory entry. No other file may be using `buffers`.
  static Result<LogFile> create_file(const std::filesystem::path& path,
                                     std::shared_ptr<uint8_t[]> buffers);
  /// Opens the file for reading, which a read-only file system permits.
  static Result<LogFile> open_file(const std::filesystem::path& path);
  static Result<LogFile> open_file_for_erasure(const std::filesystem::path& path);

  /// `read_bytes` on the file that now has `path`. A file that is missing or cannot be opened gives
  /// an empty range too.
  static Result<SharedBytes> read_file_bytes(const std::filesystem::path& path, uint64_t offset,
                                             size_t size);

  /// Removes the file, its summary and its erasure list. Returns false on failure.
  static bool remove_file(const std::filesystem::path& path);

  /// Buffers a record and returns its offset. After any error the caller abandons the file.
  Result<uint64_t> append_record(const SegmentRecord& record, ByteSpan segment);
  /// Writes the buffered records and syncs the file.
  Result<void> sync_records();
  Result<void> sync_file();

  /// Call it after the last sync. A failure only costs time at the next start.
  void finish_summary() { summary_.finish_summary(salt_); }

  /// False once another process has deleted, renamed, replaced or truncated the file. No write may
  /// be in progress.
  [[nodiscard]] bool is_unchanged() const;

  /// Reads from a block boundary. Returns an empty range if the bytes are beyond the end or
  /// unreadable, and an error only if the process lacks memory or descriptors.
  [[nodiscard]] Result<SharedBytes> read_bytes(uint64_t offset, size_t size) const;
  /// The first range of blocks at or after `offset` that is not a hole; without one, an empty range
  /// at the maximum offset. After an error, everything counts as data.
  [[nodiscard]] FileRange find_data(uint64_t offset) const;
  /// Turns a record into a hole.
  Result<void> erase_record(uint64_t offset, size_t segment_bytes);
  Result<void> punch_hole(uint64_t offset, uint64_t size_bytes);
  Result<void> truncate_file(uint64_t size_bytes);

  /// Of a file from `create_file`.
  [[nodiscard]] uint64_t get_salt() const { return salt_; }
  /// Includes the buffered records.
  [[nodiscard]] uint64_t get_size() const { return written_bytes_ + buffered_bytes_; }

 private:
  LogFile(std::filesystem::path path, FileDescriptor file)
      : path_(std::move(path)), file_(std::move(file)), summary_(path_) {}

  static Result<LogFile> open_with_flags(const std::filesystem::path& path, int flags);
  /// Appends `bytes`, then zeros up to `padded_size` bytes in all.
  Result<void> append_bytes(ByteSpan bytes, size_t padded_size);
  [[nodiscard]] uint8_t* get_current_buffer() const;
  /// Starts writing the current buffer and moves on to the next.
  void start_write(std::launch policy);
  /// Waits for the oldest writes until at most `max_pending_count` remain; after an error, for all.
  Result<void> finish_writes(size_t max_pending_count);

  std::filesystem::path path_;
  FileDescriptor file_;
  uint64_t salt_ = 0;
  uint64_t written_bytes_ = 0;
  std::shared_ptr<uint8_t[]> buffers_;
  size_t buffer_index_ = 0;
  size_t buffered_bytes_ = 0;
  LogSummaryWriter summary_;
  /// Declared last, because their destructors wait for the writes.
  std::vector<std::future<Result<void>>> pending_writes_;
};

}  // namespace zephyr::storage
