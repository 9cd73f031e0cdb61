#include "base/file_io.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstring>

#include "base/error.h"

namespace zephyr {

std::string read_file(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string content;
  std::array<char, 16384> buffer{};
  ssize_t count = -1;
  while (file.is_open() &&
         (count = TEMP_FAILURE_RETRY(read(file.get_value(), buffer.data(), buffer.size()))) > 0) {
    content.append(buffer.data(), count);
  }
  if (count < 0) {
    throw_error("cannot read {}: {}", path.string(), std::strerror(errno));
  }
  return content;
}

void write_file_atomically(const std::filesystem::path& path, std::string_view content,
                           std::filesystem::perms permissions) {
  const std::string temporary_path = fmt::format("{}.{}.tmp", path.string(), getpid());
  const int descriptor = open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC,
                              static_cast<mode_t>(permissions));
  FILE* file = descriptor < 0 ? nullptr : fdopen(descriptor, "wb");
  const bool is_written = file != nullptr &&
                          std::fwrite(content.data(), 1, content.size(), file) == content.size() &&
                          std::fflush(file) == 0 && fsync(descriptor) == 0 &&
                          std::rename(temporary_path.c_str(), path.c_str()) == 0;
  const int error_number = errno;
  if (file != nullptr) {
    std::fclose(file);
  }
  if (!is_written) {
    std::remove(temporary_path.c_str());
    throw_error("cannot write {}: {}", path.string(), std::strerror(error_number));
  }
}

FileDescriptor open_directory(const std::filesystem::path& path) {
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open()) {
    throw_error("cannot open directory {}: {}", path.string(), std::strerror(errno));
  }
  return directory;
}

std::optional<FileDescriptor> try_lock_directory(const std::filesystem::path& path) {
  if (std::filesystem::create_directories(path)) {
    std::filesystem::permissions(path, std::filesystem::perms::owner_all);
  }
  FileDescriptor directory = open_directory(path);
  if (flock(directory.get_value(), LOCK_EX | LOCK_NB) == 0) {
    return directory;
  }
  if (errno != EWOULDBLOCK) {
    throw_error("cannot lock directory {}: {}", path.string(), std::strerror(errno));
  }
  return std::nullopt;
}

}  // namespace zephyr
