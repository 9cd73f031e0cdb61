#pragma once

#include <boost/circular_buffer.hpp>
#include <memory>

#include "base/loop_monitor.h"

namespace zephyr {

/// The share of a core that a connection with one viewer of 3 Mbit/s is assumed to take, until it
/// is measured; see docs/performance.md.
namespace viewer_cost {
inline constexpr double tcp = 1.0 / 5900;
inline constexpr double webrtc = 1.0 / 1800;
inline constexpr double native_udp = 1.0 / 1400;
inline constexpr double web_transport = 1.0 / 550;
}  // namespace viewer_cost

/// Predicts a worker's utilization from the connections that it has admitted. A viewer costs
/// nothing until its first keyframe, so a flash crowd would be admitted whole before it shows in
/// the measured utilization. Sans-I/O.
class ViewerLimit {
 public:
  /// Counts one connection until its destruction, which may follow that of the limit.
  using Reservation = std::shared_ptr<void>;

  /// `cost` is one of `viewer_cost`.
  [[nodiscard]] Reservation reserve_connection(double cost);

  /// Call it for each sample of the worker's `LoopMonitor`. `datagram_delay` is the longest wait of
  /// unread datagrams in that sample.
  void record_sample(double utilization, Duration datagram_delay = {});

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
  /// Adds the wait for a first keyframe, and the smoothing of the `LoopMonitor`.
  static constexpr Duration measurement_delay = averaging_time + 2250ms;

  struct Measurement {
    double utilization = 0;
    /// Of the connections that are older than `measurement_delay`.
    double cost = 0;
  };

  /// The sum over the reservations.
  std::shared_ptr<double> reserved_cost_ = std::make_shared<double>();
  boost::circular_buffer<double> recent_costs_ =
      boost::circular_buffer<double>(measurement_delay / LoopMonitor::sample_interval, 0.0);
  boost::circular_buffer<double> recent_utilizations_ =
      boost::circular_buffer<double>(averaging_time / LoopMonitor::sample_interval, 0.0);
  boost::circular_buffer<Measurement> measurements_{recent_costs_.capacity()};
  double mean_utilization_ = 0;
  /// The utilization for each unit of assumed cost, and that which no reservation explains.
  double cost_scale_ = 1;
  double other_utilization_ = 0;
  Duration datagram_delay_{};
  bool is_exceeded_ = false;
};

}  // namespace zephyr
