#include "protocols/webrtc/rtp_reorder_buffer.h"

#include "protocols/counter_unwrapping.h"

namespace zephyr {

void RtpReorderBuffer::insert_packet(const RtpHeader& header, ByteSpan payload,
                                     TimePoint arrival_time) {
  if (!next_sequence_) {
    next_sequence_ = end_sequence_ = header.sequence;
  }
  const int64_t sequence = unwrap_counter<16>(header.sequence, end_sequence_);
  if (sequence < *next_sequence_) {
    return;
  }
  // A longer hole cannot be repaired in time, and costs less as one keyframe.
  if (sequence - end_sequence_ <= static_cast<int64_t>(max_request_count)) {
    for (int64_t missing = end_sequence_; missing < sequence; ++missing) {
      request_times_.emplace(missing, arrival_time);
    }
  }
  end_sequence_ = std::max(end_sequence_, sequence + 1);
  request_times_.erase(sequence);
  packets_.try_emplace(sequence, header, to_bytes(payload), arrival_time);
}

std::optional<OrderedPacket> RtpReorderBuffer::pop_packet(TimePoint now) {
  if (packets_.empty()) {
    return std::nullopt;
  }
  const auto first = packets_.begin();
  const bool follows_loss = first->first != *next_sequence_;
  if (follows_loss && now < first->second.arrival_time + max_wait_ &&
      end_sequence_ - *next_sequence_ < max_sequence_span) {
    return std::nullopt;
  }
  next_sequence_ = first->first + 1;
  request_times_.erase(request_times_.begin(), request_times_.lower_bound(first->first));
  OrderedPacket packet = std::move(packets_.extract(first).mapped());
  packet.follows_loss = follows_loss;
  return packet;
}

std::vector<uint16_t> RtpReorderBuffer::collect_requests(TimePoint now) {
  std::vector<uint16_t> sequences;
  for (auto& [sequence, request_time] : request_times_) {
    if (request_time <= now && sequences.size() < max_request_count) {
      request_time = now + request_interval;
      sequences.push_back(static_cast<uint16_t>(sequence));
    }
  }
  return sequences;
}

std::set<uint32_t> RtpReorderBuffer::collect_timestamps() const {
  std::set<uint32_t> timestamps;
  for (const auto& [sequence, packet] : packets_) {
    if (!packet.payload.empty()) {
      timestamps.insert(packet.header.timestamp);
    }
  }
  return timestamps;
}

}  // namespace zephyr
