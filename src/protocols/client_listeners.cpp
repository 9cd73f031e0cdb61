#include "protocols/client_listeners.h"

#include <spdlog/spdlog.h>

#include "protocols/flv/http_flv.h"
#include "protocols/hls/hls_routes.h"
#include "protocols/hls/preview_route.h"
#include "protocols/http/http_connection.h"
#include "protocols/http/web_routes.h"
#include "protocols/http/websocket_route.h"
#include "protocols/native/native_connection.h"
#include "protocols/quic/quic_service.h"
#include "protocols/rtmp/rtmp_connection.h"
#include "protocols/srt/srt_service.h"
#include "protocols/webrtc/webrtc_service.h"

namespace zephyr {
namespace {

/// An edge without QUIC still serves every client, so a UDP port that is in use is no error.
void add_quic_listener(QuicService& quic, const std::string& address, uint16_t port, bool is_tls) {
  if (address.empty()) {
    return;
  }
  try {
    quic.add_listener(get_value_or_throw(SocketAddress::resolve(address)).with_port(port), is_tls);
  } catch (const std::runtime_error& error) {
    spdlog::warn("{}; native clients of this port use TCP", error.what());
  }
}

}  // namespace

ClientListenerPorts add_client_listeners(EdgeServer& server, const ClientListenerConfig& config,
                                         HttpRouter router) {
  const auto add_listener = [&](const std::string& protocol, const TcpAddresses& addresses,
                                const HandlerFactory& create_handler) {
    TcpPorts ports;
    if (!addresses.plain.empty()) {
      ports.plain = server.add_listener(protocol + ".listen", addresses.plain, create_handler);
    }
    if (!addresses.tls.empty()) {
      ports.tls =
          server.add_listener(protocol + ".tls_listen", addresses.tls, create_handler, true);
    }
    return ports;
  };
  auto quic_service = std::make_unique<QuicService>(server);
  QuicService* const quic = quic_service.get();
  server.add_service(std::move(quic_service));
  const TcpPorts native_ports = add_listener(
      "native", config.native,
      [quic](Connection& connection) { return create_native_handler(connection, quic); });
  add_quic_listener(*quic, config.native.plain, native_ports.plain, /*is_tls=*/false);
  add_quic_listener(*quic, config.native.tls, native_ports.tls, /*is_tls=*/true);
  add_http_flv_route(router);
  add_hls_routes(router);
  add_preview_route(router);
  add_websocket_route(router, quic);
  add_web_routes(router);
  const uint16_t webrtc_port =
      config.webrtc.address.empty() ? 0 : add_webrtc_service(server, config.webrtc, router);
  const auto shared_router = std::make_shared<const HttpRouter>(std::move(router));
  return {.native = native_ports,
          .rtmp = add_listener("rtmp", config.rtmp, create_rtmp_handler),
          .http = add_listener("http", config.http,
                               [shared_router](Connection& connection) {
                                 return create_http_handler(connection, shared_router);
                               }),
          .srt = config.srt.address.empty() ? uint16_t{0} : add_srt_service(server, config.srt),
          .webrtc = webrtc_port};
}

}  // namespace zephyr
