#pragma once

#include <absl/container/flat_hash_map.h>

#include <thread>

#include "base/clock.h"
#include "net/udp_socket.h"
#include "testbed/emulator/link_emulator.h"

namespace zephyr {

/// A direction whose source site spans several machines.
struct SharedDirection {
  DirectionIndex direction = 0;
  /// `host:port` of the one machine that sums the direction's rates.
  std::string aggregator;
};

/// Makes the emulators of a site's machines share the queue of each link that leaves it. Each sends
/// its offered rates to the aggregator, and passes the sums in the reply to its `LinkModel`s.
class LinkRateExchange {
 public:
  static constexpr Duration exchange_interval = 50ms;

  /// `emulator` must outlive this object.
  LinkRateExchange(LinkEmulator& emulator, const SocketAddress& listen_address,
                   const std::vector<SharedDirection>& directions);

 private:
  struct RateSample {
    uint64_t kbps = 0;
    TimePoint time;
  };

  void run_exchange(const std::stop_token& stop);
  void send_rates(Duration interval);
  void handle_message(const SocketAddress& source, ByteSpan datagram);
  /// Stores the rate of `source`, and returns the sum of the current rates of `direction`.
  uint64_t sum_rates(DirectionIndex direction, const SocketAddress& source, uint64_t kbps);

  LinkEmulator& emulator_;
  Clock clock_;
  UdpSocket socket_;
  absl::flat_hash_map<SocketAddress, std::vector<DirectionIndex>> directions_by_aggregator_;
  /// By `DirectionIndex`, at the last `send_rates`.
  std::vector<LinkCounters> counters_;
  /// By `DirectionIndex`, then by sender; at most `max_nodes_per_site` each.
  std::vector<absl::flat_hash_map<SocketAddress, RateSample>> samples_;
  std::jthread thread_;
};

}  // namespace zephyr
