#pragma once

#include "last_mile/quic_connection.h"

namespace zephyr {

/// The layer of one ALPN protocol between a QUIC connection and the packets of its session.
class QuicApplication {
 public:
  virtual ~QuicApplication() = default;

  /// An error closes the connection.
  virtual Result<void> handle_stream_data(int64_t stream_id, ByteSpan bytes, bool is_final) = 0;
  /// Returns the packet in a DATAGRAM frame, or nothing to ignore the frame.
  virtual std::optional<ByteSpan> unwrap_datagram(ByteSpan payload) = 0;
  /// Precedes each packet to the client.
  [[nodiscard]] virtual ByteSpan get_datagram_prefix() const = 0;
};

/// The ALPN names that an edge accepts.
std::span<const std::string_view> get_quic_protocols();

/// `connection` is established, and outlives the result.
std::unique_ptr<QuicApplication> create_quic_application(last_mile::SecureConnection& connection);

}  // namespace zephyr
