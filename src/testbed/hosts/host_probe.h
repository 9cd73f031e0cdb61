#pragma once

#include <list>
#include <mutex>
#include <thread>

#include "base/clock.h"
#include "net/udp_socket.h"
#include "testbed/cluster_layout.h"
#include "testbed/hosts/host_record.h"
#include "testbed/hosts/stall_detector.h"
#include "testbed/hosts/steal_detector.h"

namespace zephyr {

/// Detects stalls of this machine without its relays, emulator or clients: a thread on each core
/// records heartbeats, one samples the kernel's steal counter, and one exchanges UDP echoes with
/// three other machines. It has a network stall only while all three are silent, so a peer's stall
/// is not attributed to it.
class HostProbe {
 public:
  /// An echo is timely if its round trip exceeds the peer's minimum by at most this much.
  static constexpr Duration max_echo_queue_delay = 100ms;

  /// Starts the threads. `start_time` is run time 0.
  HostProbe(const std::vector<HostSpec>& hosts, const HostOptions& options, TimePoint start_time);

  /// Returns the measurements from run time 0 to `end`. The probe still answers echoes afterwards.
  [[nodiscard]] HostRecord get_record(Duration end) const;

 private:
  struct Peer {
    SocketAddress address;
    Duration min_round_trip = Duration::max();
  };

  [[nodiscard]] Duration get_run_time() const { return clock_.get_time() - start_time_; }
  void monitor_core(const std::stop_token& stop, int core, StallDetector& detector);
  void monitor_steal(const std::stop_token& stop);
  void exchange_echoes(const std::stop_token& stop);
  void send_echo(const SocketAddress& destination, bool is_reply, uint8_t peer_index,
                 Duration send_time);
  void handle_echo(const SocketAddress& source, ByteSpan datagram);

  Clock clock_;
  TimePoint start_time_;
  UdpSocket socket_;
  std::vector<Peer> peers_;
  /// Guards `record_` and the detectors.
  mutable std::mutex mutex_;
  HostRecord record_;
  StallDetector network_detector_;
  std::list<StallDetector> core_detectors_;
  StealDetector steal_detector_;
  std::vector<std::jthread> threads_;
};

}  // namespace zephyr
