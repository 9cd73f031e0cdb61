#pragma once

#include <filesystem>

#include "storage/damage_report.h"

/// Recognizes a data directory that has been copied, or restored from a backup of its files.
namespace zephyr {

/// Whether the stored configuration or the `CommitMirror` of a database is a copy.
/// Must precede the opening of the databases, which can recreate those files.
bool is_data_directory_copied(const std::filesystem::path& data_directory,
                              DamageReport& damage_report);

/// The present commit counts no longer count as copies. Call it only after a positive result of
/// `is_data_directory_copied` has been stored, and while no database commits.
void record_commit_count_identities(const std::filesystem::path& data_directory,
                                    DamageReport& damage_report);

}  // namespace zephyr
