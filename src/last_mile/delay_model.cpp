#include "last_mile/delay_model.h"

namespace zephyr::last_mile {
namespace {

constexpr double error_weight = 1.0 / 128;
/// A stall says nothing about the jitter of later packets.
constexpr Duration max_error_sample = 40ms;
constexpr double jitter_bound_factor = 2.5;
constexpr int round_trip_weight_divisor = 8;

}  // namespace

Duration DelayModel::record_delivery(Duration transit_time, Duration predicted_delay, TimePoint now,
                                     size_t packet_count) {
  min_transit_time_.add_sample(transit_time, now);
  const Duration delay = transit_time - min_transit_time_.get_minimum();
  latest_delay_ = delay;
  standing_delay_.add_sample(delay, now);
  prediction_error_.add_sample(
      to_seconds(std::min(std::chrono::abs(delay - predicted_delay), max_error_sample)),
      std::min(error_weight * static_cast<double>(packet_count), 1.0));
  return delay;
}

void DelayModel::record_round_trip(Duration sample, TimePoint now) {
  min_round_trip_.add_sample(sample, now);
  round_trip_ += (sample - round_trip_) / round_trip_weight_divisor;
}

Duration DelayModel::add_packet(TimePoint send_time, Duration transmission_time) {
  drain_time_ = send_time + get_queue_delay(send_time) + transmission_time;
  return drain_time_ - send_time;
}

Duration DelayModel::get_jitter_bound() const {
  return from_seconds(jitter_bound_factor * prediction_error_.get_mean());
}

}  // namespace zephyr::last_mile
