#include "relay/copy_detection.h"

#include "relay/stored_configuration.h"
#include "storage/commit_mirror.h"

namespace zephyr {
namespace {

constexpr std::string_view metadata_mirror_path = "metadata-commits";
/// Each boot sets the mode of the files in `metadata/`.
constexpr std::string_view catalog_mirror_path = "metadata/catalog-commits";
/// RocksDB replaces this file whenever it opens the database.
constexpr std::string_view catalog_current_path = "metadata/catalog/CURRENT";

}  // namespace

bool is_data_directory_copied(const std::filesystem::path& data_directory,
                              DamageReport& damage_report) {
  return is_configuration_copied(data_directory) ||
         storage::CommitMirror(data_directory / metadata_mirror_path)
             .is_copied(/*is_mode_constant=*/true, damage_report,
                        data_directory / catalog_current_path) ||
         storage::CommitMirror(data_directory / catalog_mirror_path)
             .is_copied(/*is_mode_constant=*/false, damage_report);
}

void record_commit_count_identities(const std::filesystem::path& data_directory,
                                    DamageReport& damage_report) {
  for (const std::string_view path : {metadata_mirror_path, catalog_mirror_path}) {
    storage::CommitMirror(data_directory / path).renew_identity(damage_report);
  }
}

}  // namespace zephyr
