#include "link/loss_estimator.h"

#include <algorithm>

namespace zephyr {
namespace {

/// The history spans this many bursts, but at least `min_history`.
constexpr double history_burst_count = 32;
constexpr Duration min_history = 200ms;
/// Applied each second, so that observations older than about 30 s do not count.
constexpr double aging_factor = 0.97;
/// A loss-free run of this many mean burst intervals has probability e^-8: the loss has fallen.
constexpr double improbable_run_intervals = 8;
/// A burst that is this long in both time and datagrams is an outage.
constexpr Duration min_outage_duration = 60ms;
constexpr uint64_t min_outage_datagrams = 16;
/// Keeps the first losses of a session from giving an extreme ratio.
constexpr double min_datagram_count = 50;
constexpr double assumed_burst_length = 3;

}  // namespace

void LossEstimator::record_datagram(bool is_received, TimePoint send_time) {
  if (!is_received) {
    if (lost_run_length_++ == 0) {
      burst_start_time_ = send_time;
    }
    burst_end_time_ = send_time;
    return;
  }
  if (lost_run_length_ > 0) {
    finish_burst(send_time);
  }
  ++datagram_count_;
  const auto run_length = static_cast<double>(++received_run_length_);
  if (burst_count_ >= 1 &&
      run_length * burst_count_ > improbable_run_intervals * (datagram_count_ - run_length)) {
    scale_history(0.5);
    received_run_length_ = 0;
  }
  if (send_time >= next_aging_time_) {
    scale_history(aging_factor);
    next_aging_time_ = send_time + 1s;
  }
}

void LossEstimator::finish_burst(TimePoint send_time) {
  if (lost_run_length_ < min_outage_datagrams ||
      burst_end_time_ - burst_start_time_ < min_outage_duration) {
    const double elapsed_share =
        to_seconds(send_time - previous_burst_time_) / to_seconds(min_history);
    scale_history(1 - std::clamp(elapsed_share, 0.0, 1 / history_burst_count));
    datagram_count_ += static_cast<double>(lost_run_length_);
    lost_count_ += static_cast<double>(lost_run_length_);
    ++burst_count_;
    previous_burst_time_ = send_time;
    received_run_length_ = 0;
  }
  lost_run_length_ = 0;
}

void LossEstimator::scale_history(double factor) {
  datagram_count_ *= factor;
  lost_count_ *= factor;
  burst_count_ *= factor;
}

LossModel LossEstimator::get_estimate() const {
  return {lost_count_ / std::max(datagram_count_, min_datagram_count),
          burst_count_ > 0 ? lost_count_ / burst_count_ : 1};
}

LossModel LossEstimator::get_upper_estimate() const {
  const double lost_count = lost_count_ + assumed_burst_length;
  return {lost_count / std::max(datagram_count_ + assumed_burst_length, min_datagram_count),
          lost_count / (burst_count_ + 1)};
}

}  // namespace zephyr
