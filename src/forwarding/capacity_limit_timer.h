#pragma once

#include "link/channel.h"
#include "routing/router.h"

namespace zephyr {

/// Ends a capacity limit of one channel that its link's advertisement does not confirm.
class CapacityLimitTimer {
 public:
  void expire_unconfirmed_limit(Channel& channel, const Router& router, TimePoint now);

 private:
  /// Since when the channel has had such a limit.
  TimePoint start_time_ = never;
};

}  // namespace zephyr
