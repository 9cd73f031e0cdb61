#pragma once

#include <spdlog/common.h>

namespace zephyr {

/// Returns the level of a log message that a client has caused. Only authorized publishers reach
/// `level`, and only at a bounded rate for the whole process. Thread-safe.
spdlog::level::level_enum select_client_log_level(
    bool is_authorized_publisher, spdlog::level::level_enum level = spdlog::level::info);

}  // namespace zephyr
