#pragma once

#include <deque>
#include <functional>

#include "base/ewma.h"
#include "base/frame.h"
#include "link/windowed_minimum.h"
#include "protocols/webrtc/transport_feedback.h"

namespace zephyr {

/// Measures the path to a WHEP viewer from its transport-wide feedback: the bottleneck's rate from
/// the spacing at which trains of packets arrive, and its queue from the one-way delay. Random loss
/// lowers neither. Sans-I/O; see journal/whep-last-mile.md.
class RtpPathEstimator {
 public:
  struct Transmission {
    TimePoint time;
    size_t ip_bytes = 0;
    /// The packet waited for the pacer, or left together with its predecessor.
    bool continues_train = false;
    /// The media packet that it carries; empty for parity and padding.
    std::optional<Track> track;
    int64_t media_sequence = 0;
  };

  enum class Outcome : uint8_t { received, lost, unreported };
  using OutcomeHandler = std::function<void(const Transmission&, Outcome)>;

  /// Returns the packet's transport-wide sequence number.
  uint16_t record_transmission(const Transmission& transmission);
  /// Calls `handle_outcome` once for each transmission up to the last one of `report`.
  void handle_report(const TransportReport& report, TimePoint now,
                     const OutcomeHandler& handle_outcome);

  /// In IP bytes.
  [[nodiscard]] double get_bytes_per_second() const { return bytes_per_second_; }
  /// False if the last train passed without queueing, or is old.
  [[nodiscard]] bool is_rate_limited(TimePoint now) const;
  /// When the bottleneck is expected to have sent every transmission so far.
  [[nodiscard]] TimePoint get_drain_time() const { return drain_time_; }
  [[nodiscard]] Duration get_min_round_trip() const {
    return min_round_trip_ ? min_round_trip_->get_minimum() : Duration::zero();
  }
  /// With jitter and queueing.
  [[nodiscard]] Duration get_mean_round_trip() const {
    return from_seconds(round_trip_s_.get_mean());
  }
  /// How long a report has been overdue.
  [[nodiscard]] Duration get_stall_duration(TimePoint now) const;
  [[nodiscard]] double get_loss_ratio() const { return loss_ratio_.get_mean(); }

 private:
  /// Packets that were sent at least as fast as the bottleneck passed them on.
  struct Train {
    TimePoint first_send_time;
    TimePoint last_send_time;
    /// On the viewer's clock.
    Duration first_arrival{};
    Duration last_arrival{};
    /// Without the first packet.
    size_t ip_bytes = 0;
  };

  static constexpr double initial_bytes_per_second = 10e6 / 8;

  void record_arrival(const Transmission& transmission, Duration arrival, TimePoint now);
  void add_rate_sample(const Train& train, TimePoint now);
  void add_to_queue(const Transmission& transmission);
  [[nodiscard]] TimePoint get_departure_time(Duration arrival) const {
    return TimePoint(arrival - min_one_way_delay_->get_minimum());
  }

  /// From `first_sequence_` on.
  std::deque<Transmission> unreported_;
  int64_t first_sequence_ = 0;
  std::optional<TimePoint> report_time_;
  int64_t reference_time_ = 0;

  /// Includes the offset between the two clocks.
  std::optional<WindowedMinimum> min_one_way_delay_;
  std::optional<WindowedMinimum> min_round_trip_;
  Ewma round_trip_s_;
  Ewma loss_ratio_;
  int loss_sample_count_ = 0;

  std::optional<Train> train_;
  /// The last samples of a saturated bottleneck, oldest first.
  std::vector<double> rate_samples_;
  TimePoint rate_sample_time_;
  double bytes_per_second_ = initial_bytes_per_second;
  TimePoint drain_time_ = TimePoint::min();
};

}  // namespace zephyr
