#pragma once

#include "protocols/http/http_router.h"

namespace zephyr {

/// Serves HTTP/1.1 requests one at a time, with keep-alive.
std::unique_ptr<ConnectionHandler> create_http_handler(Connection& connection,
                                                       std::shared_ptr<const HttpRouter> router);

}  // namespace zephyr
