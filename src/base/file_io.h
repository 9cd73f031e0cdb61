#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"

/// File operations for configuration, state and reports. They throw an error that names the path.
namespace zephyr {

std::string read_file(const std::filesystem::path& path);

/// Replaces `path` through a rename, so that a reader sees the old or the new content whole.
void write_file_atomically(const std::filesystem::path& path, std::string_view content,
                           std::filesystem::perms permissions = std::filesystem::perms{0644});

FileDescriptor open_directory(const std::filesystem::path& path);

/// Creates a missing directory for its owner only, and locks it for the lifetime of the result.
/// Returns nothing if another process holds the lock.
std::optional<FileDescriptor> try_lock_directory(const std::filesystem::path& path);

}  // namespace zephyr
