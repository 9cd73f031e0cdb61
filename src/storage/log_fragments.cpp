#include "storage/log_fragments.h"

#include <algorithm>

#include "storage/log_file.h"

namespace zephyr::storage {

Result<void> erase_log_fragments(const std::filesystem::path& path, StreamId stream,
                                 std::vector<LogFragment>& fragments) {
  const auto is_affected = [&](const LogFragment& fragment) {
    return fragment.stream.value_or(stream) == stream;
  };
  if (std::ranges::none_of(fragments, is_affected) || is_file_absent(path)) {
    return {};
  }
  if (std::ranges::any_of(fragments, &LogFragment::is_unreadable)) {
    return make_error(
        "{} has unreadable blocks, which may be deleted media; remove it, or restart the relay "
        "once it is readable",
        path.string());
  }
  Result<LogFile> file = LogFile::open_file_for_erasure(path);
  Result<void> result = file ? Result<void>() : std::unexpected(file.error());
  for (const LogFragment& fragment : fragments) {
    if (result && is_affected(fragment)) {
      result = file->punch_hole(fragment.offset, fragment.size_bytes);
    }
  }
  if (result = result ? file->sync_file() : result; result) {
    std::erase_if(fragments, is_affected);
  }
  return result;
}

}  // namespace zephyr::storage
