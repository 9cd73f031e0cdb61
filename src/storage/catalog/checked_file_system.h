#pragma once

#include <rocksdb/env.h>

#include <functional>
#include <memory>

namespace zephyr::storage {

/// An environment for RocksDB that calls `report_damage`, on any thread, for a file that it cannot
/// read, and for a table with an invalid footer. RocksDB's statuses do not tell a failed read from
/// a failed write, and it aborts on some footers, which have no checksum.
std::unique_ptr<rocksdb::Env> create_checked_environment(
    std::function<void(const std::string& description)> report_damage);

}  // namespace zephyr::storage
