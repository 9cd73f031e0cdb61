#include "protocols/quic/web_transport_application.h"

#include <array>

#include "base/byte_codec.h"

namespace zephyr {
namespace {

constexpr uint8_t control_stream_type = 0x00;
constexpr uint8_t headers_frame_type = 0x01;
constexpr uint8_t settings_frame_type = 0x04;
/// Each has the value 1: extended CONNECT, HTTP datagrams, and WebTransport's settings of drafts 2
/// and 7.
constexpr std::array<uint64_t, 4> enabled_settings{0x08, 0x33, 0x2b603742, 0xc671706a};
/// QPACK without a dynamic table: an empty prefix, and `:status 200` of the static table.
constexpr std::array<uint8_t, 5> response_frame{headers_frame_type, 3, 0x00, 0x00, 0xd9};
/// The client's first bidirectional stream.
constexpr int64_t session_stream_id = 0;
constexpr int64_t unidirectional_stream_bit = 2;
/// A quarter of `session_stream_id`.
constexpr std::array<uint8_t, 1> datagram_prefix{0};

Bytes encode_control_stream() {
  // QUIC allows the 8-byte form for any variable-length integer.
  constexpr uint64_t long_integer_prefix = uint64_t{3} << 62;
  Bytes bytes{control_stream_type, settings_frame_type,
              enabled_settings.size() * (sizeof(uint64_t) + 1)};
  ByteWriter writer(bytes);
  for (const uint64_t setting : enabled_settings) {
    writer.write_uint<8>(long_integer_prefix | setting);
    writer.write_uint<1>(1);
  }
  return bytes;
}

class WebTransportApplication final : public QuicApplication {
 public:
  explicit WebTransportApplication(last_mile::QuicConnection& connection)
      : connection_(connection) {
    if (const auto stream_id = connection.open_stream(/*is_bidirectional=*/false)) {
      connection.write_stream(*stream_id, encode_control_stream(), /*is_final=*/false);
    }
  }

  Result<void> handle_stream_data(int64_t stream_id, ByteSpan /*bytes*/, bool is_final) override {
    if ((stream_id & unidirectional_stream_bit) != 0) {
      return {};
    }
    if (stream_id != session_stream_id) {
      return make_error("the client opened stream {}; a session has only datagrams", stream_id);
    }
    if (!std::exchange(has_responded_, true)) {
      connection_.write_stream(stream_id, to_bytes(response_frame), /*is_final=*/false);
    }
    if (is_final) {
      connection_.write_stream(stream_id, {}, /*is_final=*/true);
    }
    return {};
  }

  std::optional<ByteSpan> unwrap_datagram(ByteSpan payload) override {
    const ByteSpan prefix = take_front(payload, datagram_prefix.size());
    return std::ranges::equal(prefix, datagram_prefix) ? std::optional(payload) : std::nullopt;
  }

  [[nodiscard]] ByteSpan get_datagram_prefix() const override { return datagram_prefix; }

 private:
  last_mile::QuicConnection& connection_;
  bool has_responded_ = false;
};

}  // namespace

std::unique_ptr<QuicApplication> create_web_transport_application(
    last_mile::QuicConnection& connection) {
  return std::make_unique<WebTransportApplication>(connection);
}

}  // namespace zephyr
