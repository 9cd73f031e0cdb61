#pragma once

#include <filesystem>

#include "storage/damage_report.h"

/// Recognizes a data directory that has been copied, or restored from a backup of its files.
namespace zephyr {

/// Whether the stored configuration or the commit count of a database is a copy. An incremental
/// restore keeps the unchanged files, but replaces the count of each database that it rolls back.
/// Must precede the opening of the databases, which can recreate those files.
bool is_data_directory_copied(const std::filesystem::path& data_directory,
                              DamageReport& damage_report);

/// The present commit counts no longer count as copies. Call it only after a positive result of
/// `is_data_directory_copied` has been stored.
void record_commit_count_identities(const std::filesystem::path& data_directory);

}  // namespace zephyr
