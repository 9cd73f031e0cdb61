#pragma once

#include <optional>

#include "base/ewma.h"
#include "link/delivery_meter.h"

namespace zephyr {

/// Tests a link's capacity estimate with short bursts of padding. A burst fits into the queue of a
/// link that has only the estimated capacity, so the test causes no loss there.
class PacketTrain {
 public:
  /// `phase`, in [0, 1), separates the trains of the channels that share a link.
  PacketTrain(double phase, TimePoint now);

  /// `padding_bps` is this channel's mean rate of trains on a link with the estimate `link_bps`; 0
  /// sends none. A train takes `get_duration` at `train_bps`.
  void update_rates(double padding_bps, double link_bps, double train_bps, TimePoint now);
  /// Call it with the samples of a link that has no queue, in which `queue_delay` is its jitter.
  void record_jitter(Duration queue_delay);

  /// A train's transmission time at the estimated capacity. Jitter would hide a shorter one.
  [[nodiscard]] Duration get_duration() const;

  /// The wire bytes of the train that is due, or 0.
  [[nodiscard]] size_t get_due_bytes() const;
  /// `end_sequence` follows the train's last datagram.
  void record_train(size_t wire_bytes, uint64_t end_sequence, TimePoint now);

  /// `sample` describes the datagram before `end_sequence`, which waited `queue_delay` on the link.
  /// Returns true if it shows that the last train arrived much faster than the estimate allows.
  bool add_sample(const DeliverySample& sample, uint64_t end_sequence, Duration queue_delay);

 private:
  struct SentTrain {
    size_t wire_bytes = 0;
    uint64_t end_sequence = 0;
    TimePoint send_time;
  };

  Ewma jitter_s_;
  double link_bps_ = 0;
  double train_bps_ = 0;
  /// The part of the interval between two trains that has elapsed.
  double phase_;
  bool is_enabled_ = false;
  TimePoint update_time_;
  std::optional<SentTrain> unacknowledged_train_;
  /// The cumulative loss before that train.
  int64_t previous_lost_bytes_ = 0;
};

}  // namespace zephyr
