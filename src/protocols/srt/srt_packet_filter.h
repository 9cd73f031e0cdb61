#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <srt/srt.h>

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <span>

#include "base/time.h"
#include "net/socket_address.h"
#include "protocols/srt/srt_timestamp_corrector.h"

namespace zephyr {

/// What the packets of one caller show and libsrt does not report.
struct SrtCaller {
  /// libsrt reports a shutdown and a timeout alike.
  std::atomic<bool> has_shut_down = false;
  /// On libsrt's clock.
  std::atomic<int64_t> handshake_time_us = 0;
  /// When the first data packet, and the newest packet of any type since then, would have arrived
  /// without a queue. On libsrt's clock; 0 before the first data packet.
  std::atomic<int64_t> first_data_time_us = 0;
  std::atomic<int64_t> last_packet_time_us = 0;
};

/// Inspects and corrects each packet before libsrt parses it. libsrt has no hook for that, so the
/// program defines `recvmsg`, which libsrt then calls. Thread-safe.
///
/// - It caps the flow window of a handshake, by which libsrt allocates memory, and reads its
///   FEC matrix.
/// - It applies a `SrtTimestampCorrector` to each caller.
/// - It records a shutdown, and the times of packets that the receive buffer still holds.
class SrtPacketFilter {
 public:
  /// In network byte order.
  using Header = std::array<uint32_t, 4>;

  /// One for the process, as are descriptors and libsrt's socket ids.
  static SrtPacketFilter& get_instance();

  /// Only the packets of these UDP sockets are filtered.
  void add_descriptor(int descriptor);
  void remove_descriptor(int descriptor);

  /// Of the handshake that this thread has just read, as in libsrt's listen callback.
  static SrtFecMatrix get_handshake_fec_matrix();
  /// Must run in libsrt's listen callback, whose thread has just read the handshake of `socket`.
  void add_caller(SRTSOCKET socket);
  /// Never null. The caller is filtered for as long as the result exists. `socket` is accepted.
  std::shared_ptr<const SrtCaller> retain_caller(SRTSOCKET socket);
  /// Removes the callers that were released or never accepted.
  void remove_unused_callers();

  /// Returns false if libsrt must not get the packet.
  bool filter_packet(int descriptor, const SocketAddress& source, Header& header,
                     std::span<uint8_t> body);

 private:
  /// When a packet was sent and read, by the caller's clock and by that of libsrt.
  struct PacketTiming {
    SocketAddress source;
    uint32_t timestamp_us = 0;
    int64_t read_time_us = 0;
  };

  struct CallerEntry {
    PacketTiming handshake;
    SrtTimestampCorrector corrector;
    std::shared_ptr<SrtCaller> caller = std::make_shared<SrtCaller>();
  };

  static thread_local PacketTiming last_packet;

  std::mutex mutex_;
  absl::flat_hash_set<int> descriptors_;
  absl::flat_hash_map<SRTSOCKET, CallerEntry> callers_;
};

}  // namespace zephyr
