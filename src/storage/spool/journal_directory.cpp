#include "storage/spool/journal_directory.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/file_io.h"
#include "storage/file_system.h"

namespace zephyr {

std::filesystem::path JournalDirectory::get_path(uint64_t file_number) const {
  return directory_ / std::to_string(file_number);
}

JournaledSegments JournalDirectory::restore_segments() {
  create_private_directory(directory_);
  std::set<uint64_t> file_numbers;
  for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
    if (uint64_t number = 0; absl::SimpleAtoi(entry.path().filename().string(), &number)) {
      file_numbers.insert(number);
      last_file_number_ = std::max(last_file_number_, number);
    }
  }
  JournaledSegments segments;
  for (const uint64_t number : file_numbers) {
    try {
      SharedBytes bytes(to_bytes(to_byte_span(read_file(get_path(number)))));
      std::set<SegmentId>& ids = segment_ids_[number];
      while (!bytes.empty()) {
        const Result<JournalRecord> record = consume_journal_record(bytes);
        if (!record) {
          throw_error("{}; its last {} bytes are ignored", record.error().message, bytes.size());
        }
        apply_journal_record(*record, segments);
        ids.insert(record->file.key.id);
      }
    } catch (const std::runtime_error& error) {
      spdlog::warn("cannot restore all of {}: {}", get_path(number).string(), error.what());
    }
  }
  for (auto& [number, ids] : segment_ids_) {
    std::erase_if(ids, [&](const SegmentId& id) { return !segments.contains(id); });
  }
  delete_unused_files();
  return segments;
}

Result<void> JournalDirectory::open_next_file() {
  const std::filesystem::path path = get_path(++last_file_number_);
  file_ = FileDescriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  file_bytes_ = 0;
  if (!file_.is_open()) {
    return make_file_error("create", path);
  }
  segment_ids_.try_emplace(last_file_number_);
  return sync_directory(directory_);
}

Result<void> JournalDirectory::write_record(const JournalRecord& record) {
  const Bytes bytes = encode_journal_record(record);
  const uint64_t offset = std::exchange(file_bytes_, file_bytes_ + bytes.size());
  return write_at_offset(file_, get_path(last_file_number_), bytes, offset);
}

Result<void> JournalDirectory::append_records(std::span<const JournalRecord> records) {
  Result<void> result =
      file_.is_open() && file_bytes_ < max_file_bytes ? Result<void>() : open_next_file();
  for (const JournalRecord& record : records) {
    if (result) {
      segment_ids_.at(last_file_number_).insert(record.file.key.id);
      result = write_record(record);
    }
  }
  if (result && fdatasync(file_.get_value()) != 0) {
    result = make_file_error("sync", get_path(last_file_number_));
  }
  // No record may follow a torn one.
  if (!result) {
    file_ = FileDescriptor();
    delete_unused_files();
  }
  return result;
}

void JournalDirectory::release_segment(const SpoolFile& file) {
  for (auto& [number, ids] : segment_ids_) {
    ids.erase(file.key.id);
  }
  delete_unused_files();
  if (file_.is_open() && !write_record({file})) {
    file_ = FileDescriptor();
  }
}

void JournalDirectory::delete_unused_files() {
  std::erase_if(segment_ids_, [this](const auto& file) {
    if (file.second.empty()) {
      unlink(get_path(file.first).c_str());
    }
    return file.second.empty();
  });
  if (!segment_ids_.contains(last_file_number_)) {
    file_ = FileDescriptor();
  }
}

}  // namespace zephyr
