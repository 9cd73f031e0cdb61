#pragma once

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>

#include "base/bytes.h"
#include "base/socket_address.h"
#include "base/tls_session.h"

namespace zephyr {

/// The dashboard's files, which hold no data and need no token, are below this path.
inline constexpr std::string_view admin_asset_prefix = "/web/";

/// An authorized GET or POST request.
struct AdminRequest {
  bool is_post = false;
  /// Without the query.
  std::string path;
};

struct AdminResponse {
  unsigned status = 200;
  std::string body;
  std::string content_type = "application/json";
};

AdminResponse make_json_response(const nlohmann::json& body, unsigned status = 200);
AdminResponse make_error_response(unsigned status, const std::string& message);

/// Sends the response. Call it once, from any thread.
using AdminResponder = std::function<void(AdminResponse)>;
using AdminHandler = std::function<void(AdminRequest request, AdminResponder respond)>;

/// Serves HTTP on `context` until it stops; throws if `address` cannot be bound. If `token` is not
/// empty, every request but `/healthz` and the dashboard's files must carry it as a bearer token.
/// Unless `tls_context` is null it serves HTTPS, with the context that it points to at each accept.
/// Returns the bound address.
SocketAddress start_admin_server(boost::asio::io_context& context, const SocketAddress& address,
                                 const TlsContext* tls_context, Bytes token, AdminHandler handler);

}  // namespace zephyr
