#include "protocols/srt/srt_acknowledger.h"

#include <algorithm>
#include <utility>

#include "base/byte_codec.h"
#include "protocols/srt/srt_handshake.h"

namespace zephyr {
namespace {

/// The caller sends a packet whose sequence number is a multiple of this, and the next one, without
/// pacing.
constexpr int64_t pair_interval_packets = 16;
constexpr Duration rate_window = 250ms;

}  // namespace

void SrtAcknowledger::record_data_packet(int64_t sequence, size_t size, TimePoint arrival_time) {
  ++window_packet_count_;
  window_byte_count_ += size;
  if (last_arrival_ && last_arrival_->first + 1 == sequence &&
      last_arrival_->first % pair_interval_packets == 0) {
    pair_intervals_[pair_count_++ % pair_intervals_.size()] =
        std::max(arrival_time - last_arrival_->second, 1us);
  }
  last_arrival_ = {sequence, arrival_time};
}

void SrtAcknowledger::handle_reply(uint32_t number, TimePoint arrival_time) {
  SentAcknowledgement& sent = sent_acknowledgements_[number % sent_acknowledgements_.size()];
  if (number == 0 || sent.number != number) {
    return;
  }
  sent.number = 0;
  is_confirmed_ |= number == last_number_;
  const Duration sample = std::max(arrival_time - sent.time, 1us);
  if (std::exchange(has_round_trip_sample_, true)) {
    round_trip_variation_ +=
        (std::chrono::abs(sample - round_trip_time_) - round_trip_variation_) / 4;
    round_trip_time_ += (sample - round_trip_time_) / 8;
  } else {
    round_trip_time_ = sample;
    round_trip_variation_ = sample / 2;
  }
}

std::optional<SrtControlPacket> SrtAcknowledger::create_acknowledgement(int64_t next_sequence,
                                                                        TimePoint now) {
  const TimePoint last_send_time =
      sent_acknowledgements_[last_number_ % sent_acknowledgements_.size()].time;
  if (next_sequence == last_sequence_ &&
      (is_confirmed_ || now < last_send_time + get_retransmission_timeout())) {
    return std::nullopt;
  }
  last_sequence_ = next_sequence;
  is_confirmed_ = false;
  last_number_ = last_number_ % srt_sequence_mask + 1;
  sent_acknowledgements_[last_number_ % sent_acknowledgements_.size()] = {last_number_, now};
  if (const Duration elapsed = now - window_start_time_; elapsed >= rate_window) {
    packets_per_second_ = std::exchange(window_packet_count_, 0) * Duration(1s) / elapsed;
    bytes_per_second_ = std::exchange(window_byte_count_, 0) * Duration(1s) / elapsed;
    window_start_time_ = now;
  }

  SrtControlPacket packet{.type = SrtControlType::acknowledgement, .argument = last_number_};
  ByteWriter writer(packet.body);
  writer.write_uint<4>(next_sequence & srt_sequence_mask);
  writer.write_uint<4>(round_trip_time_.count());
  writer.write_uint<4>(round_trip_variation_.count());
  writer.write_uint<4>(srt_flow_window_packets);
  writer.write_uint<4>(packets_per_second_);
  writer.write_uint<4>(estimate_capacity_packets_per_second());
  writer.write_uint<4>(bytes_per_second_);
  return packet;
}

uint64_t SrtAcknowledger::estimate_capacity_packets_per_second() const {
  auto intervals = pair_intervals_;
  const std::span samples = std::span(intervals).first(std::min(pair_count_, intervals.size()));
  if (samples.empty()) {
    return packets_per_second_;
  }
  const auto median = samples.begin() + std::ssize(samples) / 2;
  std::ranges::nth_element(samples, median);
  return std::max<uint64_t>(1s / *median, packets_per_second_);
}

}  // namespace zephyr
