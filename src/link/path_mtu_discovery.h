#pragma once

#include <cstddef>

#include "base/time.h"
#include "link/symbol_format.h"

namespace zephyr {

/// Chooses between `max_datagram_bytes` and `base_datagram_bytes` for one direction of a channel,
/// from acknowledgements alone, as in RFC 8899. A black hole event is the loss of a datagram above
/// the base size followed by the arrival of a smaller one. See journal/path-mtu.md.
class PathMtuDiscovery {
 public:
  /// Call it in sequence order for each datagram whose outcome is known. `size` is the UDP payload.
  void record_datagram(size_t size, bool is_received, TimePoint send_time) {
    if (is_received && size == max_datagram_bytes) {
      confirm_size();
    } else if (!is_reduced_ && (!is_received || lost_size_ > 0)) {
      update_events(size, is_received, send_time);
    }
  }

  /// A router can drop a whole GSO batch, so a black hole can first look like a link failure.
  void record_suspicion() { event_count_ = std::max(event_count_, 1); }

  /// When to send a report, followed by a probe of `max_datagram_bytes`; `never` if none is needed.
  [[nodiscard]] TimePoint get_probe_time() const { return probe_time_; }
  void record_probe(TimePoint now);

  [[nodiscard]] size_t get_datagram_bytes() const {
    return is_reduced_ ? base_datagram_bytes : max_datagram_bytes;
  }

 private:
  void confirm_size() {
    is_reduced_ = false;
    has_new_loss_ = false;
    event_count_ = 0;
    lost_size_ = 0;
    probe_time_ = never;
  }
  void update_events(size_t size, bool is_received, TimePoint send_time);

  bool is_reduced_ = false;
  /// Black hole events since the last arrival of a datagram of `lost_size_` or more. An untested
  /// path starts with one event and one probe.
  int event_count_ = 1;
  int remaining_probe_count_ = 1;
  TimePoint probe_time_ = TimePoint::min();
  /// The largest size lost in those events; 0 without a loss above the base size.
  size_t lost_size_ = 0;
  /// Such a loss has not been followed by an arrival yet.
  bool has_new_loss_ = false;
  /// The time between probes while `is_reduced_`.
  Duration raise_interval_{};
};

}  // namespace zephyr
