#include "forwarding/channel_bypass.h"

#include <algorithm>

namespace zephyr {
namespace {

/// A bypass starts above the first delay and ends at the second.
constexpr Duration long_queue_delay = 80ms;
constexpr Duration short_queue_delay = 30ms;

}  // namespace

void LossBypass::update_loss(double loss_ratio, const ForwardingConfig& config, TimePoint now) {
  if (end_time_ && now >= *end_time_) {
    end_time_.reset();
  }
  // The loss must halve before it can start another bypass: a link that routing keeps using in
  // spite of its loss is the best one that there is.
  const bool is_lossy = loss_ratio > config.loss_bypass_ratio / (is_lossy_ ? 2 : 1);
  if (is_lossy && !is_lossy_) {
    end_time_ = now + config.loss_bypass_duration;
  }
  is_lossy_ = is_lossy;
}

bool QueueBypass::is_long_queue(const QueueSample& sample) {
  return sample.delay > long_queue_delay;
}

void QueueBypass::update_queue(const QueueSample& sample,
                               std::span<const QueueSample> sibling_samples) {
  // A sibling's earlier sample may precede a delay step of the whole link.
  const auto has_short_queue = [&](const QueueSample& sibling) {
    return sibling.delay <= short_queue_delay &&
           (has_neighbor_queue_ || (sibling.send_time >= sample.send_time &&
                                    sibling.delayed_send_time >= sample.delayed_send_time));
  };
  has_neighbor_queue_ =
      sample.delay > (has_neighbor_queue_ ? short_queue_delay : long_queue_delay) &&
      std::ranges::any_of(sibling_samples, has_short_queue);
}

}  // namespace zephyr
