// Forwards datagrams between two addresses with only the system calls and, optionally, the AES-GCM
// work of a transit relay. compare_transit.py measures it as the roofline.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "net/udp_socket.h"
#include "wire/aead.h"
#include "wire/datagram.h"

namespace zephyr {
namespace {

struct ForwarderOptions {
  std::string listen_address;
  std::array<std::string, 2> peer_addresses;
  /// A relay's interval at the benchmark's load.
  int batch_interval_us = 1500;
  bool uses_cipher = false;
};

/// Decryption and encryption with one key restore the ciphertext, so `output` equals `datagram`.
void reencrypt_datagram(const Aead& aead, ByteSpan datagram, MutableByteSpan output) {
  const size_t text_size = datagram.size() - datagram_header_bytes - aead_tag_bytes;
  std::ignore = aead.open_datagram(0, datagram, datagram_header_bytes,
                                   output.subspan(datagram_header_bytes, text_size));
  std::ranges::copy(datagram.first(datagram_header_bytes), output.begin());
  aead.seal_datagram(0, output, datagram_header_bytes);
  std::ranges::copy(datagram.last(aead_tag_bytes), output.last(aead_tag_bytes).begin());
}

[[noreturn]] void run_forwarder(const ForwarderOptions& options) {
  UdpSocket socket(SocketAddress::resolve(options.listen_address).value());
  const SocketAddress first_peer = SocketAddress::resolve(options.peer_addresses[0]).value();
  const SocketAddress second_peer = SocketAddress::resolve(options.peer_addresses[1]).value();
  const Aead aead(Digest{});
  const auto forward_train = [&](const DatagramTrain& train) {
    const SocketAddress& destination = train.source == first_peer ? second_peer : first_peer;
    train.for_each_datagram([&](ByteSpan datagram) {
      if (options.uses_cipher && datagram.size() >= datagram_header_bytes + aead_tag_bytes) {
        reencrypt_datagram(aead, datagram, socket.allocate_datagram(destination, datagram.size()));
      } else {
        socket.queue_datagram(destination, datagram);
      }
    });
  };
  while (true) {
    const auto start_time = std::chrono::steady_clock::now();
    while (socket.receive_trains(forward_train) > 0) {
    }
    socket.flush_datagrams();
    std::this_thread::sleep_until(start_time +
                                  std::chrono::microseconds(options.batch_interval_us));
  }
}

}  // namespace
}  // namespace zephyr

int main(int argc, char** argv) try {
  zephyr::ForwarderOptions options;
  CLI::App app("Forwards UDP datagrams between two peers");
  app.add_option("listen", options.listen_address, "HOST:PORT")->required();
  app.add_option("peers", options.peer_addresses, "HOST:PORT of both peers")->required();
  app.add_option("--batch-interval-us", options.batch_interval_us);
  app.add_flag("--cipher", options.uses_cipher, "Decrypt and encrypt each datagram");
  CLI11_PARSE(app, argc, argv);
  zephyr::run_forwarder(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "minimal_forwarder: {}\n", error.what());
  return 1;
}
