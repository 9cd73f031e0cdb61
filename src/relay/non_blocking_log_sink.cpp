#include "relay/non_blocking_log_sink.h"

#include <poll.h>

#include <climits>

namespace zephyr {
namespace {

/// A writable pipe takes `PIPE_BUF` bytes, of which the time and the level need a part.
constexpr size_t max_line_text_bytes = PIPE_BUF - 128;

}  // namespace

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
    // `O_NONBLOCK` would also affect the other processes that share the descriptor.
    if (pollfd output{descriptor_, POLLOUT, 0}; poll(&output, 1, 0) != 1) {
      return false;
    }
    message.payload = text.substr(offset, max_line_text_bytes);
    output_.log(message);
  }
  return true;
}

}  // namespace zephyr
