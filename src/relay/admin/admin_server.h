#pragma once

#include <boost/asio/io_context.hpp>

#include "net/socket_address.h"
#include "net/tls_session.h"
#include "relay/admin/admin_router.h"
#include "relay/admin/admin_tokens.h"

namespace zephyr {

struct AdminCredentials {
  AdminTokens tokens;
  TlsContext tls_context;
};

/// Serves HTTP, or HTTPS if `uses_tls`, on `context` until it stops; throws if `address` cannot be
/// bound. `credentials` may be changed on the thread of `context`. Returns the bound address.
SocketAddress start_admin_server(boost::asio::io_context& context, const SocketAddress& address,
                                 bool uses_tls, const AdminCredentials& credentials,
                                 const AdminRouter& router);

}  // namespace zephyr
