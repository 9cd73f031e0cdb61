#pragma once

#include <algorithm>
#include <cstddef>
#include <functional>
#include <optional>

#include "base/bytes.h"
#include "base/time.h"

namespace zephyr {

/// Every node of a deployment must use the same `max_lease`, `lease_wait_factor` and
/// `boot_silence`.
struct SessionConfig {
  Duration heartbeat_interval = 100ms;
  /// A lease lasts the round trip to the registrar plus this margin, up to `max_lease`.
  /// A takeover from a dead edge waits for the whole lease; see journal/session-leases.md.
  Duration lease_margin = 300ms;
  Duration max_lease = 900ms;
  /// A registrar waits this multiple of a lease, which tolerates clock rates 5% apart.
  double lease_wait_factor = 1.05;
  /// Must exceed `max_lease * lease_wait_factor`, so that every vote of an earlier boot expires.
  Duration boot_silence = 2s;

  /// A request is resent once the registrar has answered a heartbeat this much newer.
  Duration retransmission_delay = 150ms;
  /// A ticket request, a claim or a session is closed after this long without a quorum.
  Duration quorum_timeout = 5s;
  /// The longest wait of an acceptance for `Sessions::finish_start_copy`.
  Duration start_copy_timeout = 1s;
  /// An accepted session waits this long instead while a quorum is reachable, as when its cell has
  /// restarted: no other edge would do better, and new claims would add to the cell's backlog.
  Duration reclaim_timeout = 20s;
  /// A registrar discards an edge's votes this long after its lease expired.
  Duration edge_timeout = 5s;
  /// An edge stops resending a release after this time; longer than `edge_timeout`.
  Duration release_timeout = 15s;
  /// A quorum of registrars ends a session that has had no holder for this long.
  Duration orphan_timeout = 10s;

  /// Ticket requests, claims and releases at an edge; further ones are closed as `unavailable`.
  size_t max_request_count = 500'000;
  /// Unanswered requests per edge and registrar; further ones wait at the edge.
  size_t max_in_flight_count = 2048;
  /// Requests, answers, revocations or orphans per message; further ones use the next message.
  size_t max_batch_size = 512;
  /// Entries per reply during recovery.
  size_t max_page_bytes = size_t{128} << 10;
  /// Names per registrar; it refuses further names. From 90% of it, unused names are deleted.
  size_t max_stream_count = 20'000'000;
  /// A name without a session is unused this long after its last request; above `release_timeout`.
  Duration unused_name_timeout = 30s;

  /// Dates broadcasts and ends bans. By default it equals the monotonic time `now`.
  std::function<WallTime(TimePoint now)> get_wall_time = [](TimePoint now) {
    return WallTime(now.time_since_epoch());
  };

  /// Reads the monotonic clock. The `now` of a message may precede its arrival by a pause of the
  /// thread, and a lease that a registrar timed from it would end too early.
  std::function<TimePoint(TimePoint now)> get_receive_time = [](TimePoint now) { return now; };

  /// Tickets of this cluster secret are valid too, while the secret is being rotated.
  std::optional<Bytes> secondary_secret;

  /// The data directory is a copy, so it may be stale, and counts as a lost disk.
  bool is_disk_restored = false;
  /// If not 0, the operator has declared a lost or restored quorum: each local registrar that finds
  /// no recovered quorum resets its cell to this incarnation or a higher one.
  uint64_t declared_incarnation = 0;
  /// Called once the local registrars have recovered with a `declared_incarnation`.
  std::function<void()> remove_declaration = [] {};

  /// A lease lapses if the round trip grows by more.
  [[nodiscard]] Duration get_round_trip_tolerance() const {
    return std::max(lease_margin - heartbeat_interval, heartbeat_interval);
  }

  /// The largest error of each clock's rate, in either direction, that leases tolerate.
  [[nodiscard]] double get_max_clock_drift_ppm() const {
    return (lease_wait_factor - 1) / (lease_wait_factor + 1) * 1e6;
  }
};

}  // namespace zephyr
