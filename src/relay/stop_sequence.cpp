#include "relay/stop_sequence.h"

#include <algorithm>
#include <utility>

namespace zephyr {
namespace {

/// A stopping node outlasts its last publisher by this time, which exceeds every lease.
constexpr Duration publisher_handover_time = 1s;
/// Within this time the linked sites stop sending streams to a draining node.
constexpr Duration stream_handover_time = 500ms;
/// Covers the wait of held frames for their leases, and then a copy to another continent.
constexpr Duration closing_timeout = 5s;
/// Covers four attempts of a webhook.
constexpr Duration reporting_timeout = 2s;
/// Replaces both after a repeated request. It covers the local write of the open segments.
constexpr Duration repeated_request_timeout = 1s;

}  // namespace

void StopSequence::request_stop(Duration drain_timeout, bool has_site_peers, TimePoint now) {
  if (phase_ == StopPhase::running) {
    phase_ = StopPhase::draining;
    phase_deadline_ = now + drain_timeout;
    if (has_site_peers) {
      handover_end_ = std::max(handover_end_, now + stream_handover_time);
    }
  } else {
    is_request_repeated_ = true;
    phase_deadline_ = std::min(phase_deadline_, now + repeated_request_timeout);
  }
}

void StopSequence::advance_time(const Activity& activity, TimePoint now) {
  // Until a registrar has this edge's release or has outlived its lease, it does not vote for the
  // successor, whose quorum may meanwhile depend on this node's registrar.
  if (activity.has_publishers) {
    handover_end_ = now + publisher_handover_time;
  }
  if (phase_ != StopPhase::stopped &&
      (now >= phase_deadline_ || is_phase_complete(activity, now))) {
    phase_ = static_cast<StopPhase>(std::to_underlying(phase_) + 1);
    const Duration timeout = phase_ == StopPhase::closing ? closing_timeout : reporting_timeout;
    phase_deadline_ = now + (is_request_repeated_ ? repeated_request_timeout : timeout);
  }
}

bool StopSequence::is_phase_complete(const Activity& activity, TimePoint now) const {
  const bool is_handed_over = now >= handover_end_;
  switch (phase_) {
    case StopPhase::draining:
      return is_request_repeated_ ||
             (is_handed_over && !activity.has_viewers && !activity.has_pending_resets);
    case StopPhase::closing:
      return (is_request_repeated_ || is_handed_over) && !activity.has_publishers &&
             !activity.has_pending_segments &&
             (is_request_repeated_ || !activity.has_pending_resets);
    case StopPhase::reporting:
      return !activity.has_pending_webhooks;
    case StopPhase::running:
    case StopPhase::stopped:
      break;
  }
  return false;
}

}  // namespace zephyr
