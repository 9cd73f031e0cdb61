#pragma once

#include <cstdint>
#include <filesystem>

/// The file by which `zephyr recover` declares a lost quorum to the next boot of a relay; see
/// `SessionConfig::declared_incarnation`. The functions throw an error that names the file.
namespace zephyr {

void write_recovery_declaration(const std::filesystem::path& data_directory, uint64_t incarnation);

/// Returns 0 if there is no declaration.
uint64_t read_recovery_declaration(const std::filesystem::path& data_directory);

void remove_recovery_declaration(const std::filesystem::path& data_directory);

}  // namespace zephyr
