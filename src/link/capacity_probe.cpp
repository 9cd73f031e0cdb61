#include "link/capacity_probe.h"

namespace zephyr {
namespace {

/// After a fast train, the base rate plus the padding grows by a factor of e in this time. The
/// queue that builds until the first report of it is then under 100 ms at a round trip of 250 ms.
constexpr Duration growth_time_constant = 1s;
/// Without one the link is probably still slow. The padding then grows by the pacing rate in the
/// square of the feedback delay divided by this, which leaves a queue of about 45 ms.
constexpr Duration cautious_growth_delay = 17ms;
/// From the end of a queue to padding without a fast train, which jitter or a slow interface can
/// prevent. On a link that is still slow, the growth of the estimate causes a queue before that.
constexpr Duration probe_pause = 10s;
/// The same for a link that withholds no traffic. Its padding can only cost its streams frames, but
/// its estimate does not grow without a load.
constexpr Duration idle_probe_pause = 60s;
/// The padding starts at this share of the base rate, which fits below the shed target's headroom.
constexpr double initial_padding_ratio = 0.05;
/// Enough to disprove the pacing rate without any other traffic.
constexpr double max_padding_ratio = 2;
/// Trains take the first share of the link, which fits into the headroom above the shed target.
/// Until the link sheds they take the second, since most reductions end within that time.
constexpr double train_load_ratio = 0.03;
constexpr double backlog_train_load_ratio = 0.08;
/// If the estimate costs frames, the padding after a fast train starts at the rate that builds this
/// queue on a link that is still slow, in the round trip and the detection time of a queue.
constexpr Duration max_step_queue_delay = 100ms;
constexpr Duration queue_detection_time = 60ms;

}  // namespace

CapacityProbe::CapacityProbe(double train_phase, TimePoint now)
    : train_(train_phase, now), pacer_(now), queue_time_(now), degradation_time_(now) {}

void CapacityProbe::add_sample(const DeliverySample& sample, uint64_t end_sequence,
                               Duration queue_delay) {
  if (min_link_bps_ == HUGE_VAL) {
    train_.record_jitter(queue_delay);
  }
  if (train_.add_sample(sample, end_sequence, queue_delay)) {
    has_fast_train_ = true;
  }
}

void CapacityProbe::update_conditions(const Conditions& conditions, TimePoint now) {
  if (conditions.has_standing_queue) {
    queue_time_ = now;
    has_measured_queue_ = true;
    are_trains_unreliable_ |= has_fast_train_;
    has_fast_train_ = false;
  }
  min_link_bps_ = std::min(min_link_bps_, conditions.link_bps);
  if (conditions.link_bps == 0) {
    min_link_bps_ = HUGE_VAL;
    degradation_time_ = now;
    has_fast_train_ = false;
    are_trains_unreliable_ = false;
  }
  const bool has_paused =
      now >= (conditions.is_withholding_traffic
                  ? queue_time_ + probe_pause
                  : std::max(queue_time_, degradation_time_) + idle_probe_pause);
  const bool is_enabled =
      conditions.is_needed && (conditions.is_withholding_traffic || has_paused ||
                               (has_measured_queue_ && !are_trains_unreliable_));
  const bool has_evidence = has_fast_train_ || has_paused;
  const bool sends_trains = is_enabled && !conditions.has_standing_queue && !has_evidence;
  const double load_ratio = conditions.has_backlog && !conditions.is_withholding_traffic
                                ? backlog_train_load_ratio
                                : train_load_ratio;
  train_.update_rates(sends_trains ? load_ratio * conditions.capacity_bps : 0, conditions.link_bps,
                      conditions.is_withholding_traffic ? conditions.link_bps : min_link_bps_, now);
  if (!is_enabled || !has_evidence) {
    start_time_.reset();
    return;
  }
  if (!start_time_) {
    start_time_ = now;
    base_bps_ = conditions.link_bps;
    const bool is_urgent = has_fast_train_ && !are_trains_unreliable_ &&
                           (conditions.has_backlog || conditions.is_withholding_traffic);
    step_bps_ = is_urgent ? base_bps_ * to_seconds(max_step_queue_delay) /
                                to_seconds(conditions.round_trip_time + queue_detection_time)
                          : 0;
    pacer_ = Pacer(now);
  }
  pacer_.refill_tokens(compute_padding_bps(conditions, now), now);
}

TimePoint CapacityProbe::get_next_send_time() const {
  return start_time_ ? pacer_.get_next_send_time() : never;
}

double CapacityProbe::compute_padding_bps(const Conditions& conditions, TimePoint now) const {
  const double capacity_bps = conditions.capacity_bps;
  if (!has_fast_train_) {
    const double feedback_s = to_seconds(conditions.round_trip_time + queue_detection_time);
    const double growth_time_s =
        std::max(feedback_s * feedback_s / to_seconds(cautious_growth_delay),
                 to_seconds(growth_time_constant));
    return capacity_bps *
           std::min(initial_padding_ratio + to_seconds(now - *start_time_) / growth_time_s,
                    max_padding_ratio);
  }
  const double exponent = to_seconds(now - *start_time_) / to_seconds(growth_time_constant);
  return step_bps_ + std::min(base_bps_ * (initial_padding_ratio + std::expm1(exponent)),
                              max_padding_ratio * capacity_bps);
}

}  // namespace zephyr
