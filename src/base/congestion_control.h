#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <cerrno>
#include <cstring>
#include <string_view>

#include "base/error.h"

namespace zephyr {

/// CUBIC and Reno take a radio link's random loss for congestion, and then deliver almost no frame
/// in time; see journal/congestion-control.md.
inline constexpr std::string_view media_congestion_control = "bbr";

/// Selects it for one TCP socket, or for the connections of a listening socket. After a failure the
/// socket keeps the host's default.
inline Result<void> select_media_congestion_control(int descriptor) {
  if (setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, media_congestion_control.data(),
                 media_congestion_control.size()) != 0) {
    return make_error(
        "cannot select the TCP congestion control {0}: {1}; load the module tcp_{0}, and add {0} "
        "to net.ipv4.tcp_allowed_congestion_control",
        media_congestion_control, std::strerror(errno));
  }
  return {};
}

}  // namespace zephyr
