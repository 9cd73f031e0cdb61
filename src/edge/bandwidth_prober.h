#pragma once

#include "edge/downlink_budget.h"

namespace zephyr {

/// Schedules the padding for a viewer that gets less than the best video. Its media no longer
/// fills the path, so only padding can show that the capacity has risen.
class BandwidthProber {
 public:
  /// Returns the number of bytes to write now, usually 0. `rate` is that of the viewer's stream.
  size_t take_probe_bytes(const DownlinkBudget& budget, const StreamRate& rate,
                          bool gets_keyframes);
  /// For a viewer that waits for its first keyframe, which would otherwise be sent unmeasured and
  /// could delay the audio behind it. Returns one probe, on a transport whose padding yields to
  /// frames.
  size_t take_join_probe_bytes(const DownlinkBudget& budget, const StreamRate& rate);

 private:
  TimePoint last_probe_time_ = TimePoint::min();
  /// Doubles after each probe that did not raise the estimate.
  Duration interval_{};
  double probed_bytes_per_second_ = 0;
};

}  // namespace zephyr
