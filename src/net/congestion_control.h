#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <string_view>
#include <tuple>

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

/// Resets BBR's state but not the window, unless the socket uses another congestion control. BBR
/// sends four packets per round trip for 200 ms whenever its minimum round trip is 10 s old, which
/// makes a keyframe late; see journal/frame-selection.md.
inline void restart_media_congestion_control(int descriptor) {
  constexpr std::string_view always_available = "reno";
  std::array<char, 16> name{};
  socklen_t size = name.size() - 1;
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size) == 0 &&
      name.data() == media_congestion_control) {
    setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, always_available.data(),
               always_available.size());
    std::ignore = select_media_congestion_control(descriptor);
  }
}

}  // namespace zephyr
