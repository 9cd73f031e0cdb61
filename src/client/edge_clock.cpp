#include "client/edge_clock.h"

#include <algorithm>

namespace zephyr {
namespace {

/// 500 ppm, the largest frequency correction that the Linux kernel applies to a clock.
constexpr int64_t drift_divisor = 2000;

}  // namespace

void EdgeClock::add_sample(const Sample& sample) {
  const Duration sample_max = sample.edge_time - sample.ping_send_time;
  const Duration sample_min = sample.edge_time - sample.pong_receive_time;
  const Duration drift =
      (sample.pong_receive_time - sample_time_.value_or(sample.pong_receive_time)) / drift_divisor;
  min_offset_ = std::max(min_offset_ - drift, sample_min);
  max_offset_ = std::min(max_offset_ + drift, sample_max);
  // Contradictory bounds mean that a clock stepped; only the new sample is valid then.
  if (!sample_time_ || min_offset_ > max_offset_) {
    min_offset_ = sample_min;
    max_offset_ = sample_max;
  }
  sample_time_ = sample.pong_receive_time;
}

}  // namespace zephyr
