#include "protocols/srt/srt_timestamp_corrector.h"

#include <algorithm>
#include <utility>

namespace zephyr {
namespace {

/// A longer delay of every packet in this time is clock drift or a new path, and no backlog.
constexpr Duration window_duration = 10s;
constexpr uint32_t recent_packet_count = max_srt_fec_matrix_packets;

/// Sequence numbers have 31 bits.
int32_t subtract_sequences(uint32_t first, uint32_t second) {
  return static_cast<int32_t>((first - second) << 1) >> 1;
}

}  // namespace

SrtTimestampCorrector::SrtTimestampCorrector(uint32_t handshake_timestamp,
                                             int64_t handshake_read_time)
    : origin_time_(handshake_read_time - handshake_timestamp) {}

void SrtTimestampCorrector::set_filter_config(std::string_view filter_config) {
  has_filter_config_ = true;
  matrix_ = parse_srt_fec_matrix(filter_config);
}

uint32_t SrtTimestampCorrector::correct_data_timestamp(
    uint32_t sequence, uint32_t timestamp, int64_t read_time,
    const std::function<std::optional<Duration>()>& read_socket_delay) {
  const bool is_newest =
      recent_timestamps_.empty() || subtract_sequences(sequence, last_sequence_) > 0;
  if (is_newest) {
    update_correction(timestamp, read_time);
  }
  // libsrt would take a timestamp before 0 for an approaching wrap.
  const uint32_t undelayed_timestamp = get_undelayed_timestamp(read_time);
  const auto raw_delay = static_cast<int32_t>(undelayed_timestamp - (timestamp - correction_));
  const Duration delay(
      std::max<int64_t>(std::min<int64_t>(raw_delay, read_time - origin_time_), 0));
  postponement_ = {};
  if (const std::optional<Duration> socket_delay = delay > latency_ ? read_socket_delay() : 0s;
      is_newest && socket_delay) {
    const TimePoint now{Duration(read_time)};
    const TimePoint ingest_time = ingest_time_estimator_.estimate_ingest_time(
        now - *socket_delay, (now - delay).time_since_epoch(), now);
    postponement_ = std::max(ingest_time - (now - delay), latency_) - latency_;
  }
  timestamp = undelayed_timestamp - static_cast<uint32_t>((delay - postponement_).count());
  // A retransmitted or reordered packet must have the timestamp that its parity assumes.
  const uint32_t age = assign_timestamps(sequence, timestamp);
  return matrix_.column_count > 0 && age < recent_packet_count
             ? recent_timestamps_[sequence % recent_packet_count]
             : timestamp;
}

void SrtTimestampCorrector::update_correction(uint32_t timestamp, int64_t read_time) {
  const uint32_t needed_correction = timestamp - get_undelayed_timestamp(read_time);
  const auto raise_correction = [needed_correction](uint32_t& correction) {
    correction += std::max(static_cast<int32_t>(needed_correction - correction), 0);
  };
  // The caller's clock has stepped back, or the last packet was early: this one has its delay.
  if (window_ && static_cast<int32_t>(timestamp - last_timestamp_) < 0) {
    correction_ += needed_correction - (last_timestamp_ - get_undelayed_timestamp(last_read_time_));
    window_.reset();
  }
  last_timestamp_ = timestamp;
  last_read_time_ = read_time;
  // Both clocks must have advanced: a pause of the relay or a backlog advances only one.
  if (window_ && Duration(read_time - window_->start_read_time) >= window_duration &&
      std::chrono::abs(Duration(static_cast<int32_t>(timestamp - window_->start_timestamp))) >=
          window_duration) {
    correction_ = std::exchange(window_, std::nullopt)->correction;
  }
  window_ = window_.value_or(Window{timestamp, read_time, needed_correction});
  raise_correction(window_->correction);
  raise_correction(correction_);
}

std::optional<uint32_t> SrtTimestampCorrector::compute_parity_timestamp(uint32_t last_sequence,
                                                                        bool is_row,
                                                                        int64_t read_time) {
  const uint32_t age = assign_timestamps(last_sequence, get_undelayed_timestamp(read_time));
  const uint32_t packet_count = is_row ? matrix_.column_count : matrix_.row_count;
  const uint32_t stride = is_row ? 1 : matrix_.column_count;
  if (matrix_.column_count == 0 || age + uint64_t{packet_count} * stride > recent_packet_count) {
    return std::nullopt;
  }
  uint32_t parity = 0;
  for (uint32_t index = 0; index < packet_count; ++index) {
    parity ^= recent_timestamps_[(last_sequence - index * stride) % recent_packet_count];
  }
  return parity;
}

uint32_t SrtTimestampCorrector::assign_timestamps(uint32_t sequence, uint32_t timestamp) {
  if (recent_timestamps_.empty()) {
    recent_timestamps_.assign(recent_packet_count, timestamp);
    last_sequence_ = sequence;
  }
  const int32_t step = subtract_sequences(sequence, last_sequence_);
  if (step <= 0) {
    return -step;
  }
  for (uint32_t index = 0; index < std::min<uint32_t>(step, recent_packet_count); ++index) {
    recent_timestamps_[(sequence - index) % recent_packet_count] = timestamp;
  }
  last_sequence_ = sequence;
  return 0;
}

}  // namespace zephyr
