#pragma once

#include <spdlog/spdlog.h>

#include "base/error.h"

namespace zephyr {

/// Runs `task`, which is work for one client, and returns its exception as an error. The caller
/// then closes that client's connection or fails its request, and the others are not affected.
/// Any client may be able to repeat the exception, so the log has it only at the debug level.
template <typename Task>
Result<void> run_client_task(const Task& task) try {
  task();
  return {};
} catch (const std::exception& exception) {
  spdlog::debug("an exception ended the work for a client: {}", exception.what());
  return make_error("internal error: {}", exception.what());
}

}  // namespace zephyr
