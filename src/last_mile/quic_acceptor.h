#pragma once

#include "last_mile/quic_connection.h"

namespace zephyr::last_mile {

/// Returns the first 8 bytes of the destination connection id of a UDP datagram to a server.
std::optional<QuicConnectionId> parse_destination_id(ByteSpan datagram);

/// Examines the datagrams that belong to no connection of a server, without keeping state.
class QuicAcceptor {
 public:
  /// Returns the parameters of a new connection, or nothing. If `requires_retry`, the client must
  /// first prove its address: `reply` then gets a Retry packet, after which the client sends to
  /// `retry_id`.
  std::optional<QuicInitial> accept_datagram(ByteSpan datagram, const SocketAddress& source,
                                             bool requires_retry, QuicConnectionId retry_id,
                                             Bytes& reply, TimePoint now) const;

 private:
  Bytes token_secret_ = generate_random_bytes(32);
};

}  // namespace zephyr::last_mile
