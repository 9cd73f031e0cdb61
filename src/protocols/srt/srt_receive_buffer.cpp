#include "protocols/srt/srt_receive_buffer.h"

#include <algorithm>

namespace zephyr {

void SrtReceiveBuffer::add_packet(int64_t sequence, SrtDataPacket packet, TimePoint arrival_time,
                                  TimePoint now) {
  if (sequence < next_sequence_ || entries_.contains(sequence)) {
    return;
  }
  const auto successor = entries_.upper_bound(sequence);
  const bool is_reordered = successor != entries_.end();
  const Detection detection =
      is_reordered ? successor->second.detection : Detection{arrival_time, now};
  const auto entry =
      entries_.try_emplace(successor, sequence, Entry{std::move(packet), detection, is_reordered});
  if (find_gap_start(entry) < sequence) {
    gaps_.emplace(detection.last_request_time, sequence);
  }
  if (is_reordered && successor->first == sequence + 1) {
    gaps_.erase({detection.last_request_time, successor->first});
  }
}

int64_t SrtReceiveBuffer::find_gap_start(EntryIterator entry) const {
  return entry == entries_.begin() ? next_sequence_ : std::prev(entry)->first + 1;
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
  gaps_.erase({entry.detection.last_request_time, sequence});
  entries_.erase(entries_.begin());
  return message;
}

std::vector<SrtReceiveBuffer::SequenceRange> SrtReceiveBuffer::take_due_requests(
    TimePoint max_request_time, size_t max_range_count, TimePoint now) {
  std::vector<SequenceRange> ranges;
  while (ranges.size() < max_range_count && !gaps_.empty() &&
         gaps_.begin()->first <= max_request_time) {
    const auto entry = entries_.find(gaps_.extract(gaps_.begin()).value().second);
    ranges.push_back({find_gap_start(entry), entry->first - 1});
    entry->second.detection.last_request_time = now;
  }
  for (const SequenceRange& range : ranges) {
    gaps_.emplace(now, range.last + 1);
  }
  std::ranges::sort(ranges, {}, &SequenceRange::first);
  return ranges;
}

}  // namespace zephyr
