#pragma once

#include <filesystem>
#include <string>
#include <string_view>

/// Whole-file operations for configuration and reports. They throw an error that names the path.
namespace zephyr {

std::string read_file(const std::filesystem::path& path);

/// Replaces `path` through a rename, so that a reader sees the old or the new content whole.
void write_file_atomically(const std::filesystem::path& path, std::string_view content,
                           std::filesystem::perms permissions = std::filesystem::perms{0644});

}  // namespace zephyr
