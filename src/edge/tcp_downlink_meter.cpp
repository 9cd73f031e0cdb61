#include "edge/tcp_downlink_meter.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "base/ewma.h"
#include "edge/downlink_budget.h"

namespace zephyr {
namespace {

/// Until this much is acknowledged, silence may be an MTU black hole, which the kernel needs
/// seconds to pass, and which every new connection would meet again.
constexpr uint64_t full_packet_bytes = 1500;

/// Between samples of a path without a queue: before its capacity is known, and afterward.
constexpr Duration idle_sample_interval = 150ms;
constexpr Duration busy_sample_interval = 15ms;
/// A write that takes this long at the estimated rate can raise it, but only in a shorter interval
/// than `idle_sample_interval`.
constexpr Duration min_burst_duration = 100ms;

/// Write marks are at least this far apart, and cover a round trip several times.
constexpr Duration min_mark_interval = 15ms;
constexpr int marks_per_round_trip = 4;

/// A byte counts as queued if its acknowledgement is later than the minimum round trip by this.
constexpr Duration jitter_allowance = 20ms;
/// Fewer queued bytes may be one delayed acknowledgement, or the loss of the last packet.
constexpr uint64_t min_queued_bytes = 4 << 10;
/// Linux delays an acknowledgement by 40 ms.
constexpr Duration acknowledgement_allowance = 50ms;

/// Jitter distorts a shorter interval, and a longer one contains a stall.
constexpr Duration min_rate_interval = 40ms;
constexpr Duration max_rate_interval = 200ms;
constexpr Duration rate_time_constant = 400ms;
/// A path that has been full for this long is not just repairing a loss: its rate in that time
/// replaces the estimate.
constexpr Duration sustained_duration = 200ms;
/// A bunch of acknowledgements covers two packets, but on a slow path only what arrives while one
/// acknowledgement is delayed.
constexpr double max_bunched_bytes = 3000;
constexpr double min_bunched_bytes = 1500;
/// The weight of the previous estimate, however old it is.
constexpr Duration min_rate_weight = 80ms;
/// After this long without a full path, the rate is only a lower bound. It exceeds the interval
/// between the probes of a viewer with limited video.
constexpr Duration capacity_lifetime = 10s;
constexpr Duration loss_lifetime = 10s;

/// A full path whose rate falls to `max_foreign_queue_rate_share` lengthens its delay by 100 ms in
/// `min_steady_duration`, of which the smoothed round trip shows more than `steady_tolerance`.
constexpr double max_foreign_queue_rate_share = 2.0 / 3;
constexpr Duration min_steady_duration = 300ms;
constexpr Duration steady_tolerance = 20ms;
/// A shorter excess may be jitter and delayed acknowledgements.
constexpr Duration min_foreign_queue_delay = 60ms;

/// BBR holds this window for 200 ms in every 10 s, to measure the round trip.
constexpr uint32_t min_window_packets = 4;
/// Up to here, a queue without a longer round trip is due to slow start.
constexpr uint64_t slow_start_bytes = 128 << 10;
constexpr auto min_write_limit = static_cast<size_t>(DownlinkBudget::initial_window_bytes);

}  // namespace

TcpSample read_tcp_sample(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return {.delivered_bytes = info.tcpi_bytes_acked + uint64_t{info.tcpi_sacked} * info.tcpi_snd_mss,
          .unsent_bytes = info.tcpi_notsent_bytes,
          .window_packets = info.tcpi_snd_cwnd,
          .retransmitted_packets = info.tcpi_total_retrans,
          // The minimum is all ones before the first measurement.
          .min_round_trip = Duration(std::min(info.tcpi_min_rtt, info.tcpi_rtt)),
          .smoothed_round_trip = Duration(info.tcpi_rtt),
          .is_receive_window_closed = info.tcpi_notsent_bytes > 0 && info.tcpi_unacked == 0 &&
                                      info.tcpi_snd_wnd < info.tcpi_snd_mss,
          .acknowledgement_silence = std::chrono::milliseconds(
              info.tcpi_unacked > 0 && info.tcpi_snd_wnd >= info.tcpi_snd_mss &&
                      info.tcpi_bytes_acked >= full_packet_bytes
                  ? info.tcpi_last_ack_recv
                  : 0)};
}

void TcpDownlinkMeter::record_write(uint64_t total_bytes, TimePoint now) {
  if (estimate_.bytes_per_second > 0 && total_bytes - written_bytes_ >= min_queued_bytes &&
      static_cast<double>(total_bytes - written_bytes_) >=
          estimate_.bytes_per_second * to_seconds(min_burst_duration)) {
    burst_end_bytes_ = total_bytes;
    next_sample_time_ =
        std::min(next_sample_time_, now + get_base_round_trip() - min_rate_interval);
  }
  if (std::exchange(written_bytes_, total_bytes) == total_bytes) {
    return;
  }
  if (total_bytes - delivered_bytes_ >= std::max(compute_backlog_limit(), min_write_limit)) {
    next_sample_time_ = std::min(next_sample_time_, now);
  }
  // A socket that becomes writable takes the rest of one write and then a new one, at one time.
  if (WriteMark& newest = marks_[(next_mark_index_ + marks_.size() - 1) % marks_.size()];
      newest.time == now) {
    newest.total_bytes = total_bytes;
  } else if (now >= next_mark_time_) {
    marks_[next_mark_index_] = {now, total_bytes};
    next_mark_index_ = (next_mark_index_ + 1) % marks_.size();
    next_mark_time_ =
        now + std::max(min_mark_interval, get_base_round_trip() / marks_per_round_trip);
  }
}

void TcpDownlinkMeter::record_silence(const TcpSample& sample, TimePoint now) {
  silence_start_ = std::max(silence_start_, now - sample.acknowledgement_silence);
}

void TcpDownlinkMeter::record_sample(const TcpSample& sample, TimePoint now) {
  record_silence(sample, now);
  estimate_.min_round_trip = sample.min_round_trip;
  had_minimal_window_ |= sample.window_packets <= min_window_packets;
  had_closed_receive_window_ |= sample.is_receive_window_closed;
  const uint64_t delivered_bytes = std::min(sample.delivered_bytes, written_bytes_);
  if (delivered_bytes > delivered_bytes_ || delivered_bytes == written_bytes_) {
    delivered_bytes_ = delivered_bytes;
    progress_time_ = now;
    update_rate(sample, now);
    if (detects_foreign_queues_) {
      update_foreign_queue(sample, now);
    }
  }
  estimate_.is_lower_bound = now >= capacity_expiry_;

  if (std::exchange(retransmitted_packets_, sample.retransmitted_packets) !=
      sample.retransmitted_packets) {
    loss_expiry_ = now + loss_lifetime;
  }
  // BBR keeps up to two round trips of data in flight, behind which a retransmission waits.
  estimate_.repair_delay = now < loss_expiry_ ? 2 * sample.min_round_trip : Duration::zero();

  bool has_queue = false;
  estimate_.stall_duration = {};
  if (delivered_bytes_ < written_bytes_) {
    const TimePoint due_time = std::min(find_oldest_write_time(), now) + get_base_round_trip();
    has_queue = now > due_time + jitter_allowance;
    // On a very slow path, a probe that is too short for a rate sample still confirms the limit.
    if (!estimate_.is_lower_bound && now > due_time + acknowledgement_allowance) {
      capacity_expiry_ = now + capacity_lifetime;
    }
    estimate_.stall_duration = std::max(
        now - std::max(due_time, progress_time_) - acknowledgement_allowance, Duration::zero());
  }
  // A queue can drain at any moment, and an outdated one would withhold the next keyframe.
  const Duration interval = estimate_.is_lower_bound && interval_start_bytes_ >= burst_end_bytes_
                                ? idle_sample_interval
                                : busy_sample_interval;
  next_sample_time_ = has_queue ? now : now + interval;
}

void TcpDownlinkMeter::update_rate(const TcpSample& sample, TimePoint now) {
  const Duration elapsed = now - interval_start_;
  if (elapsed < min_rate_interval) {
    return;
  }
  const bool is_slow_start = delivered_bytes_ < slow_start_bytes &&
                             sample.smoothed_round_trip < sample.min_round_trip * 3 / 2;
  const bool was_full =
      delivered_bytes_ + min_queued_bytes <=
          find_mark(interval_start_ - get_base_round_trip() - jitter_allowance).total_bytes &&
      !had_minimal_window_ && !is_slow_start;
  const uint64_t byte_count =
      delivered_bytes_ - std::exchange(interval_start_bytes_, delivered_bytes_);
  interval_start_ = now;
  had_minimal_window_ = sample.window_packets <= min_window_packets;
  rate_weight_ -=
      from_seconds(to_seconds(rate_weight_) * Ewma::compute_weight(elapsed, rate_time_constant));
  const bool was_window_closed =
      std::exchange(had_closed_receive_window_, sample.is_receive_window_closed);
  const bool has_reader_paused = was_window_closed && elapsed > max_rate_interval;
  if (!was_full || has_reader_paused) {
    full_duration_ = {};
    full_bytes_ = 0;
  }
  if (has_reader_paused) {
    // The intervals since the window closed have measured only the last free bytes of the buffer.
    estimate_.bytes_per_second = open_window_rate_.bytes_per_second;
    capacity_expiry_ = open_window_rate_.capacity_expiry;
  } else if (was_full) {
    capacity_expiry_ = now + capacity_lifetime;
    record_capacity(byte_count, std::min(elapsed, max_rate_interval));
  } else {
    record_lower_bound(byte_count, elapsed, now);
  }
  if (!was_window_closed) {
    open_window_rate_ = {estimate_.bytes_per_second, capacity_expiry_};
  }
}

void TcpDownlinkMeter::update_foreign_queue(const TcpSample& sample, TimePoint now) {
  const Duration round_trip = std::max(sample.smoothed_round_trip, sample.min_round_trip);
  estimate_.foreign_queue_delay =
      std::min(estimate_.foreign_queue_delay, round_trip - sample.min_round_trip);
  SteadyInterval& interval = steady_interval_;
  interval.min_round_trip = std::min(interval.min_round_trip, round_trip);
  interval.max_round_trip = std::max(interval.max_round_trip, round_trip);
  const Duration delay = interval.min_round_trip - sample.min_round_trip;
  if (delay >= min_foreign_queue_delay && !had_closed_receive_window_ &&
      interval.max_round_trip - interval.min_round_trip <= std::max(steady_tolerance, delay / 8)) {
    const Duration elapsed = now - interval.start_time;
    if (elapsed < min_steady_duration) {
      return;
    }
    if (static_cast<double>(delivered_bytes_ - interval.start_bytes) <
        max_foreign_queue_rate_share * interval.start_bytes_per_second * to_seconds(elapsed)) {
      estimate_.foreign_queue_delay = delay;
      // The interval has measured the stream's rate, and not the path's.
      estimate_.bytes_per_second =
          std::max(estimate_.bytes_per_second, interval.start_bytes_per_second);
    }
  }
  interval = {now, delivered_bytes_, estimate_.bytes_per_second, round_trip, round_trip};
}

void TcpDownlinkMeter::record_lower_bound(uint64_t byte_count, Duration interval, TimePoint now) {
  // Acknowledgements arrive in bunches, which would otherwise raise the estimate step by step.
  const double bunched_bytes =
      std::clamp(estimate_.bytes_per_second * to_seconds(acknowledgement_allowance) / 2,
                 min_bunched_bytes, max_bunched_bytes);
  const double rate = std::max(static_cast<double>(byte_count) - bunched_bytes, 0.0) /
                      to_seconds(interval + jitter_allowance / 2);
  if (now >= capacity_expiry_) {
    estimate_.bytes_per_second = std::max(estimate_.bytes_per_second, rate);
  } else if (rate > estimate_.bytes_per_second) {
    average_rate(rate, interval);
  }
}

void TcpDownlinkMeter::record_capacity(uint64_t byte_count, Duration interval) {
  const bool was_sustained = full_duration_ >= sustained_duration;
  full_duration_ += interval;
  full_bytes_ += byte_count;
  const double rate = static_cast<double>(byte_count) / to_seconds(interval);
  // An average with a smaller lower bound would understate the capacity, and so withhold frames.
  const bool exceeds_lower_bound = estimate_.is_lower_bound && rate > estimate_.bytes_per_second;
  if (exceeds_lower_bound || (!was_sustained && full_duration_ >= sustained_duration)) {
    estimate_.bytes_per_second = static_cast<double>(full_bytes_) / to_seconds(full_duration_);
    rate_weight_ = full_duration_;
  } else {
    average_rate(rate, interval);
  }
}

void TcpDownlinkMeter::average_rate(double bytes_per_second, Duration interval) {
  rate_weight_ = std::max(rate_weight_, min_rate_weight) + interval;
  estimate_.bytes_per_second += (bytes_per_second - estimate_.bytes_per_second) *
                                to_seconds(interval) / to_seconds(rate_weight_);
}

TcpDownlinkMeter::WriteMark TcpDownlinkMeter::find_mark(TimePoint time) const {
  WriteMark newest;
  for (const WriteMark& mark : marks_) {
    if (mark.time <= time && mark.total_bytes > newest.total_bytes) {
      newest = mark;
    }
  }
  return newest;
}

TimePoint TcpDownlinkMeter::find_oldest_write_time() const {
  TimePoint time = never;
  for (const WriteMark& mark : marks_) {
    if (mark.total_bytes > delivered_bytes_) {
      time = std::min(time, mark.time);
    }
  }
  return time;
}

DownlinkEstimate TcpDownlinkMeter::get_estimate() const {
  DownlinkEstimate estimate = estimate_;
  estimate.is_rate_proven = true;
  estimate.unacknowledged_bytes = written_bytes_ - delivered_bytes_;
  return estimate;
}

size_t TcpDownlinkMeter::compute_backlog_limit() const {
  return estimate_.is_lower_bound ? static_cast<size_t>(estimate_.bytes_per_second *
                                                        to_seconds(DownlinkBudget::max_arrival_age))
                                  : SIZE_MAX;
}

size_t TcpDownlinkMeter::compute_write_limit() const {
  const size_t backlog_limit = compute_backlog_limit();
  const size_t backlog_bytes = std::min<size_t>(written_bytes_ - delivered_bytes_, backlog_limit);
  return std::max(backlog_limit - backlog_bytes, min_write_limit);
}

}  // namespace zephyr
