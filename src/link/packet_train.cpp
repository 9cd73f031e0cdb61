#include "link/packet_train.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "wire/datagram.h"

namespace zephyr {
namespace {

constexpr Duration min_train_duration = 10ms;
/// The longest train still fits into the buffer of a link.
constexpr Duration max_train_jitter = 15ms;
constexpr double train_jitter_factor = 2.5;
constexpr double jitter_sample_weight = 1.0 / 128;
/// A correct estimate is up to 10% below the capacity, and the site's sum of estimates varies more.
constexpr double disproof_factor = 1.5;

}  // namespace

PacketTrain::PacketTrain(double phase, TimePoint now) : phase_(phase), update_time_(now) {}

void PacketTrain::update_rates(double padding_bps, double link_bps, double train_bps,
                               TimePoint now) {
  const Duration elapsed = now - std::exchange(update_time_, now);
  link_bps_ = link_bps;
  train_bps_ = train_bps;
  is_enabled_ = padding_bps > 0 && link_bps > 0;
  if (is_enabled_) {
    phase_ += padding_bps * to_seconds(elapsed) /
              std::max(link_bps * to_seconds(get_duration()), 8.0 * max_datagram_bytes);
  }
}

void PacketTrain::record_jitter(Duration queue_delay) {
  jitter_s_.add_sample(to_seconds(std::min(queue_delay, max_train_jitter)), jitter_sample_weight);
}

Duration PacketTrain::get_duration() const {
  return std::max(min_train_duration, from_seconds(train_jitter_factor * jitter_s_.get_mean()));
}

size_t PacketTrain::get_due_bytes() const {
  return is_enabled_ && phase_ >= 1 && !unacknowledged_train_
             ? static_cast<size_t>(std::ceil(train_bps_ * to_seconds(get_duration()) / 8))
             : 0;
}

void PacketTrain::record_train(size_t wire_bytes, uint64_t end_sequence, TimePoint now) {
  unacknowledged_train_ = {wire_bytes, end_sequence, now};
  phase_ = 0;
}

bool PacketTrain::add_sample(const DeliverySample& sample, uint64_t end_sequence,
                             Duration queue_delay) {
  const auto lost_bytes = static_cast<int64_t>(sample.sent_bytes - sample.delivered_bytes);
  if (!unacknowledged_train_ || sample.send_time < unacknowledged_train_->send_time) {
    previous_lost_bytes_ = lost_bytes;
    return false;
  }
  if (end_sequence < unacknowledged_train_->end_sequence) {
    return false;
  }
  const SentTrain train = *std::exchange(unacknowledged_train_, std::nullopt);
  const auto delivered_bytes = static_cast<double>(train.wire_bytes) -
                               static_cast<double>(lost_bytes - previous_lost_bytes_);
  // Other traffic, jitter and a later datagram in `sample` only lengthen this time.
  const Duration delivery_time = sample.send_time - train.send_time + queue_delay;
  return 8 * delivered_bytes > disproof_factor * link_bps_ * to_seconds(delivery_time);
}

}  // namespace zephyr
