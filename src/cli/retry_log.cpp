#include "cli/retry_log.h"

#include <spdlog/spdlog.h>

namespace zephyr {
namespace {

constexpr size_t max_remembered_message_count = 64;

}  // namespace

void RetryLog::log_error(const Error& error) {
  if (messages_.size() == max_remembered_message_count) {
    clear_errors();
  }
  if (messages_.insert(error.message).second) {
    spdlog::warn("{:s}", error.message);
  }
}

}  // namespace zephyr
