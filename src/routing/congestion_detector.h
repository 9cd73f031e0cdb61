#pragma once

#include <map>

#include "routing/advertisement.h"
#include "wire/route.h"

namespace zephyr {

/// Detects network-wide congestion: recent changes of the advertised delay on many links at once.
/// Failures change no delay, so no series of them counts as congestion.
class CongestionDetector {
 public:
  /// `next` replaces `previous`, of the same site, in the database.
  void record_advertisement(const Advertisement& previous, const Advertisement& next,
                            TimePoint now);

  [[nodiscard]] bool is_congested(TimePoint now) const { return now < congestion_end_; }

 private:
  /// The last significant change of the delay of each link that has been measured.
  std::map<DirectedLink, TimePoint> change_times_;
  TimePoint congestion_end_ = TimePoint::min();
};

}  // namespace zephyr
