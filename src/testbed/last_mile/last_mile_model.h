#pragma once

#include <array>
#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "testbed/emulator/link_model.h"

/// The access link of one client. It is in the library `zephyr_link_model`, for transport tests.
namespace zephyr {

/// The fields are the `[[profiles]]` keys of a scenario file. Apart from `round_trip_ms` and the
/// rates, each applies to each direction.
struct LastMileConditions {
  double round_trip_ms = 0;
  /// Uniform extra delay in `[0, jitter_ms]` for each packet; order is preserved.
  double jitter_ms = 0;
  /// These four are as in `LinkConditions`.
  double reorder_percent = 0;
  double loss_percent = 0;
  double loss_burst_packets = 1;
  double loss_burst_ms = 0;
  double downlink_mbps = 1000;
  double uplink_mbps = 1000;
  /// The queue holds as many bytes as the current rate sends in this time.
  double queue_ms = 250;
  bool blocks_udp = false;
};

struct LastMileChange {
  Duration time{};
  LastMileConditions conditions;
};

struct LastMileProfile {
  std::string name;
  /// In effect until the first of `changes`.
  LastMileConditions conditions;
  /// Sorted by time.
  std::vector<LastMileChange> changes;
  /// Both queues stop for `stall_duration` once in each `stall_interval` but the first, at a random
  /// offset.
  Duration stall_duration{};
  Duration stall_interval = 5s;
  /// Sorted. At each, the client gets another public address without being told.
  std::vector<Duration> address_change_times;
};

/// `wifi`, `4g` and `weak-4g`.
const std::vector<LastMileProfile>& get_builtin_profiles();
/// Throws unless `name` is one of `get_builtin_profiles`.
const LastMileProfile& get_builtin_profile(std::string_view name);

enum class LastMileDirection : uint8_t { downlink, uplink };

/// Decides whether and when each packet arrives: a tail-drop queue that drains at the rate of the
/// moment, then random loss, then delay and jitter. It stores no packets, and is deterministic for
/// a seed.
class LastMileModel {
 public:
  /// The times of `profile` count from `start_time`.
  LastMileModel(LastMileProfile profile, uint64_t seed, TimePoint start_time = {});

  /// Returns the arrival time of a packet of `ip_bytes`, headers included, or nothing if it is
  /// dropped. The caller delivers packets with equal arrival times in call order.
  std::optional<TimePoint> transmit_packet(LastMileDirection direction, size_t ip_bytes,
                                           TimePoint now, bool is_udp = true);

  /// The number of address changes up to `now`.
  [[nodiscard]] size_t get_address_index(TimePoint now) const;
  /// Blocked UDP packets count as failure drops.
  [[nodiscard]] const LinkCounters& get_counters(LastMileDirection direction) const {
    return paths_[std::to_underlying(direction)].counters;
  }

 private:
  struct QueuedPacket {
    double departure_us = 0;
    size_t ip_bytes = 0;
  };

  struct Path {
    double LastMileConditions::* rate_mbps;
    /// Applies loss, delay and jitter, with the conditions after `applied_change_count` changes.
    LinkModel link;
    std::optional<size_t> applied_change_count;
    std::deque<QueuedPacket> queue;
    size_t queued_bytes = 0;
    LinkCounters counters;
  };

  // Times in microseconds count from `start_time_`.
  [[nodiscard]] size_t count_changes(double time_us) const;
  [[nodiscard]] const LastMileConditions& get_conditions(size_t change_count) const;
  /// Returns `time_us`, or the end of the stall that contains it.
  [[nodiscard]] double skip_stall(double time_us) const;

  LastMileProfile profile_;
  uint64_t seed_;
  TimePoint start_time_;
  std::array<Path, 2> paths_;
};

}  // namespace zephyr
