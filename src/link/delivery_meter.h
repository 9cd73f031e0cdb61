#pragma once

#include <deque>
#include <optional>

#include "base/windowed_minimum.h"

namespace zephyr {

/// The cumulative state of the outgoing direction at the newest acknowledged datagram.
struct DeliverySample {
  TimePoint send_time;
  /// On the neighbor's clock.
  TimePoint arrival_time;
  uint64_t sent_bytes = 0;
  uint64_t delivered_bytes = 0;
};

/// Measures the queue on a link, and the rates at which the newest acknowledged datagrams were sent
/// and delivered. The site's `CapacityEstimator` sums these over all channels of the link.
class DeliveryMeter {
 public:
  struct Rates {
    double sent_bps = 0;
    double delivered_bps = 0;
    /// All of these datagrams met a queue.
    bool is_queued = false;
    /// How long the last of them waited on the link, if `is_queued`.
    Duration queue_delay{};
  };

  /// Up to `scheduling_margin` of the sample's delay may be due to this process waiting for the
  /// CPU, and not to a queue on the link.
  void add_sample(const DeliverySample& sample, Duration scheduling_margin, TimePoint now);

  [[nodiscard]] const Rates& get_rates() const { return rates_; }
  /// How long the newest acknowledged datagram waited on the link.
  [[nodiscard]] Duration get_queue_delay() const { return queue_delay_; }
  /// The datagrams have met a queue for longer than jitter explains.
  [[nodiscard]] bool has_standing_queue() const { return has_standing_queue_; }
  /// Recent losses coincide with a queue, so they are overflows and not random. Unlike a standing
  /// queue, this also shows bursts that exceed a short buffer.
  [[nodiscard]] bool has_overflow_loss() const { return overflow_time_.has_value(); }

 private:
  /// Sums that decay with time.
  struct LossEvents {
    double sent_bytes = 0;
    double event_count = 0;
  };

  void record_loss_event(const DeliverySample& sample, Duration queue_delay);
  void update_overflow(TimePoint send_time);

  /// From the newest one that is at least a window older than the last.
  std::deque<DeliverySample> samples_;
  /// One-way delays here include the clock offset, which cancels in their difference.
  std::optional<WindowedMinimum> base_delay_;
  Duration queue_delay_{};
  /// Of the newest acknowledged datagram that met no queue.
  TimePoint queue_free_send_time_;
  bool has_standing_queue_ = false;
  Rates rates_;
  LossEvents queued_losses_;
  LossEvents unqueued_losses_;
  /// Of the newest sample in `unqueued_losses_`.
  TimePoint unqueued_send_time_;
  /// Of the newest sample that showed overflow, while that verdict lasts.
  std::optional<TimePoint> overflow_time_;
};

}  // namespace zephyr
