#pragma once

#include <filesystem>
#include <utility>

#include "base/error.h"

namespace zephyr {

/// Closes its descriptor on destruction; negative values mean no file.
class FileDescriptor {
 public:
  explicit FileDescriptor(int value = -1) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor();

  [[nodiscard]] int get_value() const { return value_; }
  [[nodiscard]] bool is_open() const { return value_ >= 0; }

 private:
  int value_;
};

/// Describes the current `errno` as `cannot OPERATION PATH: REASON`.
std::unexpected<Error> make_file_error(std::string_view operation,
                                       const std::filesystem::path& path);

/// Makes the directory's entries durable.
Result<void> sync_directory(const std::filesystem::path& directory);

/// Creates `directory` and its missing parents durably. Throws on failure.
void create_synced_directory(const std::filesystem::path& directory);

}  // namespace zephyr
