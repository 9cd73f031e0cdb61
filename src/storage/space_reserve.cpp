#include "storage/space_reserve.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/file_descriptor.h"

namespace zephyr::storage {
namespace {

/// So a released reserve is not allocated again from the space that its release has freed.
constexpr uint64_t min_free_reserve_count = 4;

}  // namespace

void SpaceReserve::allocate_space() {
  if (std::error_code error; is_allocated_ ||
                             std::filesystem::space(path_.parent_path(), error).available <
                                 min_free_reserve_count * size_bytes_ ||
                             error) {
    return;
  }
  const FileDescriptor file(open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  // The file stays empty, so a backup copies nothing.
  is_allocated_ =
      fallocate(file.get_value(), FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(size_bytes_)) == 0;
}

void SpaceReserve::release_space() {
  unlink(path_.c_str());
  is_allocated_ = false;
}

}  // namespace zephyr::storage
