#pragma once

#include <string>

#include "edge/edge_server.h"
#include "protocols/http/http_router.h"
#include "protocols/srt/srt_config.h"
#include "protocols/webrtc/webrtc_config.h"

namespace zephyr {

/// Addresses have the form `host:port`; an empty one disables its listener.
struct TcpAddresses {
  std::string plain;
  std::string tls;
};

struct ClientListenerConfig {
  TcpAddresses native;
  TcpAddresses rtmp;
  TcpAddresses http;
  SrtConfig srt;
  WebrtcConfig webrtc;
};

/// The bound ports; 0 for a disabled listener.
struct TcpPorts {
  uint16_t plain = 0;
  uint16_t tls = 0;
};

struct ClientListenerPorts {
  TcpPorts native;
  TcpPorts rtmp;
  TcpPorts http;
  uint16_t srt = 0;
  uint16_t webrtc = 0;
};

/// Adds a listener for each client protocol to `server`, or throws. The HTTP port serves the
/// routes of `router`, followed by those of HTTP-FLV, HLS, WebSocket, the browser pages, WHIP and
/// WHEP.
ClientListenerPorts add_client_listeners(EdgeServer& server, const ClientListenerConfig& config,
                                         HttpRouter router = {});

}  // namespace zephyr
