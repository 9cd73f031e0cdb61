#pragma once

#include <spdlog/common.h>

namespace zephyr {

/// Returns `level` for a message that an authorized publisher has caused, or the debug level once
/// such messages exceed a rate for the whole process. Thread-safe.
spdlog::level::level_enum select_publisher_log_level(spdlog::level::level_enum level);

}  // namespace zephyr
