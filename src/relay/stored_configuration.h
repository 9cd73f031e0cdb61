#pragma once

#include <filesystem>

#include "base/key_value_store.h"
#include "configuration/local_configuration.h"
#include "storage/damage_report.h"

/// The configuration document in a data directory. The file ends with its own identity in the file
/// system, by which a restored copy is recognized.
namespace zephyr {

/// Has no document if the file is missing or damaged. A copy is marked as
/// restored, unless the operator has declared a recovery.
LocalConfiguration read_stored_configuration(const std::filesystem::path& data_directory);
/// Regardless of a declaration, which confirms the document but not the other data.
bool is_configuration_copied(const std::filesystem::path& data_directory);
void report_damaged_configuration(const std::filesystem::path& data_directory,
                                  DamageReport& damage_report);
Result<void> write_stored_configuration(const std::filesystem::path& data_directory,
                                        ByteSpan state);

// The generations of two deployments are unrelated, so the deletions in one's data directory would
// delete the other's recordings. The next two functions throw for such a directory.

/// `previous_deployment_id` is that of the stored data, or 0. `local` may not know its own yet.
void reject_other_deployment(const std::filesystem::path& data_directory,
                             uint64_t previous_deployment_id, const LocalConfiguration& local);
/// For a node of `topology` that has never stored a document. A lone relay without any stream may
/// join.
void reject_lone_relay_history(const std::filesystem::path& data_directory,
                               const KeyValueStore& metadata, const Topology& topology);

/// Removes a migrated document if release 0.3.1 has run since, as after a rollback. That release
/// can have changed the topology, which the next boot then migrates again.
void remove_superseded_configuration(const std::filesystem::path& data_directory);

/// Gives `local`, which has a file and no document, version 1 from the site ids and the cells that
/// release 0.3.1 has stored. No effect without stored cells. Throws if the file contradicts them.
void migrate_configuration(const SiteIds& site_ids, const KeyValueStore& metadata,
                           LocalConfiguration& local);

}  // namespace zephyr
