#pragma once

#include "protocols/quic/quic_application.h"

namespace zephyr {

inline constexpr std::string_view http3_protocol = "h3";

/// The part of HTTP/3 (RFC 9114, 9220 and 9297) that gives a browser one WebTransport session with
/// datagrams. The port has no other resource, and tokens travel in native messages, so the first
/// request is accepted whatever its path and origin, and no field section is decoded.
std::unique_ptr<QuicApplication> create_web_transport_application(
    last_mile::QuicConnection& connection);

}  // namespace zephyr
