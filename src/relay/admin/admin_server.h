#pragma once

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/socket_address.h"

namespace zephyr {

struct AdminResponse {
  unsigned status = 200;
  std::string body;
  std::string content_type = "application/json";
};

/// Sends the response. Call it once, from any thread.
using AdminResponder = std::function<void(AdminResponse)>;
/// Receives the path of an authorized GET request, without its query.
using AdminHandler = std::function<void(std::string path, AdminResponder respond)>;

/// Serves HTTP on `context` until it stops; throws if `address` cannot be bound. If `token` is not
/// empty, every request but `/healthz` must carry it as a bearer token. Returns the bound address.
SocketAddress start_admin_server(boost::asio::io_context& context, const SocketAddress& address,
                                 Bytes token, AdminHandler handler);

}  // namespace zephyr
