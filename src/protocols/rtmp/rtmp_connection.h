#pragma once

#include "edge/connection.h"

namespace zephyr {

/// Serves one RTMP publisher or viewer.
std::unique_ptr<ConnectionHandler> create_rtmp_handler(Connection& connection);

}  // namespace zephyr
