#pragma once

#include <filesystem>

#include "base/bytes.h"
#include "base/error.h"

namespace zephyr::storage {

inline constexpr size_t file_identity_bytes = 20;

/// The inode number and the creation time, which a rename keeps and a copy does not.
Result<Bytes> read_file_identity(const std::filesystem::path& file);

}  // namespace zephyr::storage
