#include "protocols/quic/quic_application.h"

#include <array>

#include "protocols/quic/web_transport_application.h"

namespace zephyr {
namespace {

class NativeApplication final : public QuicApplication {
 public:
  Result<void> handle_stream_data(int64_t stream_id, ByteSpan /*bytes*/,
                                  bool /*is_final*/) override {
    return make_error("the client opened stream {}; {} has only datagrams", stream_id,
                      last_mile::native_quic_protocol);
  }

  std::optional<ByteSpan> unwrap_datagram(ByteSpan payload) override { return payload; }
  [[nodiscard]] ByteSpan get_datagram_prefix() const override { return {}; }
};

}  // namespace

std::span<const std::string_view> get_quic_protocols() {
  static constexpr std::array protocols{last_mile::detached_quic_protocol,
                                        last_mile::native_quic_protocol, http3_protocol};
  return protocols;
}

std::unique_ptr<QuicApplication> create_quic_application(last_mile::SecureConnection& connection) {
  if (connection.get_protocol() == http3_protocol) {
    return create_web_transport_application(dynamic_cast<last_mile::QuicConnection&>(connection));
  }
  return std::make_unique<NativeApplication>();
}

}  // namespace zephyr
