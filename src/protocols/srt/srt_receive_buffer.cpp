#include "protocols/srt/srt_receive_buffer.h"

#include <algorithm>
#include <ranges>

namespace zephyr {

void SrtReceiveBuffer::add_packet(int64_t sequence, SrtDataPacket packet, TimePoint arrival_time,
                                  TimePoint now) {
  if (sequence < next_sequence_) {
    return;
  }
  const auto successor = entries_.upper_bound(sequence);
  const bool is_reordered = successor != entries_.end();
  const Detection detection =
      is_reordered ? successor->second.detection : Detection{arrival_time, now};
  entries_.try_emplace(successor, sequence, Entry{std::move(packet), detection, is_reordered});
}

void SrtReceiveBuffer::abandon_packets(int64_t last_sequence) {
  first_available_sequence_ =
      std::max(first_available_sequence_, std::min(last_sequence + 1, get_end_sequence()));
}

std::optional<SrtMessage> SrtReceiveBuffer::take_message(TimePoint now) {
  if (entries_.empty()) {
    return std::nullopt;
  }
  auto& [sequence, entry] = *entries_.begin();
  const bool follows_loss = sequence > next_sequence_;
  if (follows_loss && sequence > first_available_sequence_ &&
      now < entry.detection.read_time + latency_ && entries_.size() <= max_packet_count_) {
    return std::nullopt;
  }
  TimePoint arrival_time = entry.detection.arrival_time;
  if (entry.is_reordered && last_packet_) {
    const Duration send_interval(
        static_cast<int32_t>(entry.packet.timestamp_us - last_packet_->timestamp_us));
    arrival_time =
        std::min(arrival_time, last_packet_->arrival_time + std::max(send_interval, 0us));
  }
  last_packet_ = {arrival_time, entry.packet.timestamp_us};
  lost_packet_count_ += sequence - next_sequence_;
  next_sequence_ = sequence + 1;
  SrtMessage message{std::move(entry.packet.payload), arrival_time, follows_loss};
  entries_.erase(entries_.begin());
  return message;
}

std::vector<SrtReceiveBuffer::SequenceRange> SrtReceiveBuffer::take_due_requests(
    int64_t first_sequence, Duration repeat_interval, size_t max_range_count, TimePoint now) {
  std::vector<SequenceRange> ranges;
  for (auto& [sequence, entry] :
       std::ranges::subrange(entries_.lower_bound(first_sequence), entries_.end())) {
    if (ranges.size() == max_range_count) {
      break;
    }
    if (sequence > first_sequence && entry.detection.last_request_time <= now - repeat_interval) {
      ranges.push_back({first_sequence, sequence - 1});
      entry.detection.last_request_time = now;
    }
    first_sequence = sequence + 1;
  }
  return ranges;
}

}  // namespace zephyr
