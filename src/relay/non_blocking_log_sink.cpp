#include "relay/non_blocking_log_sink.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>

#include "base/file_descriptor.h"

namespace zephyr {
namespace {

/// A writable pipe takes `PIPE_BUF` bytes, of which the time and the level need a part.
constexpr size_t max_line_text_bytes = PIPE_BUF - 128;

}  // namespace

NonBlockingLogSink::NonBlockingLogSink(FILE* file)
    : file_(file), output_(file, spdlog::color_mode::automatic) {
  // Another writer can take the room that `poll` has reported. `O_NONBLOCK` on the inherited
  // descriptor would also affect that writer.
  if (struct stat status{};
      fstat(fileno(file), &status) == 0 && (S_ISFIFO(status.st_mode) || S_ISCHR(status.st_mode))) {
    const std::string path = fmt::format("/proc/self/fd/{}", fileno(file));
    const FileDescriptor own_descriptor(
        open(path.c_str(), O_WRONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
    if (own_descriptor.is_open()) {
      dup2(own_descriptor.get_value(), fileno(file));
    }
  }
}

void NonBlockingLogSink::sink_it_(const spdlog::details::log_msg& message) {
  if (dropped_count_ > 0 &&
      try_write_text({message.logger_name, spdlog::level::warn, {}},
                     fmt::format("dropped {} log messages because the standard error was not read",
                                 dropped_count_))) {
    dropped_count_ = 0;
  }
  if (!try_write_text(message, {message.payload.data(), message.payload.size()})) {
    ++dropped_count_;
  }
}

bool NonBlockingLogSink::try_write_text(spdlog::details::log_msg message, std::string_view text) {
  for (size_t offset = 0; offset < text.size(); offset += max_line_text_bytes) {
    if (pollfd output{fileno(file_), POLLOUT, 0}; poll(&output, 1, 0) != 1) {
      return false;
    }
    message.payload = text.substr(offset, max_line_text_bytes);
    clearerr(file_);
    output_.log(message);
    if (ferror(file_) != 0) {
      return false;
    }
  }
  return true;
}

}  // namespace zephyr
