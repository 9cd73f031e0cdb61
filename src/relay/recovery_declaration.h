#pragma once

#include <cstdint>
#include <filesystem>

/// The file by which `zephyr recover` declares a lost quorum to the next boot of a relay; see
/// `SessionConfig::declared_incarnation`. The functions throw an error that names the file.
namespace zephyr {

class DamageReport;

void write_recovery_declaration(const std::filesystem::path& data_directory, uint64_t incarnation);

/// Returns 0 if there is no declaration, or a damaged one, which it adds to `damage_report` unless
/// that is null.
uint64_t read_recovery_declaration(const std::filesystem::path& data_directory,
                                   DamageReport* damage_report = nullptr);

void remove_recovery_declaration(const std::filesystem::path& data_directory);

}  // namespace zephyr
