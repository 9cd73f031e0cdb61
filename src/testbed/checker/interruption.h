#pragma once

#include "testbed/history.h"

namespace zephyr {

/// Between two pictures that it displayed, a viewer changed edges or sessions, or lacked a picture.
struct Interruption {
  enum class Cause : uint8_t {
    /// The viewer subscribed at another edge meanwhile.
    viewer_failover,
    /// Otherwise: the second picture belongs to a newer session.
    new_session,
    loss
  };

  const ViewerHistory* viewer = nullptr;
  /// The arrival times of the two pictures.
  TimeRange wait;
  Cause cause = Cause::loss;
};

}  // namespace zephyr
