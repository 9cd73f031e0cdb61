#include "link/path_mtu_discovery.h"

namespace zephyr {
namespace {

/// From this many consecutive events, probes supply the rest without waiting for traffic.
constexpr int probing_event_count = 2;
/// Independent loss of 10% causes this many consecutive events once in 10^7 large datagrams.
constexpr int reducing_event_count = 7;
constexpr Duration probe_spacing = 5ms;
/// The first interval is short, so that a reduction caused by heavy loss ends soon.
constexpr Duration min_raise_interval = 250ms;
constexpr Duration max_raise_interval = 30s;

}  // namespace

void PathMtuDiscovery::update_events(size_t size, bool is_received, TimePoint send_time) {
  if (!is_received) {
    if (size > base_datagram_bytes) {
      lost_size_ = std::max(lost_size_, size);
      has_new_loss_ = true;
    }
  } else if (size >= lost_size_) {
    confirm_size();
  } else if (std::exchange(has_new_loss_, false) && ++event_count_ >= probing_event_count) {
    is_reduced_ = event_count_ >= reducing_event_count;
    // Only a later report shows the loss of a probe, so the last probe adds no event.
    remaining_probe_count_ = reducing_event_count - event_count_ + 1;
    raise_interval_ = min_raise_interval;
    probe_time_ = is_reduced_ ? send_time + raise_interval_ : std::min(probe_time_, send_time);
  }
}

void PathMtuDiscovery::record_probe(TimePoint now) {
  if (is_reduced_) {
    raise_interval_ = std::min(2 * raise_interval_, max_raise_interval);
    probe_time_ = now + raise_interval_;
  } else {
    probe_time_ = --remaining_probe_count_ > 0 ? now + probe_spacing : never;
  }
}

}  // namespace zephyr
