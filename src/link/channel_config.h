#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/digest.h"
#include "base/time.h"

namespace zephyr {

/// How a channel repairs loss. journal/loss-recovery.md compares the modes.
enum class RecoveryMode : uint8_t {
  /// Retransmission only. It has the least overhead, but loses every packet whose last possible
  /// transmission is lost; use it where all round trips are a small part of the deadline.
  arq,
  /// Like `hybrid`, with copies in place of parity. It needs no Reed-Solomon arithmetic, but
  /// multiplies the traffic that has no time for a retransmission; use it for comparison.
  duplicates,
  /// Parity on all media and no media retransmission. It has the lowest tail latency, but the most
  /// overhead; use it where latency matters more than capacity.
  fec,
  /// Retransmission while the deadline allows another, and parity on the last transmission.
  hybrid,
};

/// How often a channel without data sends a report. The lower mode of its two ends applies.
enum class ProbeMode : uint8_t {
  active,
  /// The node forwards no traffic.
  dormant,
  /// Another channel monitors the neighbor.
  standby,
};

struct ChannelConfig {
  RecoveryMode recovery_mode = RecoveryMode::hybrid;
  /// The probability of missing the deadline on this hop that parity is sized for, per datagram.
  double deadline_residual_loss = 1e-6;
  /// The target time of media precedes its deadline by this much, which leaves time for a viewer's
  /// last mile. 0 saves the parity that meets it; see journal/target-time.md.
  Duration target_lead = 225ms;
  /// The probability of missing the target time on this hop that parity is sized for, per datagram.
  double target_residual_loss = 2e-5;
  /// The repair of a low-delay feed takes at most this time on each hop.
  Duration low_delay_repair_time = 20ms;
  /// Time beyond one round trip that a retransmission takes at least: feedback delay and
  /// scheduling.
  Duration retransmission_margin = 20ms;

  /// Received data is acknowledged within this time.
  Duration feedback_interval = 5ms;
  /// The same on a thin channel whose packets have slack; see journal/thin-channels.md.
  Duration delayed_feedback_interval = 25ms;
  /// An idle channel sends a report, which also serves as a probe, at this interval.
  Duration idle_report_interval = 50ms;
  /// The same in the other `ProbeMode`s; see journal/idle-control-cost.md.
  Duration dormant_report_interval = 400ms;
  Duration standby_report_interval = 8s;
  /// Time without acknowledgement progress before the state becomes `suspect`, and `down`. Both
  /// grow with the neighbor's scheduling jitter.
  Duration suspect_timeout = 60ms;
  Duration down_timeout = 200ms;

  /// The clock offset changes no faster than two oscillators drift apart.
  double max_clock_drift_ppm = 400;

  /// The binary logarithm of the datagrams that one key seals, the same at both ends. Full ones
  /// make 2^32.5 AES blocks, a quarter of the limit that TLS 1.3 sets for AES-GCM.
  int key_lifetime_bits = 26;
  /// A neighbor may use it as its `ChannelIdentity::link_secret`, while the secret is being
  /// rotated.
  std::optional<Digest> secondary_link_secret;

  /// Limit of the bytes waiting for their first transmission, per traffic class.
  size_t max_queue_bytes = size_t{64} << 20;
};

}  // namespace zephyr
