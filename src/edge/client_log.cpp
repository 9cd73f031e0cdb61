#include "edge/client_log.h"

#include "base/publisher_log.h"

namespace zephyr {

spdlog::level::level_enum select_client_log_level(bool is_authorized_publisher,
                                                  spdlog::level::level_enum level) {
  return is_authorized_publisher ? select_publisher_log_level(level) : spdlog::level::debug;
}

}  // namespace zephyr
