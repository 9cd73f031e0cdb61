#pragma once

#include <cstdint>

#include "base/time.h"

namespace zephyr {

enum class StopPhase : uint8_t {
  running,
  /// Clients are asked to move to other edges.
  draining,
  /// The remaining publishers are closed, and their last segments are stored.
  closing,
  /// The last webhooks are sent.
  reporting,
  stopped,
};

/// Decides how far a relay's stop has progressed. Each phase has a timeout.
class StopSequence {
 public:
  struct Activity {
    bool has_publishers = false;
    bool has_viewers = false;
    bool has_pending_segments = false;
    bool has_pending_webhooks = false;
    /// A player in an outage has yet to get its reset, which no kernel repeats after the exit.
    bool has_pending_resets = false;
  };

  /// A repeated request ends the drain and shortens the later phases. `has_site_peers` is true if
  /// the site has other live nodes.
  void request_stop(Duration drain_timeout, bool has_site_peers, TimePoint now);
  /// Advances by at most one phase, so that the next `activity` reflects that phase's actions.
  void advance_time(const Activity& activity, TimePoint now);

  [[nodiscard]] StopPhase get_phase() const { return phase_; }

 private:
  [[nodiscard]] bool is_phase_complete(const Activity& activity, TimePoint now) const;

  StopPhase phase_ = StopPhase::running;
  TimePoint phase_deadline_ = never;
  /// Until this time the other nodes may still depend on this one.
  TimePoint handover_end_ = TimePoint::min();
  bool is_request_repeated_ = false;
};

}  // namespace zephyr
