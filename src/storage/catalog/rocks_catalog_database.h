#pragma once

#include <filesystem>
#include <memory>

#include "storage/catalog/catalog_database.h"
#include "storage/damage_report.h"
#include "storage/post_completion.h"

namespace zephyr {

/// Opens the RocksDB database in `directory`, and starts the thread of its transactions. A damaged
/// or unreadable database is set aside and replaced by an empty one. Throws only for an
/// `is_environment_error`. `damage_report` and `post` must stay usable until the result is
/// destroyed.
std::unique_ptr<CatalogDatabase> open_catalog_database(std::filesystem::path directory,
                                                       DamageReport& damage_report,
                                                       PostCompletion post);

}  // namespace zephyr
