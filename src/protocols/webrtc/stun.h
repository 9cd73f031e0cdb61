#pragma once

#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "net/socket_address.h"

/// The connectivity checks (RFC 8489) that an ICE-lite agent answers.
namespace zephyr {

enum class DatagramKind : uint8_t { stun, dtls, srtp };

/// Tells the protocols of one port apart by the first byte (RFC 7983, section 7).
inline DatagramKind classify_datagram(ByteSpan datagram) {
  return datagram[0] <= 3    ? DatagramKind::stun
         : datagram[0] < 128 ? DatagramKind::dtls
                             : DatagramKind::srtp;
}

/// Refers to the datagram that it was parsed from.
struct BindingRequest {
  /// The part of the USERNAME attribute that names the receiver.
  std::string_view local_username;
  /// The peer selects the address that this request comes from.
  bool is_nomination = false;
  /// The bytes that precede the MESSAGE-INTEGRITY attribute, and its value.
  ByteSpan signed_bytes;
  ByteSpan signature;

  [[nodiscard]] bool is_signed_with(std::string_view password) const;
};

/// Returns nothing for any other message, and for a request without a signature.
std::optional<BindingRequest> parse_binding_request(ByteSpan datagram);

/// Creates a request that nominates its address, for test and benchmark clients.
Bytes create_binding_request(std::string_view username, std::string_view password);

Bytes create_binding_response(const BindingRequest& request, const SocketAddress& source,
                              std::string_view password);

}  // namespace zephyr
