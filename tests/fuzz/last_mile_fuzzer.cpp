#include "fuzz_input.h"
#include "last_mile/direct_channel.h"
#include "last_mile/media_session.h"
#include "last_mile/quic_acceptor.h"
#include "last_mile/resumed_connection.h"
#include "wire/native_early_data.h"

namespace zephyr {
namespace {

struct ForgeryListener final : last_mile::QuicListener {
  void send_udp_datagram(const last_mile::QuicPath& /*path*/, ByteSpan /*bytes*/) override {}
  void handle_datagram(ByteSpan /*payload*/) override {}
  last_mile::QuicConnectionId allocate_connection_id() override { return {}; }
};

}  // namespace

/// The packets of a session that is sending frames, and the same bytes as UDP datagrams.
void run_fuzz_input(ByteSpan input) {
  using namespace last_mile;
  constexpr ReceiverLimits limits{.max_message_bytes = 20'000, .max_buffered_bytes = 50'000};
  static const QuicAcceptor acceptor;
  static const SocketAddress source = get_value_or_throw(SocketAddress::resolve("192.0.2.1:1"));
  DirectChannel channel(Digest{}, QuicConnectionId{}, /*is_server=*/true);
  MediaSession session(30ms, limits, [](const OutgoingMessage&) { return Bytes(40); });
  TimePoint now(1s);
  ForgeryListener listener;
  ResumedConnection resumed_client(listener, {}, {}, {}, 30ms, now);
  ResumedConnection resumed_server(listener, {}, {}, now);
  require_property(measure_replay_safe_prefix(input) <= input.size(), "early data is a prefix");
  for (const Bytes& packet : split_into_chunks(input)) {
    require_property(!open_resume_request(packet, std::vector<Digest>(1)),
                     "a forged request fails");
    for (ResumedConnection* connection : {&resumed_client, &resumed_server}) {
      connection->receive_udp_datagram({}, packet, now);
      require_property(!connection->is_established(), "a forgery establishes no connection");
    }
    Bytes buffer(max_packet_bytes);
    require_property(!channel.open_packet(packet, buffer), "a forged datagram is rejected");
    if (parse_destination_id(packet)) {
      Bytes reply;
      acceptor.accept_datagram(packet, source, true, QuicConnectionId{}, reply, now);
      require_property(reply.size() <= packet.size(), "a retry does not amplify");
    }

    now += 7ms * (packet.size() % 8);
    const auto kind = static_cast<MessageKind>(packet.size() % 6);
    const bool expires = kind != MessageKind::control && kind != MessageKind::bulk;
    session.get_sender().add_message({.traits = {kind, 1, expires ? now + 120ms : never},
                                      .body = create_message_body(Bytes(3000, 1))},
                                     now);
    session.send_packets(
        [](ByteSpan output) {
          require_property(output.size() <= max_packet_bytes, "a packet fits the MTU");
        },
        now);
    if (!session.handle_packet(packet, now, [&](ByteSpan message) {
          require_property(!message.empty() && message.size() <= limits.max_message_bytes,
                           "a message is within its limit");
        })) {
      return;
    }
    require_property(session.get_sender().estimate_path(now).bits_per_second > 0,
                     "the estimate is positive");
  }
}

}  // namespace zephyr
