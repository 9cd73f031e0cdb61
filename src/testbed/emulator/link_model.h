#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"
#include "testbed/split_mix.h"

namespace zephyr {

/// One direction of a leased link. The fields are the `[[links]]` keys of a scenario file.
struct LinkConditions {
  double delay_ms = 0;
  /// Uniform extra delay in `[0, jitter_ms]` for each packet; order is preserved.
  double jitter_ms = 0;
  /// Packets that skip the order preservation.
  double reorder_percent = 0;
  double loss_percent = 0;
  /// Mean length of a loss burst (Gilbert-Elliott); 1 means independent loss.
  double loss_burst_packets = 1;
  /// If above 0, the mean duration of a loss burst, in place of `loss_burst_packets`.
  double loss_burst_ms = 0;
  double capacity_mbps = 1000;

  bool operator==(const LinkConditions&) const = default;
};

struct LinkCounters {
  /// Everything offered to the link, dropped packets included.
  uint64_t packet_count = 0;
  uint64_t ip_bytes = 0;
  uint64_t queue_drop_count = 0;
  uint64_t loss_drop_count = 0;
  uint64_t failure_drop_count = 0;

  LinkCounters& operator+=(const LinkCounters& other);
};

/// Decides whether and when each packet on one direction of a link arrives: a tail-drop queue,
/// then random loss, then delay and jitter. It stores no packets, and is deterministic for a seed.
class LinkModel {
 public:
  static constexpr Duration max_queue_delay = 50ms;
  /// A rate from `set_site_rate` counts as 0 after this time.
  static constexpr Duration site_rate_lifetime = 200ms;

  LinkModel(const LinkConditions& conditions, uint64_t seed);

  /// Returns the arrival time of a datagram with `payload_bytes` of UDP payload, or nothing if it
  /// is dropped. The caller delivers packets with equal arrival times in call order.
  std::optional<TimePoint> transmit_packet(size_t payload_bytes, TimePoint now);

  /// These apply to later packets; packets in flight still arrive.
  void set_conditions(const LinkConditions& conditions);
  void set_failed(bool is_failed) { is_failed_ = is_failed; }

  /// For a link that the models of several machines share: `rate_mbps` is offered to all of them
  /// together. Its excess over the capacity fills a fluid queue, which delays this model's packets
  /// and, once it is full, drops their share of the excess.
  void set_site_rate(double rate_mbps, TimePoint now);

  [[nodiscard]] const LinkConditions& get_conditions() const { return conditions_; }
  [[nodiscard]] bool is_failed() const { return is_failed_; }
  [[nodiscard]] const LinkCounters& get_counters() const { return counters_; }

 private:
  /// Uniform in `[0, 1)`.
  double draw_uniform();
  bool draw_loss(double time_us);
  /// Returns the rate that enters the shared queue at `now`.
  double advance_shared_queue(TimePoint now);

  LinkConditions conditions_;
  SplitMix64 random_;
  bool is_failed_ = false;
  bool is_in_burst_ = false;
  /// The time at which `is_in_burst_` was drawn; empty before the first packet.
  std::optional<double> burst_sample_time_us_;
  /// When the queue becomes empty. Fractional, since a packet can take less than 1 us.
  std::optional<double> queue_end_us_;
  TimePoint last_arrival_ = TimePoint::min();
  LinkCounters counters_;

  struct SharedQueue {
    double rate_mbps = 0;
    TimePoint rate_expiry;
    double delay_us = 0;
    TimePoint update_time;
  };
  std::optional<SharedQueue> shared_queue_;
};

}  // namespace zephyr
