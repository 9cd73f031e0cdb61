#include "storage/spool/recovered_directory.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>
#include <fstream>

#include "storage/file_system.h"

namespace zephyr {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view segment_extension = ".segment";
/// Holds the age in milliseconds. A missing or torn file restarts the age, which deletes nothing.
constexpr std::string_view age_file_name = "age";
constexpr Duration age_save_interval = 1min;

RecoveredRecording read_recording(const fs::path& directory) {
  RecoveredRecording recording{directory.filename().string()};
  // The relay or the operator can delete the recording meanwhile.
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    const uintmax_t size_bytes = entry.file_size(error);
    if (!error && entry.path().extension() == segment_extension) {
      recording.segment_paths.push_back(entry.path());
      recording.size_bytes += size_bytes;
      recording.write_time = std::max(recording.write_time, entry.last_write_time(error));
    }
  }
  std::ranges::sort(recording.segment_paths);
  return recording;
}

Duration read_age(const fs::path& directory) {
  uint64_t age_ms = 0;
  std::ifstream file(directory / age_file_name);
  return file >> age_ms && age_ms < uint64_t{1} << 48 ? std::chrono::milliseconds(age_ms) : 0ms;
}

/// Returns the name and the generation.
std::optional<std::pair<StreamName, uint64_t>> parse_recording_id(std::string_view id) {
  const size_t name_end = id.find('@');
  const Result<StreamName> name = StreamName::parse(id.substr(0, name_end));
  uint64_t generation = 0;
  if (!name || name_end == std::string_view::npos ||
      std::from_chars(id.data() + name_end + 1, id.data() + id.size(), generation).ec !=
          std::errc()) {
    return std::nullopt;
  }
  return std::pair(*name, generation);
}

}  // namespace

std::vector<RecoveredRecording> list_recovered_recordings(const fs::path& directory) {
  std::vector<RecoveredRecording> recordings;
  if (fs::exists(directory)) {
    for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
      if (RecoveredRecording recording = read_recording(entry); !recording.segment_paths.empty()) {
        recordings.push_back(std::move(recording));
      }
    }
  }
  std::ranges::sort(recordings, {}, &RecoveredRecording::id);
  return recordings;
}

RecoveredDirectory::RecoveredDirectory(fs::path directory, const Limits& limits)
    : directory_(std::move(directory)), limits_(limits) {}

Result<fs::path> RecoveredDirectory::prepare_path(const SpoolFile& file) {
  const SegmentId& segment = file.key.id;
  const std::string id =
      fmt::format("{}@{}-{:x}", file.name.get_text(), segment.generation, segment.start_nonce);
  try {
    if (!fs::exists(directory_ / id)) {
      if (!fs::exists(directory_)) {
        create_private_directory(directory_);
      }
      fs::create_directory(directory_ / id);
      restrict_to_owner(directory_);
      restrict_to_owner(directory_ / id);
      spdlog::warn(
          "media of stream {} cannot be proven to belong to an accepted session; it is kept as the "
          "recovered recording {}",
          file.name.get_text(), id);
    }
  } catch (const std::runtime_error& error) {
    return make_error("{}", error.what());
  }
  recordings_[id].size_bytes.reset();
  return directory_ / id / fmt::format("{:010}{}", segment.index, segment_extension);
}

void RecoveredDirectory::synchronize_recordings() {
  std::map<std::string, Recording> known = std::exchange(recordings_, {});
  std::error_code error;
  for (fs::directory_iterator entry(directory_, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    const std::string id = entry->path().filename().string();
    auto node = known.extract(id);
    const Duration saved_age = node ? Duration() : read_age(*entry);
    Recording recording = node ? node.mapped() : Recording{std::nullopt, saved_age, saved_age};
    if (!recording.size_bytes) {
      recording.size_bytes = read_recording(*entry).size_bytes;
    }
    // A file or directory without segments is not the relay's to delete.
    if (*recording.size_bytes != 0) {
      recordings_[id] = recording;
    }
  }
}

std::vector<std::pair<StreamName, uint64_t>> RecoveredDirectory::list_broadcasts() const {
  std::vector<std::pair<StreamName, uint64_t>> broadcasts;
  for (const auto& [id, recording] : recordings_) {
    if (auto broadcast = parse_recording_id(id)) {
      broadcasts.push_back(std::move(*broadcast));
    }
  }
  return broadcasts;
}

Result<void> RecoveredDirectory::delete_recordings(const StreamName& name,
                                                   uint64_t first_generation,
                                                   uint64_t last_generation) {
  try {
    if (!fs::exists(directory_)) {
      return {};
    }
    for (const fs::directory_entry& entry : fs::directory_iterator(directory_)) {
      const std::string id = entry.path().filename().string();
      if (const auto broadcast = parse_recording_id(id); broadcast && broadcast->first == name &&
                                                         first_generation <= broadcast->second &&
                                                         broadcast->second <= last_generation) {
        fs::remove_all(entry);
        recordings_.erase(id);
        spdlog::info("deleted the recovered recording {} on request", id);
      }
    }
  } catch (const fs::filesystem_error& error) {
    return make_error("{}", error.what());
  }
  return {};
}

RecoveredDirectory::Status RecoveredDirectory::update_recordings(Duration elapsed) {
  for (auto& [id, recording] : recordings_) {
    recording.age += recording.size_bytes ? elapsed : Duration();
    if (recording.age >= recording.saved_age + age_save_interval) {
      recording.saved_age = recording.age;
      std::ofstream(directory_ / id / age_file_name) << recording.age / 1ms << '\n';
    }
  }
  synchronize_recordings();
  uint64_t size_bytes = 0;
  std::multimap<Duration, std::string, std::greater<>> ids_by_age;
  for (const auto& [id, recording] : recordings_) {
    size_bytes += recording.size_bytes.value_or(0);
    ids_by_age.emplace(recording.age, id);
  }
  for (const auto& [age, id] : ids_by_age) {
    const bool is_expired = limits_.retention_age != 0s && age >= limits_.retention_age;
    if (!is_expired && (limits_.max_bytes == 0 || size_bytes <= limits_.max_bytes)) {
      break;
    }
    std::error_code error;
    fs::remove_all(directory_ / id, error);
    if (error) {
      break;
    }
    spdlog::warn("deleted the recovered recording {} because of {}", id,
                 is_expired ? "record.retention_s" : "record.recovered_bytes");
    size_bytes -= recordings_.extract(id).mapped().size_bytes.value_or(0);
    ++deleted_count_;
  }
  return {recordings_.size(), size_bytes, deleted_count_};
}

}  // namespace zephyr
