#pragma once

#include <filesystem>
#include <optional>

#include "base/bytes.h"
#include "base/error.h"
#include "storage/damage_report.h"

/// A file with a second copy of one value of the metadata database, and the CRC32C of that value.
namespace zephyr::storage {

Bytes encode_mirror_content(ByteSpan value);

/// Replaces the file atomically and durably.
Result<void> write_mirror_file(const std::filesystem::path& path, ByteSpan value);

/// Overwrites the file in place with a `value` of constant size, and neither syncs it nor reports a
/// failure. The file may therefore hold an earlier value. A missing file is created durably.
void update_mirror_file(const std::filesystem::path& path, ByteSpan value);

/// Returns nothing if the file is absent, or is damaged; it then reports and removes it.
std::optional<Bytes> read_mirror_file(const std::filesystem::path& path,
                                      DamageReport& damage_report);

}  // namespace zephyr::storage
