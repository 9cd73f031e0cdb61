#include "base/publisher_log.h"

#include <spdlog/spdlog.h>

#include <mutex>

namespace zephyr {

spdlog::level::level_enum select_publisher_log_level(spdlog::level::level_enum level) {
  constexpr std::chrono::seconds window_duration{10};
  constexpr size_t max_message_count = 50;
  // The log is process-wide, so its budget is too.
  static std::mutex mutex;
  static std::chrono::steady_clock::time_point window_end;
  static size_t message_count = 0;

  const std::scoped_lock lock(mutex);
  if (const auto now = std::chrono::steady_clock::now(); now >= window_end) {
    window_end = now + window_duration;
    message_count = 0;
  }
  if (++message_count == max_message_count + 1) {
    spdlog::warn("publishers caused {} log messages within {} s; the rest of them are omitted",
                 max_message_count, window_duration.count());
  }
  return message_count <= max_message_count ? level : spdlog::level::debug;
}

}  // namespace zephyr
