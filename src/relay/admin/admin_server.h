#pragma once

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>

#include "base/bytes.h"
#include "net/socket_address.h"
#include "net/tls_session.h"

namespace zephyr {

/// The dashboard's files, which hold no data and need no token, are below this path.
inline constexpr std::string_view admin_asset_prefix = "/web/";

/// An authorized GET or POST request.
struct AdminRequest {
  bool is_post = false;
  /// Without the query.
  std::string path;
  /// With the query.
  std::string target;
  std::string body;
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

struct AdminCredentials {
  /// If not empty, every request but `/healthz` and the dashboard's files must carry it as a bearer
  /// token.
  Bytes token;
  TlsContext tls_context;
};

/// Serves HTTP, or HTTPS if `uses_tls`, on `context` until it stops; throws if `address` cannot be
/// bound. `credentials` may be changed on the thread of `context`. Returns the bound address.
SocketAddress start_admin_server(boost::asio::io_context& context, const SocketAddress& address,
                                 bool uses_tls, const AdminCredentials& credentials,
                                 AdminHandler handler);

}  // namespace zephyr
