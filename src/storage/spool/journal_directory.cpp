#include "storage/spool/journal_directory.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>

#include "base/digest.h"
#include "storage/file_system.h"

namespace zephyr {

std::filesystem::path JournalDirectory::get_path(uint64_t file_number) const {
  return directory_ / fmt::format("{}-{}", file_number, files_.at(file_number).salt);
}

std::filesystem::path JournalDirectory::get_index_path(uint64_t file_number) const {
  return index_directory_ / get_path(file_number).filename();
}

void JournalDirectory::add_files(const std::filesystem::path& directory) {
  create_private_directory(directory);
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const std::pair<std::string, std::string> fields =
        absl::StrSplit(entry.path().filename().string(), '-');
    if (uint64_t number = 0, salt = 0; entry.is_regular_file() &&
                                       absl::SimpleAtoi(fields.first, &number) &&
                                       absl::SimpleAtoi(fields.second, &salt)) {
      files_[number].salt = salt;
      last_file_number_ = std::max(last_file_number_, number);
    }
  }
}

JournalScan JournalDirectory::scan_file(uint64_t file_number, DamageReport& damage_report) const {
  const std::filesystem::path path = get_path(file_number);
  const std::filesystem::path index_path = get_index_path(file_number);
  const uint64_t salt = files_.at(file_number).salt;
  const SharedBytes bytes = read_available_bytes(path);
  if (bytes.empty() && std::filesystem::exists(index_path)) {
    damage_report.add_file(index_path,
                           fmt::format("its journal file {} is missing or empty", path.string()));
    // The remains of a longer checkpoint are no damage.
    return {.records = scan_journal_file(read_available_bytes(index_path), salt).records};
  }
  JournalScan scan = scan_journal_file(bytes, salt);
  if (scan.damaged_bytes != 0) {
    damage_report.add_file(path, fmt::format("{} synced bytes are unreadable", scan.damaged_bytes));
  }
  return scan;
}

JournaledSegments JournalDirectory::restore_segments(DamageReport& damage_report) {
  add_files(index_directory_);
  add_files(directory_);
  JournaledSegments segments;
  bool has_damaged_tail = false;
  for (auto& [number, file] : files_) {
    const JournalScan scan = scan_file(number, damage_report);
    for (const auto& [record, offset, size_bytes] : scan.records) {
      apply_journal_record(record, segments);
      if (const auto* frames = std::get_if<JournalFrames>(&record)) {
        file.segment_ids.insert(frames->file.key.id);
        file.streams.insert(frames->file.key.id.stream);
      } else if (std::holds_alternative<JournalCheckpoint>(record)) {
        checkpoint_file_number_ = number;
        has_damaged_tail = false;
      }
    }
    has_damaged_tail |= scan.has_damaged_tail;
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
  index_ = FileDescriptor();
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

void JournalDirectory::write_index_record(const JournalRecord& record) {
  const std::filesystem::path path = get_index_path(last_file_number_);
  if (std::holds_alternative<JournalCheckpoint>(record)) {
    index_end_offset_ = 0;
    if (!index_.is_open()) {
      index_ = FileDescriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    }
  }
  if (index_.is_open()) {
    const Bytes bytes = encode_journal_record(record, {end_position_.salt, index_end_offset_});
    std::ignore = write_at_offset(index_, path, bytes, index_end_offset_);
    index_end_offset_ += bytes.size();
  }
}

Result<void> JournalDirectory::write_checkpoint() {
  Result<void> result = write_record(JournalCheckpoint{segments_});
  if (result) {
    checkpoint_file_number_ = last_file_number_;
  }
  return result;
}

Result<void> JournalDirectory::sync_file() {
  if (fdatasync(file_.get_value()) == 0) {
    return {};
  }
  const auto error = make_file_error("sync", get_path(last_file_number_));
  file_ = FileDescriptor();
  return error;
}

Result<void> JournalDirectory::append_frames(std::span<const JournalFrames> records) {
  if (end_position_.offset >= max_file_bytes) {
    file_ = FileDescriptor();
  }
  Result<void> result = open_file();
  for (const JournalFrames& record : records) {
    if (result) {
      File& file = files_.at(last_file_number_);
      file.segment_ids.insert(record.file.key.id);
      file.streams.insert(record.file.key.id.stream);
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
  // These three follow the sync, so that they never cover a torn write.
  write_index_record(JournalCheckpoint{segments_});
  const Bytes header =
      encode_journal_record(JournalHeader{end_position_.offset}, {end_position_.salt});
  result = write_at_offset(file_, get_path(last_file_number_), header, 0);
  return result ? write_checkpoint() : result;
}

void JournalDirectory::release_segment(const SegmentId& id) {
  segments_.erase(id);
  for (auto& [number, file] : files_) {
    file.segment_ids.erase(id);
  }
  if ((files_.size() > 1 || !segments_.empty()) && open_file()) {
    std::ignore = write_record(JournalRelease{id});
    write_index_record(JournalRelease{id});
  }
  delete_unused_files();
}

Result<void> JournalDirectory::erase_frames(const StreamName& name, uint64_t first_generation,
                                            uint64_t last_generation) {
  for (const auto& [number, file] : files_) {
    if (!file.streams.contains(name.get_id())) {
      continue;
    }
    // The releases must be durable first, or the next boot would report the frames as missing.
    if (file_.is_open()) {
      std::ignore = sync_file();
    }
    const std::filesystem::path path = get_path(number);
    const FileDescriptor descriptor(open(path.c_str(), O_WRONLY | O_CLOEXEC));
    if (!descriptor.is_open()) {
      return make_file_error("open", path);
    }
    for (const auto& [record, offset, size_bytes] :
         scan_journal_file(read_available_bytes(path), file.salt).records) {
      const auto* frames = std::get_if<JournalFrames>(&record);
      if (frames == nullptr || frames->file.name != name ||
          frames->file.key.id.generation < first_generation ||
          frames->file.key.id.generation > last_generation) {
        continue;
      }
      const Bytes padding = encode_journal_record(JournalPadding{size_bytes}, {file.salt, offset});
      if (Result<void> result = write_at_offset(descriptor, path, padding, offset); !result) {
        return result;
      }
    }
    if (fdatasync(descriptor.get_value()) != 0) {
      return make_file_error("sync", path);
    }
  }
  return {};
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
  // An index that outlasted its file would report a loss.
  size_t deleted_index_count = 0;
  for (const uint64_t number : unused_numbers) {
    deleted_index_count += unlink(get_index_path(number).c_str()) == 0 ? 1 : 0;
  }
  if (deleted_index_count != 0) {
    std::ignore = sync_directory(index_directory_);
  }
  for (const uint64_t number : unused_numbers) {
    unlink(get_path(number).c_str());
    files_.erase(number);
  }
  if (!files_.contains(last_file_number_)) {
    file_ = FileDescriptor();
    index_ = FileDescriptor();
  }
}

}  // namespace zephyr
