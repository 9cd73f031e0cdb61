#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/time.h"

namespace zephyr {

class Client;

/// Addresses of the form `[tls://]host:port`, best first; shared because it rarely differs among
/// viewers.
using EdgeList = std::shared_ptr<const std::vector<std::string>>;

/// Tells a dead edge from a stalled access link, such as a phone's radio. Both silence a
/// connection, but only a working access link completes a round trip on another connection.
class AccessMonitor {
 public:
  explicit AccessMonitor(Client& client) : client_(client) {}

  /// `edges` contains `address`; its other entries are probed while `address` is silent.
  void set_alternate_edges(const std::string& address, EdgeList edges);

  /// Probes the best alternate of `silent_address` and, with `probes_all_ranks`, the edges that
  /// `EdgeSelector` would probe after it. Without an alternate, it opens another connection to that
  /// address.
  void probe_alternate_edges(const std::string& silent_address, bool probes_all_ranks,
                             TimePoint now);

  /// The lists of all attempts, by the address of the attempt.
  [[nodiscard]] const std::map<std::string, EdgeList>& get_edge_lists() const {
    return alternates_;
  }

  /// A handshake or a ping that started at `start_time` has completed, on any connection.
  void record_round_trip(TimePoint start_time) {
    latest_start_time_ = std::max(latest_start_time_, start_time);
  }
  [[nodiscard]] bool has_round_trip_since(TimePoint time) const {
    return latest_start_time_ >= time;
  }

  /// An edge has measured the downlink's capacity. The next session starts with that, since the
  /// initial guess would overrun a slow link during a handover.
  void record_downlink(uint64_t bytes_per_second, TimePoint now) {
    downlink_bytes_per_second_ = bytes_per_second;
    downlink_expiry_time_ = now + downlink_lifetime;
  }
  /// 0 if it is unknown.
  [[nodiscard]] uint64_t get_downlink_bytes_per_second(TimePoint now) const {
    return now < downlink_expiry_time_ ? downlink_bytes_per_second_ : 0;
  }

 private:
  /// Exceeds the interval of clock pings.
  static constexpr Duration downlink_lifetime = 6s;

  Client& client_;
  std::map<std::string, EdgeList> alternates_;
  TimePoint latest_start_time_ = TimePoint::min();
  uint64_t downlink_bytes_per_second_ = 0;
  TimePoint downlink_expiry_time_ = TimePoint::min();
};

/// Returns the ascending indexes of the edges of ranks 1, 2, 4, 8 and so on, and of the last, which
/// pass a run of dead edges of any length with few connections. The ranks omit
/// `excluded_addresses`, and the edges in their hold-down unless all are.
std::vector<size_t> select_probe_targets(const Client& client, const EdgeList& edges,
                                         std::initializer_list<std::string_view> excluded_addresses,
                                         TimePoint now);

}  // namespace zephyr
