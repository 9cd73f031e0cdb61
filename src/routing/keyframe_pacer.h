#pragma once

#include "base/token_bucket.h"
#include "routing/network_graph.h"
#include "wire/route.h"

namespace zephyr {

/// A typical keyframe has the bytes of this duration of its stream.
inline constexpr Duration keyframe_media_duration = 250ms;

/// Spreads the keyframes that this node requests from its publishers over the spare capacity of
/// their links. One burst interrupts every stream on a link; their keyframes together would
/// leave no capacity to repair the next burst. See journal/long-bursts.md.
class KeyframePacer {
 public:
  explicit KeyframePacer(const NetworkGraph& graph) : graph_(graph) {}

  /// Charges one keyframe of a stream of `rate_bps` to the links of `tree`. Returns false, and
  /// charges nothing, if earlier keyframes still occupy one of them.
  bool try_admit_keyframe(RouteSpan tree, double rate_bps, TimePoint now);

 private:
  const NetworkGraph& graph_;
  /// By edge index: the time that the spare capacity needs for the admitted keyframes.
  std::vector<TokenBucket> budgets_;
};

}  // namespace zephyr
