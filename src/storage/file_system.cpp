#include "storage/file_system.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/file_io.h"
#include "storage/damage_report.h"

namespace zephyr {
namespace {

void create_synced_directory(const std::filesystem::path& directory) {
  if (std::filesystem::is_directory(directory)) {
    return;
  }
  const std::filesystem::path parent = std::filesystem::absolute(directory).parent_path();
  create_synced_directory(parent);
  std::filesystem::create_directory(directory);
  get_value_or_throw(sync_directory(parent));
}

}  // namespace

bool is_environment_error(int error) {
  constexpr std::array errors{ENOSPC, EDQUOT, EROFS, EACCES, EPERM, EMFILE, ENFILE, ENOMEM};
  return std::ranges::count(errors, error) != 0;
}

SharedBytes read_available_bytes(const std::filesystem::path& path, DamageReport* damage_report) {
  constexpr size_t block_bytes = 4096;
  const auto report_error = [&] {
    if (const int error = errno;
        damage_report != nullptr && error != ENOENT && !is_environment_error(error)) {
      damage_report->add_file(path, "a read failed: " + std::generic_category().message(error));
    }
  };
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status{};
  if (!file.is_open() || fstat(file.get_value(), &status) != 0) {
    report_error();
    return {};
  }
  Bytes bytes(status.st_size);
  for (size_t offset = 0; offset < bytes.size();) {
    const ssize_t count =
        pread(file.get_value(), &bytes[offset], bytes.size() - offset, static_cast<off_t>(offset));
    if (count < 0) {
      report_error();
    }
    offset += count > 0 ? count : block_bytes;
  }
  return SharedBytes(std::move(bytes));
}

Result<void> replace_private_file(const std::filesystem::path& path, ByteSpan bytes) {
  try {
    write_file_atomically(path, to_string_view(bytes),
                          std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
  } catch (const std::runtime_error& error) {
    return make_error("{}", error.what());
  }
  return sync_directory(path.parent_path());
}

bool is_file_absent(const std::filesystem::path& path) {
  std::error_code error;
  return !std::filesystem::exists(path, error) && !error;
}

void restrict_to_owner(const std::filesystem::path& path) {
  using std::filesystem::perms;
  std::error_code error;
  std::filesystem::permissions(path, perms::group_all | perms::others_all,
                               std::filesystem::perm_options::remove, error);
}

std::unexpected<Error> make_file_error(std::string_view operation,
                                       const std::filesystem::path& path) {
  const std::string reason = std::generic_category().message(errno);
  return make_error("cannot {} {}: {}", operation, path.string(), reason);
}

Result<void> write_at_offset(const FileDescriptor& file, const std::filesystem::path& path,
                             ByteSpan bytes, uint64_t offset) {
  while (!bytes.empty()) {
    const ssize_t count =
        pwrite(file.get_value(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count <= 0) {
      return make_file_error("write", path);
    }
    bytes = bytes.subspan(count);
    offset += count;
  }
  return {};
}

Result<void> sync_directory(const std::filesystem::path& directory) {
  const FileDescriptor file(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!file.is_open() || fsync(file.get_value()) != 0) {
    return make_file_error("sync the directory", directory);
  }
  return {};
}

void create_private_directory(const std::filesystem::path& directory) {
  create_synced_directory(directory);
  restrict_to_owner(directory);
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    restrict_to_owner(entry.path());
  }
}

}  // namespace zephyr
