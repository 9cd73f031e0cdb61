#pragma once

#include <filesystem>

#include "storage/damage_report.h"

namespace zephyr {

/// Reports a damaged loss ledger, and a journal that has been deleted together with its index. Call
/// it at start-up, after the `SpoolDirectory` has created its directories.
void check_spool_files(const std::filesystem::path& data_directory, DamageReport& damage_report);

}  // namespace zephyr
