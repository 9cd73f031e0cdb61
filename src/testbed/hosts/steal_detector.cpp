#include "testbed/hosts/steal_detector.h"

namespace zephyr {

void StealDetector::add_sample(Duration time, const ProcessorTicks& ticks) {
  samples_.push_back({time, ticks});
  while (samples_.size() > 1 && samples_[1].time <= time - window_length) {
    samples_.pop_front();
  }
  const Sample& oldest = samples_.front();
  if (time - oldest.time < window_length ||
      2 * (ticks.steal - oldest.ticks.steal) <= ticks.total - oldest.ticks.total) {
    return;
  }
  if (stalls_.empty() || stalls_.back().end < oldest.time) {
    stalls_.push_back({oldest.time, time});
  }
  stalls_.back().end = time;
}

}  // namespace zephyr
