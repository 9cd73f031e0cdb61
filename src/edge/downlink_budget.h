#pragma once

#include "edge/downlink_estimate.h"
#include "edge/stream_rate_meter.h"

namespace zephyr {

/// What the subscriptions of one transport demand of its downlink.
struct DownlinkLoad {
  /// Of the subscriptions that have no lower rendition to move to.
  double fixed_bytes_per_second = 0;
  /// Of the others, and their number.
  double reducible_bytes_per_second = 0;
  int reducible_count = 0;

  /// `sign` is 1 to add `other`, and -1 to remove it.
  void add_load(const DownlinkLoad& other, int sign) {
    fixed_bytes_per_second += sign * other.fixed_bytes_per_second;
    reducible_bytes_per_second += sign * other.reducible_bytes_per_second;
    reducible_count += sign * other.reducible_count;
  }
};

/// Decides which frames a downlink can deliver in time, during one write. All subscriptions of a
/// transport share it.
class DownlinkBudget {
 public:
  /// The client library discards an older frame.
  static constexpr Duration max_arrival_age = frame_deadline - 10ms;
  /// A joining viewer needs the rest of the deadline to receive its first frame.
  static constexpr Duration max_start_age = relay_frame_deadline - 25ms;
  /// A shorter path is no radio link.
  static constexpr Duration min_radio_round_trip = 10ms;
  /// Of TCP and QUIC.
  static constexpr double initial_window_bytes = 14'600;

  DownlinkBudget(const DownlinkEstimate& estimate, TimePoint now)
      : estimate_(estimate), now_(now), queued_bytes_(estimate.unacknowledged_bytes) {}

  void add_bytes(size_t byte_count) { queued_bytes_ += byte_count; }
  /// Frames wait for a shorter queue.
  void record_paced_frames() { has_paced_frames_ = true; }
  [[nodiscard]] bool has_paced_frames() const { return has_paced_frames_; }

  /// Returns a copy that takes a lower bound of the rate for the capacity. Without any rate, that
  /// is the initial window per round trip.
  [[nodiscard]] DownlinkBudget assume_capacity() const;

  /// The load of the subscriptions other than the one that is being written.
  void set_competing_load(const DownlinkLoad& load) { competing_load_ = load; }
  [[nodiscard]] const DownlinkLoad& get_competing_load() const { return competing_load_; }

  /// The transport's subscriptions, including those whose load is not known yet.
  void set_subscription_count(size_t count) { subscription_count_ = count; }
  [[nodiscard]] size_t get_subscription_count() const { return subscription_count_; }

  /// True if the estimate states a capacity, and not only a lower bound.
  [[nodiscard]] bool has_capacity() const {
    return !estimate_.is_lower_bound && estimate_.bytes_per_second > 0;
  }
  /// True if a frame that has expired at the edge did so because of the downlink.
  [[nodiscard]] bool is_congested() const;
  /// How long the bytes that have been written still occupy the path.
  [[nodiscard]] Duration compute_queue_delay() const;
  /// From now until the viewer has `byte_count` further bytes.
  [[nodiscard]] Duration predict_delay(size_t byte_count) const {
    const Duration delay =
        estimate_.stall_duration + estimate_.min_round_trip / 2 + estimate_.foreign_queue_delay;
    return has_capacity() ? delay + compute_queue_delay() + compute_transmission_time(byte_count)
                          : delay;
  }
  /// The time that a frame has left on arrival; negative if it would be late.
  [[nodiscard]] Duration compute_slack(TimePoint ingest_time, size_t byte_count) const {
    return ingest_time + max_arrival_age - now_ - predict_delay(byte_count);
  }
  [[nodiscard]] Duration compute_slack(const Frame& frame) const {
    return compute_slack(frame.ingest_time, frame.media.payload.size());
  }

  /// True if `frame` is expected in time, or if the transport would drop it otherwise and it may
  /// be.
  [[nodiscard]] bool admits_frame(const Frame& frame) const {
    return estimate_.drops_late_frames ? may_arrive(frame)
                                       : compute_slack(frame) >= Duration::zero();
  }
  /// True if `keyframe` and the frames that have accumulated behind it arrive in time on a new
  /// connection, whose window doubles once per round trip.
  [[nodiscard]] bool can_start_with(const Frame& keyframe) const;
  /// For a video frame that `admits_frame`, on a downlink that `has_capacity`. If that is below
  /// `rate`, the queue can only grow: video then leaves room for the audio behind it and for the
  /// next keyframe, of `next_rate`, and an `is_disposable` frame takes only an idle path.
  [[nodiscard]] bool admits_video(const Frame& frame, bool is_disposable, const StreamRate& rate,
                                  const StreamRate& next_rate) const;
  /// True if the estimated rate, divided by `headroom`, sustains a stream of `rate` and delivers
  /// its keyframes in time. The stream gets what the competing load leaves, or an equal share with
  /// its reducible streams if that is more.
  [[nodiscard]] bool can_sustain(const StreamRate& rate, double headroom) const;
  /// The bytes per second that a stream of `rate` and the competing load leave; may be negative.
  [[nodiscard]] double compute_spare_rate(const StreamRate& rate) const {
    return estimate_.bytes_per_second - rate.bytes_per_second -
           competing_load_.fixed_bytes_per_second - competing_load_.reducible_bytes_per_second;
  }
  /// False if the downlink is known to need until the next keyframe of `rate`, or longer, for
  /// `byte_count` bytes beside that stream and the competing load.
  [[nodiscard]] bool can_catch_up(size_t byte_count, const StreamRate& rate) const;
  /// True if `frame` arrives in time although losses among the queued bytes precede it.
  [[nodiscard]] bool leaves_repair_time(const Frame& frame) const;
  /// Also true if `frame` is expected in time, and a later frame would have no better chance.
  [[nodiscard]] bool can_end_burst_with(const Frame& frame) const;
  /// True if a keyframe of `rate` would be admitted on an idle path.
  [[nodiscard]] bool can_deliver_keyframe(const StreamRate& rate) const;

  [[nodiscard]] const DownlinkEstimate& get_estimate() const { return estimate_; }
  [[nodiscard]] TimePoint get_time() const { return now_; }

 private:
  [[nodiscard]] Duration compute_transmission_time(double byte_count) const {
    return from_seconds(byte_count / estimate_.bytes_per_second);
  }
  [[nodiscard]] bool may_arrive(const Frame& frame) const;
  /// The slack that protects the audio behind a video frame with a predicted `delay`.
  [[nodiscard]] Duration compute_margin(Duration delay) const;
  /// The slack of a keyframe of `rate` on an idle path, less its margin.
  [[nodiscard]] Duration compute_keyframe_slack(const StreamRate& rate) const;

  DownlinkEstimate estimate_;
  TimePoint now_;
  size_t queued_bytes_;
  DownlinkLoad competing_load_;
  size_t subscription_count_ = 1;
  bool has_paced_frames_ = false;
};

}  // namespace zephyr
