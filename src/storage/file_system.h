#pragma once

#include <filesystem>

#include "base/bytes.h"
#include "base/error.h"
#include "base/file_descriptor.h"

namespace zephyr {

class DamageReport;

/// Describes the current `errno` as `cannot OPERATION PATH: REASON`.
std::unexpected<Error> make_file_error(std::string_view operation,
                                       const std::filesystem::path& path);

/// Writes all of `bytes`. `path` is for the error message.
Result<void> write_at_offset(const FileDescriptor& file, const std::filesystem::path& path,
                             ByteSpan bytes, uint64_t offset);

/// The one rule for every data file: a read that fails with such an `errno` value says nothing
/// about the file, and any other failed read is damage.
bool is_environment_error(int error);

/// Returns no bytes for a file that cannot be opened, and zeros for each unreadable block. An
/// existing file that is unreadable is added to `damage_report`, unless that is null.
SharedBytes read_available_bytes(const std::filesystem::path& path,
                                 DamageReport* damage_report = nullptr);

/// Replaces the file atomically and durably, so that no power failure leaves it damaged.
Result<void> replace_private_file(const std::filesystem::path& path, ByteSpan bytes);

/// False also if that is unknown.
bool is_file_absent(const std::filesystem::path& path);

/// Has no effect on a file of another owner.
void restrict_to_owner(const std::filesystem::path& path);

/// Makes the directory's entries durable.
Result<void> sync_directory(const std::filesystem::path& directory);

/// Creates `directory` and its missing parents durably, and restricts `directory` and its files to
/// their owner. Throws if it cannot be created.
void create_private_directory(const std::filesystem::path& directory);

}  // namespace zephyr
