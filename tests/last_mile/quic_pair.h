#pragma once

#include "last_mile/quic_acceptor.h"

namespace zephyr::last_mile {

/// Collects what a `QuicConnection` sends and receives.
struct RecordingQuicListener final : QuicListener {
  void send_udp_datagram(const QuicPath& /*path*/, ByteSpan bytes) override {
    sent.push_back(to_bytes(bytes));
  }
  void handle_datagram(ByteSpan payload) override { received.push_back(to_bytes(payload)); }

  std::vector<Bytes> sent;
  std::vector<Bytes> received;
};

/// A client and a server without loss between them.
struct QuicPair {
  static SocketAddress parse_address(std::string_view text) {
    return get_value_or_throw(SocketAddress::resolve(text));
  }

  void deliver_to_server() {
    client.advance_time(now);
    for (const Bytes& datagram : std::exchange(client_listener.sent, {})) {
      Bytes reply;
      if (const auto initial =
              server ? std::nullopt
                     : acceptor.accept_datagram(datagram, server_path.remote, requires_retry,
                                                QuicConnectionId{7}, reply, now)) {
        server.emplace(server_listener, server_path, *initial, certificate, server_protocols, now);
      }
      if (server) {
        server->receive_udp_datagram(server_path, datagram, now);
      } else if (!reply.empty()) {
        server_listener.sent.push_back(reply);
      }
    }
    if (server) {
      server->advance_time(now);
    }
  }

  void run_round_trip() {
    deliver_to_server();
    now += 10ms;
    for (const Bytes& datagram : std::exchange(server_listener.sent, {})) {
      client.receive_udp_datagram(client_path, datagram, now);
    }
  }

  TimePoint now{1s};
  std::span<const std::string_view> server_protocols{&native_quic_protocol, 1};
  bool requires_retry = false;
  QuicCertificate certificate = generate_quic_certificate(WallTime::clock::now());
  QuicPath client_path{parse_address("192.0.2.1:1000"), parse_address("192.0.2.2:7401")};
  QuicPath server_path{client_path.remote, client_path.local};
  RecordingQuicListener client_listener;
  RecordingQuicListener server_listener;
  QuicAcceptor acceptor;
  QuicConnection client{client_listener, client_path, native_quic_protocols, now};
  std::optional<QuicConnection> server;
};

}  // namespace zephyr::last_mile
