#pragma once

#include <boost/circular_buffer.hpp>
#include <memory>

#include "base/loop_monitor.h"

namespace zephyr {

/// The share of a core that a connection with one viewer of 3 Mbit/s is assumed to take on a
/// network interface, until the worker has measured less.
namespace viewer_cost {
inline constexpr double tcp = 1.0 / 5900;
inline constexpr double webrtc = 1.0 / 1800;
inline constexpr double native_udp = 1.0 / 1400;
inline constexpr double web_transport = 1.0 / 550;
}  // namespace viewer_cost

/// Predicts a worker's utilization from the connections that it has admitted. A viewer costs
/// nothing until its first keyframe, so a flash crowd would be admitted whole before it shows in
/// the measured utilization. The connections that get frames show what each will cost. Sans-I/O.
class ViewerLimit {
  /// Over the reservations.
  struct CostSums {
    double reserved = 0;
    double active = 0;
  };

 public:
  /// Counts one connection until its destruction, which may follow that of the limit.
  class Reservation {
   public:
    Reservation(std::shared_ptr<CostSums> sums, double cost);
    Reservation(Reservation&&) = default;
    ~Reservation();

    /// The connection has had a frame, so the worker's utilization includes it.
    void mark_active() {
      if (!is_active_) {
        is_active_ = true;
        sums_->active += cost_;
      }
    }

   private:
    /// Null after a move.
    std::shared_ptr<CostSums> sums_;
    double cost_;
    bool is_active_ = false;
  };

  /// `cost` is one of `viewer_cost`.
  [[nodiscard]] Reservation reserve_connection(double cost) { return {sums_, cost}; }

  /// The worker has spent `duration` in TLS handshakes. A viewer's handshake precedes its
  /// admission, so a refusal saves none of that time, and it ends with the arrivals.
  void add_handshake_time(Duration duration) { handshake_time_ += duration; }
  /// The part of the last sample's utilization that is not that of handshakes.
  [[nodiscard]] double get_serving_utilization() const { return recent_utilizations_.back(); }

  /// Call it for each sample of the worker's `LoopMonitor`. `datagram_delay` is the longest wait of
  /// unread datagrams in that sample.
  void record_sample(double utilization, Duration datagram_delay = {},
                     Duration sample_duration = LoopMonitor::sample_interval);

  /// New viewers leave a reserve for those that come from a failed edge.
  [[nodiscard]] bool is_reached(bool is_resuming = false) const;
  /// The connections have grown by a tenth within half a second, as when another edge has failed.
  /// A queue or a saturation is then the work of their setup, which ends by itself.
  [[nodiscard]] bool is_filling() const;
  /// Datagrams of clients queue ever longer, so the viewers cost more than was predicted: their
  /// stream has started, or its bitrate has risen. A keyframe's burst delays only writes, and the
  /// queue after a pause shrinks.
  [[nodiscard]] bool is_exceeded() const { return is_exceeded_; }

 private:
  /// Covers a keyframe interval, in which the utilization varies widely.
  static constexpr Duration averaging_time = 2s;
  /// The smoothing of the `LoopMonitor`.
  static constexpr Duration utilization_lag = 250ms;
  /// An older connection counts as active without a frame, so that idle ones cannot fill a worker.
  static constexpr Duration max_start_delay = 2s;

  struct Measurement {
    double utilization = 0;
    /// The mean of the active connections in the same time.
    double cost = 0;
  };

  static boost::circular_buffer<double> create_history(Duration duration) {
    return boost::circular_buffer<double>(duration / LoopMonitor::sample_interval, 0.0);
  }

  std::shared_ptr<CostSums> sums_ = std::make_shared<CostSums>();
  boost::circular_buffer<double> reserved_costs_ = create_history(max_start_delay);
  boost::circular_buffer<double> active_costs_ = create_history(averaging_time + utilization_lag);
  boost::circular_buffer<double> recent_utilizations_ = create_history(averaging_time);
  boost::circular_buffer<Measurement> measurements_{reserved_costs_.size() + active_costs_.size()};
  double mean_utilization_ = 0;
  /// Since the last sample.
  Duration handshake_time_{};
  /// Smoothed like the utilization of the `LoopMonitor`.
  double handshake_utilization_ = 0;
  /// The utilization for each unit of assumed cost, and that which no reservation explains.
  double cost_scale_ = 1;
  double other_utilization_ = 0;
  Duration datagram_delay_{};
  bool is_exceeded_ = false;
};

}  // namespace zephyr
