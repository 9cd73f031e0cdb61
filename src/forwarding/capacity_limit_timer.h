#pragma once

#include "link/channel.h"
#include "routing/route_snapshot.h"

namespace zephyr {

/// Ends a capacity limit of one channel that its link's advertisement does not confirm.
class CapacityLimitTimer {
 public:
  void expire_unconfirmed_limit(Channel& channel, const RouteSnapshot& routes, TimePoint now);

 private:
  /// Since when the channel has had such a limit.
  TimePoint start_time_ = never;
};

}  // namespace zephyr
