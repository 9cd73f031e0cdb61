#include "storage/damage_report.h"

#include <spdlog/spdlog.h>

namespace zephyr {
namespace {

constexpr std::string_view set_aside_extension = ".damaged";
/// Further files are only logged.
constexpr size_t max_file_count = 1000;

}  // namespace

void DamageReport::add_file(const std::filesystem::path& file, const std::string& description) {
  const std::lock_guard lock(mutex_);
  if (descriptions_.contains(file)) {
    return;
  }
  spdlog::error("{} is damaged: {}", file.string(), description);
  if (descriptions_.size() < max_file_count) {
    descriptions_.emplace(file, description);
  }
}

std::optional<std::filesystem::path> DamageReport::try_set_aside_file(
    const std::filesystem::path& file, const std::string& description) {
  std::filesystem::path target;
  std::error_code error;
  for (int number = 1; target.empty() || std::filesystem::exists(target, error); ++number) {
    target = fmt::format("{}.{}{}", file.string(), number, set_aside_extension);
  }
  std::filesystem::rename(file, target, error);
  if (error) {
    add_file(file, description);
    return std::nullopt;
  }
  add_file(target, description + "; the file has been set aside under this name");
  const std::lock_guard lock(mutex_);
  descriptions_.erase(file);
  return target;
}

void DamageReport::add_set_aside_files(const std::filesystem::path& directory) {
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().extension() == set_aside_extension) {
      add_file(entry.path(), "an earlier run set the file aside; the relay no longer uses it");
    }
  }
}

void DamageReport::remove_deleted_files() {
  for (const auto& [file, description] : get_descriptions()) {
    if (std::error_code error; file.extension() == set_aside_extension &&
                               !std::filesystem::exists(file, error) && !error) {
      const std::lock_guard lock(mutex_);
      descriptions_.erase(file);
    }
  }
}

DamageReport::Descriptions DamageReport::get_descriptions() const {
  const std::lock_guard lock(mutex_);
  return descriptions_;
}

void DamageReport::collect_metrics(MetricsSink& sink) const {
  const std::lock_guard lock(mutex_);
  sink.add_gauge("storage_damaged_files", "Damaged data files found since the relay started.",
                 static_cast<double>(descriptions_.size()));
}

}  // namespace zephyr
