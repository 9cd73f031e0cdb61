#include "link/delivery_meter.h"

#include <algorithm>
#include <utility>

namespace zephyr {
namespace {

constexpr Duration rate_window = 50ms;
constexpr Duration queue_baseline_period = 5s;
constexpr Duration standing_queue_delay = 15ms;
constexpr Duration min_standing_queue_duration = 40ms;
/// A growing queue lowers the delivery rate only with the first loss ratio or from the second
/// depth: a host on the path that is short of CPU for a moment builds a shallower one.
constexpr double min_overflow_loss_ratio = 0.1;
constexpr Duration deep_queue_delay = 150ms;
/// Loss counts as overflow if the datagrams with at most this queue should have had the given
/// number of losses at the rate of the others, and have had under the given share of that.
constexpr Duration overflow_queue_delay = 10ms;
constexpr double min_expected_loss_count = 8;
constexpr double max_unqueued_loss_share = 0.25;
constexpr Duration loss_time_constant = 2s;
/// A link that is full throughout has no datagrams to compare with. It overflows if it delivers
/// under this share behind a queue that lasts this long.
constexpr double max_overflow_delivery_ratio = 0.75;
constexpr Duration min_overflow_queue_duration = 200ms;
/// The verdict lasts while the loss model remembers the overflows, unless this many losses without
/// a queue show random loss.
constexpr Duration overflow_hold_time = 30s;
constexpr double min_random_loss_count = 2;

}  // namespace

void DeliveryMeter::add_sample(const DeliverySample& sample, Duration scheduling_margin,
                               TimePoint now) {
  const Duration delay = sample.arrival_time - sample.send_time;
  if (!base_delay_) {
    base_delay_.emplace(queue_baseline_period, delay, now);
  }
  base_delay_->add_sample(delay, now);
  const Duration previous_queue_delay =
      std::exchange(queue_delay_, delay - base_delay_->get_minimum());
  // Only the next datagram that arrives reveals the loss of the end of a burst.
  record_loss_event(sample, std::max(previous_queue_delay, queue_delay_));
  update_overflow(sample.send_time);
  if (queue_delay_ - scheduling_margin <= standing_queue_delay) {
    queue_free_send_time_ = sample.send_time;
  }
  has_standing_queue_ = sample.send_time - queue_free_send_time_ > min_standing_queue_duration;

  samples_.push_back(sample);
  while (samples_.size() > 2 && samples_[1].send_time <= sample.send_time - rate_window) {
    samples_.pop_front();
  }
  const DeliverySample& first = samples_.front();
  const Duration send_duration = sample.send_time - first.send_time;
  if (send_duration < rate_window) {
    return;
  }
  const auto sent_bits = 8 * static_cast<double>(sample.sent_bytes - first.sent_bytes);
  const auto delivered_bits =
      8 * static_cast<double>(sample.delivered_bytes - first.delivered_bytes);
  const bool is_queued = queue_free_send_time_ < first.send_time;
  const bool is_saturated =
      is_queued && (delivered_bits < (1 - min_overflow_loss_ratio) * sent_bits ||
                    queue_delay_ - scheduling_margin > deep_queue_delay);
  const Duration delivery_duration =
      is_saturated ? std::max(sample.arrival_time - first.arrival_time, rate_window / 2)
                   : send_duration;
  rates_ = {sent_bits / to_seconds(send_duration), delivered_bits / to_seconds(delivery_duration),
            is_queued, is_queued ? queue_delay_ - scheduling_margin : Duration{}};
}

void DeliveryMeter::record_loss_event(const DeliverySample& sample, Duration queue_delay) {
  if (samples_.empty()) {
    return;
  }
  const DeliverySample& previous = samples_.back();
  const double factor =
      1 / (1 + to_seconds(sample.send_time - previous.send_time) / to_seconds(loss_time_constant));
  for (LossEvents* const losses : {&queued_losses_, &unqueued_losses_}) {
    *losses = {factor * losses->sent_bytes, factor * losses->event_count};
  }
  LossEvents& losses = queue_delay > overflow_queue_delay ? queued_losses_ : unqueued_losses_;
  if (queue_delay <= overflow_queue_delay) {
    unqueued_send_time_ = sample.send_time;
  }
  const uint64_t sent_bytes = sample.sent_bytes - previous.sent_bytes;
  losses.sent_bytes += static_cast<double>(sent_bytes);
  losses.event_count += sample.delivered_bytes - previous.delivered_bytes < sent_bytes ? 1 : 0;
}

void DeliveryMeter::update_overflow(TimePoint send_time) {
  const double expected_count =
      queued_losses_.event_count * unqueued_losses_.sent_bytes /
      std::max(queued_losses_.sent_bytes, unqueued_losses_.sent_bytes + 1);
  if (unqueued_send_time_ < send_time - min_overflow_queue_duration &&
      rates_.delivered_bps < max_overflow_delivery_ratio * rates_.sent_bps) {
    overflow_time_ = send_time;
    unqueued_losses_.event_count = 0;
  } else if (expected_count >= min_expected_loss_count &&
             unqueued_losses_.event_count < max_unqueued_loss_share * expected_count) {
    overflow_time_ = send_time;
  } else if (unqueued_losses_.event_count >= min_random_loss_count ||
             overflow_time_ < send_time - overflow_hold_time) {
    overflow_time_.reset();
  }
}

}  // namespace zephyr
