#include "link/loss_estimator.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace zephyr {
namespace {

/// The history spans this many bursts, but at least `min_history`.
constexpr double history_burst_count = 32;
constexpr Duration min_history = 200ms;
/// Applied each second, so that observations older than about 30 s do not count.
constexpr double aging_factor = 0.97;
/// A loss-free run of this many mean burst intervals has probability e^-8: the loss has fallen.
constexpr double improbable_run_intervals = 8;
/// The run must also last this many mean times between bursts.
constexpr double min_confirming_burst_count = 4;
/// The loss has risen once this multiple of the burst rate explains the recent bursts e^14 times
/// better. That takes 8 bursts or more, and a steady link has under one false alarm in 10^6 bursts.
constexpr double rise_factor = 6;
constexpr double rise_log_likelihood_threshold = 14;
/// A burst that is this long in both time and datagrams is an outage.
constexpr Duration min_outage_duration = 60ms;
constexpr uint64_t min_outage_datagrams = 16;
/// A longer outage always takes the channel down, and routing withholds a link that flaps.
constexpr Duration max_short_outage_duration = 350ms;
/// Short outages that recur within this time are loss for routing.
constexpr Duration outage_window = 5s;
/// Keeps the first losses of a session from giving an extreme ratio.
constexpr double min_datagram_count = 50;
/// In datagrams: a link without history is assumed to lose 1% in short bursts.
constexpr double assumed_burst_length = 3;
constexpr double assumed_burst_interval = 300;
/// Keeps the upper estimate a valid Gilbert process.
constexpr double max_upper_loss_ratio = 0.6;
/// Datagrams that are sent within this time of each other form a batch.
constexpr Duration max_batch_gap = 1ms;
/// Bursts are long if they take this many datagrams of a batch on average.
constexpr double min_long_burst_mean = 16;
/// One burst counts with at most this many such means, and as many recoveries are assumed, so that
/// no burst decides alone.
constexpr double max_burst_weight = 3;
/// From this loss ratio and this many datagrams per burst, bursts are long unless batches disprove
/// it.
constexpr double min_likely_loss_ratio = 0.015;
constexpr double min_likely_burst_length = 1.5;
/// Fewer long bursts than this are discounted: their ratio is often twice the true one.
constexpr double min_conclusive_burst_count = 16;
constexpr Duration sampling_interval = 10ms;
/// A shorter history is recent as a whole, and its ratio per datagram is more precise.
constexpr double min_interval_count = 50;

}  // namespace

void LossEstimator::Counts::add_burst(const Burst& burst, double received_run_length) {
  datagram_count += static_cast<double>(burst.lost_count) + received_run_length;
  lost_count += static_cast<double>(burst.lost_count);
  ++burst_count;
  batch_lost_count +=
      std::min(static_cast<double>(burst.batch_lost_count), max_burst_weight * min_long_burst_mean);
  batch_recovery_count += burst.has_batch_recovery ? 1 : 0;
}

void LossEstimator::Counts::scale_counts(double factor) {
  datagram_count *= factor;
  lost_count *= factor;
  burst_count *= factor;
  batch_lost_count *= factor;
  batch_recovery_count *= factor;
  interval_count *= factor;
  interval_loss_sum *= factor;
  duration_s *= factor;
}

void LossEstimator::record_datagram(bool is_received, TimePoint send_time) {
  interval_start_time_ = interval_start_time_.value_or(send_time);
  ++total_count_;
  durations_.record_datagram();
  const bool follows_loss_in_batch =
      burst_.lost_count > 0 && send_time - burst_.end_time <= max_batch_gap;
  burst_.batch_lost_count += follows_loss_in_batch ? 1 : 0;
  if (!is_received) {
    if (burst_.lost_count++ == 0) {
      burst_.start_time = send_time;
    }
    burst_.end_time = send_time;
    return;
  }
  if (burst_.lost_count > 0) {
    burst_.has_batch_recovery = follows_loss_in_batch;
    finish_burst(send_time);
  }
  while (!short_outages_.empty() && short_outages_.front().start_time < send_time - outage_window) {
    short_outages_.erase(short_outages_.begin());
  }
  ++history_.datagram_count;
  ++interval_.datagram_count;
  if (send_time - *interval_start_time_ >= sampling_interval) {
    finish_interval(send_time);
  }
  if (received_run_length_ == 0) {
    received_run_start_time_ = send_time;
  }
  const auto run_length = static_cast<double>(++received_run_length_);
  if (history_.burst_count >= 1 &&
      run_length * history_.burst_count >
          improbable_run_intervals * (history_.datagram_count - run_length) &&
      predict_burst_count(send_time) > min_confirming_burst_count) {
    history_.scale_counts(0.5);
    received_run_length_ = 0;
    rise_log_likelihood_ = 0;
  }
  if (send_time >= next_aging_time_) {
    history_.scale_counts(aging_factor);
    durations_.record_second();
    next_aging_time_ = send_time + 1s;
  }
}

void LossEstimator::finish_burst(TimePoint send_time) {
  if (burst_.lost_count < min_outage_datagrams ||
      burst_.end_time - burst_.start_time < min_outage_duration) {
    const double elapsed_share =
        to_seconds(send_time - previous_burst_time_) / to_seconds(min_history);
    history_.scale_counts(1 - std::clamp(elapsed_share, 0.0, 1 / history_burst_count));
    history_.add_burst(burst_, 0);
    interval_.add_burst(burst_, 0);
    detect_loss_rise();
    previous_burst_time_ = send_time;
    received_run_length_ = 0;
  } else if (send_time - burst_.start_time < max_short_outage_duration) {
    short_outages_.push_back({burst_.start_time, send_time - burst_.start_time});
  }
  // The burst ended at some time before the datagram that arrived.
  const Duration end_error = std::min(send_time - burst_.end_time, sampling_interval) / 2;
  durations_.record_burst(burst_.end_time + end_error - burst_.start_time);
  burst_ = {};
}

void LossEstimator::finish_interval(TimePoint send_time) {
  const Duration duration = send_time - *interval_start_time_;
  interval_start_time_ = send_time;
  // A burst extends the interval to its end. Idle times and outages have no samples.
  const double weight =
      std::min(to_seconds(std::min(duration, min_outage_duration + sampling_interval)) /
                   to_seconds(sampling_interval),
               interval_.datagram_count);
  history_.duration_s += to_seconds(duration);
  history_.interval_count += weight;
  history_.interval_loss_sum += weight * interval_.lost_count / interval_.datagram_count;
  interval_ = {};
}

void LossEstimator::detect_loss_rise() {
  if (rise_log_likelihood_ == 0) {
    recent_ = {};
  }
  const auto distance = static_cast<double>(received_run_length_);
  recent_.add_burst(burst_, distance);
  const double expected_bursts = std::max(distance * history_.burst_count / history_.datagram_count,
                                          predict_burst_count(burst_.start_time));
  rise_log_likelihood_ = std::max(
      rise_log_likelihood_ + std::log(rise_factor) - (rise_factor - 1) * expected_bursts, 0.0);
  if (rise_log_likelihood_ > rise_log_likelihood_threshold) {
    history_ = recent_;
    durations_.record_loss_rise(history_.lost_count / history_.datagram_count);
    rise_log_likelihood_ = 0;
  }
}

double LossEstimator::predict_burst_count(TimePoint end_time) const {
  const double run_duration_s = to_seconds(end_time - received_run_start_time_);
  return run_duration_s * history_.burst_count /
         std::max(history_.duration_s - run_duration_s, to_seconds(sampling_interval));
}

LossModel LossEstimator::get_estimate() const {
  LossModel loss{history_.lost_count / std::max(history_.datagram_count, min_datagram_count),
                 history_.burst_count > 0 ? history_.lost_count / history_.burst_count : 1};
  const bool is_confirmed = has_long_bursts();
  // A thin or idle link has few batches. Its bursts count as long until they end inside some.
  const bool is_likely =
      loss.loss_ratio >= min_likely_loss_ratio && loss.burst_length >= min_likely_burst_length &&
      2 * history_.batch_lost_count >= min_long_burst_mean * history_.batch_recovery_count;
  if (is_confirmed || is_likely) {
    loss.likely_bursts = durations_.get_estimate();
  }
  loss.burst_duration = is_confirmed ? loss.likely_bursts.duration : 0us;
  return loss;
}

LossModel LossEstimator::get_routing_estimate() const {
  LossModel estimate = get_estimate();
  if (history_.interval_count >= min_interval_count) {
    estimate.loss_ratio = history_.interval_loss_sum / history_.interval_count;
  }
  if (estimate.burst_length >= long_burst_length) {
    estimate.loss_ratio *= std::min(history_.burst_count / min_conclusive_burst_count, 1.0);
  }
  // The first outage shows no pattern.
  Duration outage_duration{};
  for (const Outage& outage : short_outages_ | std::views::drop(1)) {
    outage_duration += outage.duration;
  }
  estimate.loss_ratio +=
      (1 - estimate.loss_ratio) * to_seconds(outage_duration) / to_seconds(outage_window);
  return estimate;
}

bool LossEstimator::has_long_bursts() const {
  return history_.batch_lost_count >
         min_long_burst_mean * (history_.batch_recovery_count + max_burst_weight);
}

LossModel LossEstimator::get_upper_estimate() const {
  const double assumed_count = std::max(1 - history_.burst_count / min_conclusive_burst_count, 0.0);
  const double burst_count = history_.burst_count + assumed_count;
  const double factor = 1 + std::sqrt(history_.burst_count) / (history_.burst_count + 1);
  const double mean_length =
      (history_.lost_count + assumed_count * assumed_burst_length) / burst_count;
  const double burst_length = 1 + (mean_length - 1) * factor;
  const double burst_ratio =
      factor * history_.burst_count / std::max(history_.datagram_count, min_datagram_count) +
      assumed_count / (history_.datagram_count + assumed_burst_interval);
  LossModel loss = get_estimate();
  loss.loss_ratio = std::min(burst_ratio * burst_length, max_upper_loss_ratio);
  loss.burst_length = burst_length;
  return loss;
}

bool LossEstimator::is_loss_free(double loss_ratio) const {
  return total_count_ >= improbable_run_intervals * assumed_burst_interval &&
         history_.lost_count < loss_ratio * history_.datagram_count;
}

}  // namespace zephyr
