#include "testbed/emulator/link_model.h"

#include <algorithm>
#include <cmath>

#include "wire/datagram.h"

namespace zephyr {

LinkCounters& LinkCounters::operator+=(const LinkCounters& other) {
  packet_count += other.packet_count;
  ip_bytes += other.ip_bytes;
  queue_drop_count += other.queue_drop_count;
  loss_drop_count += other.loss_drop_count;
  failure_drop_count += other.failure_drop_count;
  return *this;
}

LinkModel::LinkModel(const LinkConditions& conditions, uint64_t seed)
    : conditions_(conditions), random_(seed) {}

void LinkModel::set_conditions(const LinkConditions& conditions) {
  conditions_ = conditions;
  burst_sample_time_us_.reset();
}

void LinkModel::set_site_rate(double rate_mbps, TimePoint now) {
  if (!shared_queue_) {
    shared_queue_ = {.rate_expiry = now, .update_time = now};
  }
  advance_shared_queue(now);
  shared_queue_->rate_mbps = rate_mbps;
  shared_queue_->rate_expiry = now + site_rate_lifetime;
}

double LinkModel::advance_shared_queue(TimePoint now) {
  SharedQueue& queue = *shared_queue_;
  const auto advance = [&](TimePoint end, double rate_mbps) {
    if (end > queue.update_time) {
      const auto elapsed_us = static_cast<double>((end - queue.update_time).count());
      queue.delay_us =
          std::clamp(queue.delay_us + elapsed_us * (rate_mbps / conditions_.capacity_mbps - 1), 0.0,
                     static_cast<double>(max_queue_delay.count()));
      queue.update_time = end;
    }
  };
  advance(std::min(now, queue.rate_expiry), queue.rate_mbps);
  advance(now, 0);
  return now < queue.rate_expiry ? queue.rate_mbps : 0;
}

std::optional<TimePoint> LinkModel::transmit_packet(size_t payload_bytes, TimePoint now) {
  const size_t ip_bytes = payload_bytes + ip_udp_header_bytes;
  ++counters_.packet_count;
  counters_.ip_bytes += ip_bytes;
  if (is_failed_) {
    ++counters_.failure_drop_count;
    return std::nullopt;
  }

  const auto now_us = static_cast<double>(now.time_since_epoch().count());
  const double start_us = std::max(now_us, queue_end_us_.value_or(now_us));
  if (start_us - now_us > static_cast<double>(max_queue_delay.count())) {
    ++counters_.queue_drop_count;
    return std::nullopt;
  }
  double shared_delay_us = 0;
  if (shared_queue_) {
    const double rate_mbps = advance_shared_queue(now);
    shared_delay_us = shared_queue_->delay_us;
    if (shared_delay_us >= static_cast<double>(max_queue_delay.count()) &&
        draw_uniform() * rate_mbps > conditions_.capacity_mbps) {
      ++counters_.queue_drop_count;
      return std::nullopt;
    }
  }
  queue_end_us_ = start_us + static_cast<double>(ip_bytes * 8) / conditions_.capacity_mbps;
  const double end_us = std::max(*queue_end_us_, now_us + shared_delay_us);
  if (draw_loss(end_us)) {
    ++counters_.loss_drop_count;
    return std::nullopt;
  }

  const double delay_us = (conditions_.delay_ms + conditions_.jitter_ms * draw_uniform()) * 1000;
  const TimePoint arrival(Duration(std::llround(end_us + delay_us)));
  if (conditions_.reorder_percent > 0 && draw_uniform() * 100 < conditions_.reorder_percent) {
    return arrival;
  }
  last_arrival_ = std::max(last_arrival_, arrival);
  return last_arrival_;
}

double LinkModel::draw_uniform() {
  return static_cast<double>(random_() >> 11) * 0x1p-53;
}

bool LinkModel::draw_loss(double time_us) {
  const double loss_ratio = conditions_.loss_percent / 100;
  if (loss_ratio <= 0 || loss_ratio >= 1) {
    return loss_ratio >= 1;
  }
  // A two-state Markov chain relaxes toward its stationary distribution. `correlation` is the
  // weight that the previous state retains; 0 gives independent loss.
  double correlation = 0;
  if (burst_sample_time_us_ && conditions_.loss_burst_ms > 0) {
    const double elapsed_ms = (time_us - *burst_sample_time_us_) / 1000;
    correlation = std::exp(-elapsed_ms / (conditions_.loss_burst_ms * (1 - loss_ratio)));
  } else if (burst_sample_time_us_ && conditions_.loss_burst_packets > 1) {
    correlation = std::max(0.0, 1 - 1 / (conditions_.loss_burst_packets * (1 - loss_ratio)));
  }
  burst_sample_time_us_ = time_us;
  is_in_burst_ = draw_uniform() < loss_ratio + correlation * ((is_in_burst_ ? 1 : 0) - loss_ratio);
  return is_in_burst_;
}

}  // namespace zephyr
