#include "storage/spool/journal_directory.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>

#include "base/digest.h"
#include "storage/file_system.h"

namespace zephyr {
namespace {

constexpr size_t journal_block_bytes = 4096;

/// An unreadable block is returned as zeros.
SharedBytes read_journal_file(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  Bytes bytes(std::filesystem::file_size(path));
  for (size_t offset = 0; offset < bytes.size(); offset += journal_block_bytes) {
    std::ignore =
        pread(file.get_value(), &bytes[offset],
              std::min(journal_block_bytes, bytes.size() - offset), static_cast<off_t>(offset));
  }
  return SharedBytes(std::move(bytes));
}

}  // namespace

std::filesystem::path JournalDirectory::get_path(uint64_t file_number) const {
  return directory_ / fmt::format("{}-{}", file_number, files_.at(file_number).salt);
}

JournaledSegments JournalDirectory::restore_segments(DamageReport& damage_report) {
  create_private_directory(directory_);
  for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
    const std::pair<std::string, std::string> fields =
        absl::StrSplit(entry.path().filename().string(), '-');
    if (uint64_t number = 0, salt = 0; entry.is_regular_file() &&
                                       absl::SimpleAtoi(fields.first, &number) &&
                                       absl::SimpleAtoi(fields.second, &salt)) {
      files_[number].salt = salt;
      last_file_number_ = std::max(last_file_number_, number);
    }
  }
  JournaledSegments segments;
  bool has_damaged_tail = false;
  for (auto& [number, file] : files_) {
    const JournalScan scan = scan_journal_file(read_journal_file(get_path(number)), file.salt);
    for (const JournalRecord& record : scan.records) {
      apply_journal_record(record, segments);
      if (const auto* frames = std::get_if<JournalFrames>(&record)) {
        file.segment_ids.insert(frames->file.key.id);
      } else if (std::holds_alternative<JournalCheckpoint>(record)) {
        checkpoint_file_number_ = number;
        has_damaged_tail = false;
      }
    }
    has_damaged_tail |= scan.has_damaged_tail;
    if (scan.damaged_bytes != 0) {
      damage_report.add_file(get_path(number),
                             fmt::format("{} synced bytes are unreadable", scan.damaged_bytes));
    }
  }
  for (auto& [id, segment] : segments) {
    // Any of the segments can have had further frames.
    segment.frame_count += has_damaged_tail ? 1 : 0;
    segments_[id] = {segment.file, segment.frame_count, segment.duration};
  }
  for (auto& [number, file] : files_) {
    std::erase_if(file.segment_ids, [&](const SegmentId& id) { return !segments.contains(id); });
  }
  delete_unused_files();
  return segments;
}

Result<void> JournalDirectory::open_file() {
  if (file_.is_open()) {
    return {};
  }
  end_position_ = {.salt = generate_random_uint64()};
  files_[++last_file_number_].salt = end_position_.salt;
  const std::filesystem::path path = get_path(last_file_number_);
  FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  Result<void> result =
      file.is_open() ? sync_directory(directory_) : make_file_error("create", path);
  if (result) {
    file_ = std::move(file);
    result = write_record(JournalHeader{});
  }
  return result ? write_checkpoint() : result;
}

Result<void> JournalDirectory::write_record(const JournalRecord& record) {
  const Bytes bytes = encode_journal_record(record, end_position_);
  const Result<void> result =
      write_at_offset(file_, get_path(last_file_number_), bytes, end_position_.offset);
  end_position_.offset += bytes.size();
  if (!result) {
    file_ = FileDescriptor();
  }
  return result;
}

Result<void> JournalDirectory::write_checkpoint() {
  Result<void> result = write_record(JournalCheckpoint{segments_});
  if (result) {
    checkpoint_file_number_ = last_file_number_;
  }
  return result;
}

Result<void> JournalDirectory::sync_file() {
  const std::filesystem::path path = get_path(last_file_number_);
  const Bytes header =
      encode_journal_record(JournalHeader{end_position_.offset}, {end_position_.salt});
  const Result<void> result = fdatasync(file_.get_value()) == 0
                                  ? write_at_offset(file_, path, header, 0)
                                  : make_file_error("sync", path);
  if (!result) {
    file_ = FileDescriptor();
  }
  return result;
}

Result<void> JournalDirectory::append_frames(std::span<const JournalFrames> records) {
  if (end_position_.offset >= max_file_bytes) {
    file_ = FileDescriptor();
  }
  Result<void> result = open_file();
  for (const JournalFrames& record : records) {
    if (result) {
      files_.at(last_file_number_).segment_ids.insert(record.file.key.id);
      result = write_record(record);
    }
  }
  result = result ? sync_file() : result;
  if (!result) {
    delete_unused_files();
    return result;
  }
  for (const JournalFrames& record : records) {
    segments_[record.file.key.id] = {record.file, record.first_frame_index + record.frames.size(),
                                     record.duration};
  }
  // The checkpoint follows the sync, so that it never lists the frames of a torn write.
  return write_checkpoint();
}

void JournalDirectory::release_segment(const SegmentId& id) {
  segments_.erase(id);
  for (auto& [number, file] : files_) {
    file.segment_ids.erase(id);
  }
  if ((files_.size() > 1 || !segments_.empty()) && open_file()) {
    std::ignore = write_record(JournalRelease{id});
  }
  delete_unused_files();
}

void JournalDirectory::delete_unused_files() {
  std::vector<uint64_t> unused_numbers;
  for (const auto& [number, file] : files_) {
    if (file.segment_ids.empty() && (number != checkpoint_file_number_ || segments_.empty())) {
      unused_numbers.push_back(number);
    }
  }
  // Otherwise the next boot could report the frames of the deleted files as missing.
  if (!unused_numbers.empty() && files_.size() > 1 && file_.is_open() && write_checkpoint()) {
    std::ignore = sync_file();
  }
  for (const uint64_t number : unused_numbers) {
    unlink(get_path(number).c_str());
    files_.erase(number);
  }
  if (!files_.contains(last_file_number_)) {
    file_ = FileDescriptor();
  }
}

}  // namespace zephyr
