#pragma once

#include "base/time.h"

namespace zephyr {

/// A watch is repeated at half to all of this interval, depending on the stream.
inline constexpr Duration watch_refresh_interval = 6s;
/// Survives two lost refreshes.
inline constexpr Duration watch_lifetime = 20s;
/// The delay of a report that no viewer waits for: fewer sites, or another audience.
inline constexpr Duration lazy_report_delay = 1s;
/// Refreshes and lazy reports are due at multiples of this interval, so that they share batches.
inline constexpr Duration lazy_report_granularity = 200ms;

/// A sole registrar that has lost a session's entry waits this long for the edge to claim it again.
inline constexpr Duration lost_session_timeout = 10s;

/// How long a watch outlives its last viewer: the first while a viewer changes its connection, the
/// second at a node where another join is likely within the time that its fetch would cost.
inline constexpr Duration min_viewer_linger = 200ms;
inline constexpr Duration max_viewer_linger = 2s;
/// A join is likely if the node's count of joins, which decays with this time constant, is at least
/// the second value.
inline constexpr Duration join_count_time_constant = 4s;
inline constexpr double min_lingering_join_count = 3;
/// A former parent keeps the watch this long, so that a change of parent interrupts nothing.
inline constexpr Duration parent_linger = 2s;
/// Ingest keeps an absent destination this long, unless a watch says that its viewers have left,
/// because a new root's set starts out partial.
inline constexpr Duration destination_linger = 5s;

/// Longer than a report takes to reach ingest. The grafting site stays a destination meanwhile.
inline constexpr Duration graft_lifetime = 4s;

/// Longer than it takes to notice that the parent which got a keyframe request has failed.
inline constexpr Duration keyframe_retry_window = 1500ms;
inline constexpr Duration expedite_window = keyframe_retry_window;

/// An urgent keyframe request or a returning site may exceed an entry's report budget once in this
/// interval, which is the 2 s of the bound on a home site's reports and a margin for jitter.
inline constexpr Duration urgent_report_interval = 2100ms;

/// A site that returns this soon after a report has removed it may have started its viewer on the
/// last frames of its previous watch. That viewer is stalled while the return waits for the budget.
inline constexpr Duration return_window = 1500ms;
/// So a return is urgent at an entry whose reports are further apart than this.
inline constexpr Duration max_return_delay = 250ms;

/// The longest sustained interval between reports to a site that is neither the stream's root site
/// nor its ingest site. The delays of all levels add up in a join.
inline constexpr Duration max_transit_report_interval = 125ms;

/// Publishers honor one request per 500 ms; the excess absorbs jitter on the client connection.
inline constexpr Duration publisher_keyframe_interval = 510ms;
/// A request that waits for link capacity is tried again at this interval.
inline constexpr Duration keyframe_admission_interval = 50ms;

}  // namespace zephyr
