#include "relay/copy_detection.h"

#include <algorithm>
#include <array>

#include "relay/stored_configuration.h"
#include "storage/mirror_file.h"

namespace zephyr {
namespace {

constexpr std::array<std::string_view, 2> commit_count_paths{"metadata-commits",
                                                             "metadata/catalog-commits"};

}  // namespace

bool is_data_directory_copied(const std::filesystem::path& data_directory,
                              DamageReport& damage_report) {
  return is_configuration_copied(data_directory) ||
         std::ranges::any_of(commit_count_paths, [&](std::string_view path) {
           return storage::is_mirror_file_copied(data_directory / path, damage_report);
         });
}

void record_commit_count_identities(const std::filesystem::path& data_directory) {
  for (const std::string_view path : commit_count_paths) {
    storage::record_mirror_identity(data_directory / path);
  }
}

}  // namespace zephyr
