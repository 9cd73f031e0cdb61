#pragma once

#include "testbed/checker/findings.h"
#include "testbed/checker/viewer_exceptions.h"

namespace zephyr {

struct FrameArrival {
  Duration time{};
  /// Of the frame's session.
  Duration connect_time{};
};

/// When one viewer received frames; each list is in order of arrival.
struct ViewerArrivals {
  /// The viewer expects frames from this time at the latest.
  Duration latest_start{};
  std::vector<FrameArrival> frames;
  std::vector<Duration> decodable_times;
  /// Like `decodable_times`, but a requested keyframe ends the effect of a loss.
  std::vector<Duration> picture_times;
  /// After a picture, the viewer lacked those of the next `max_picture_interval`.
  bool has_freeze = false;
};

/// Measures one viewer's join, stalls, freezes and publisher reconnects, and checks their bounds.
void check_waits(const StreamEvidence& stream, const ViewerHistory& viewer,
                 const ViewerExceptions& exceptions, const ViewerArrivals& arrivals,
                 Findings& findings);

}  // namespace zephyr
