#pragma once

#include <memory>
#include <vector>

#include "net/socket_address.h"
#include "testbed/scenario.h"

namespace zephyr {

struct EmulatorStatistics {
  /// Indexed by `DirectionIndex`.
  std::vector<LinkCounters> directions;
  /// Packets sent more than `LinkEmulator::max_send_lag` after their modeled arrival time.
  uint64_t lagging_packet_count = 0;
  double max_lag_ms = 0;
  /// Packets that the emulator's own sockets or buffers lost; the link model did not drop them.
  uint64_t overflow_drop_count = 0;
};

class EmulatorWorker;

/// Forwards real UDP datagrams, each direction of each link through its own `LinkModel`. A packet
/// enters the model at its kernel receive time and leaves within one tick of its arrival time.
class LinkEmulator {
 public:
  static constexpr Duration default_tick_interval = 500us;
  static constexpr Duration max_send_lag = 20ms;

  LinkEmulator(const std::vector<LinkConditions>& directions, uint64_t seed, size_t thread_count,
               Duration tick_interval = default_tick_interval);
  ~LinkEmulator();

  /// Forwards datagrams from the returned loopback address to `target`. Call before
  /// `start_forwarding`.
  SocketAddress add_route(DirectionIndex direction, const SocketAddress& target);

  /// Forwards datagrams from `listen_address` to `target` through direction 0, and the replies to
  /// the latest sender through direction 1. Needs `thread_count` 1. Returns the bound address.
  SocketAddress add_flow(const SocketAddress& listen_address, const SocketAddress& target);

  void start_forwarding();

  /// These are thread-safe.
  void set_direction(DirectionIndex direction, const LinkConditions& conditions, bool is_failed);
  /// See `LinkModel::set_site_rate`.
  void set_site_rate(DirectionIndex direction, double rate_mbps);
  [[nodiscard]] EmulatorStatistics get_statistics() const;

 private:
  std::vector<LinkModel> models_;
  /// Parallel to `models_`: the worker whose mutex guards the model.
  std::vector<EmulatorWorker*> owners_;
  std::vector<std::unique_ptr<EmulatorWorker>> workers_;
};

}  // namespace zephyr
