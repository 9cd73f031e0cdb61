#include "protocols/webrtc/transport_feedback.h"

#include <utility>
#include <vector>

#include "base/byte_codec.h"
#include "protocols/counter_unwrapping.h"

namespace zephyr {
namespace {

using ReferenceTime = std::chrono::duration<int64_t, std::ratio<64, 1000>>;
constexpr Duration delta_unit = 250us;

enum class PacketStatus : uint8_t { lost, small_delta, large_delta };

/// Writes status vector chunks with two-bit symbols.
void write_status_chunks(const std::vector<PacketStatus>& statuses, ByteWriter& writer) {
  constexpr size_t symbols_per_chunk = 7;
  for (size_t first = 0; first < statuses.size(); first += symbols_per_chunk) {
    uint64_t chunk = 3;
    for (size_t index = first; index < first + symbols_per_chunk; ++index) {
      chunk = chunk << 2 | (index < statuses.size() ? std::to_underlying(statuses[index]) : 0);
    }
    writer.write_uint<2>(chunk);
  }
}

}  // namespace

void TransportFeedback::record_arrival(uint16_t sequence, TimePoint arrival_time) {
  next_sequence_ = next_sequence_.value_or(sequence);
  const int64_t extended_sequence = unwrap_counter<16>(sequence, *next_sequence_);
  if (extended_sequence >= *next_sequence_) {
    arrival_times_.emplace(extended_sequence, arrival_time);
  }
}

Bytes TransportFeedback::create_report() {
  const auto [first_received, first_time] = *arrival_times_.begin();
  const int64_t base = std::max(*next_sequence_, first_received - max_reported_packet_count + 1);
  const auto reference_time = std::chrono::floor<ReferenceTime>(first_time.time_since_epoch());

  std::vector<PacketStatus> statuses;
  Bytes deltas;
  ByteWriter delta_writer(deltas);
  TimePoint reported_time(reference_time);
  for (auto entry = arrival_times_.begin();
       entry != arrival_times_.end() && entry->first - base < max_reported_packet_count;
       entry = arrival_times_.erase(entry)) {
    const int64_t delta =
        std::clamp<int64_t>((entry->second - reported_time) / delta_unit, INT16_MIN, INT16_MAX);
    reported_time += delta * delta_unit;
    statuses.resize(entry->first - base, PacketStatus::lost);
    if (delta >= 0 && delta <= UINT8_MAX) {
      statuses.push_back(PacketStatus::small_delta);
      delta_writer.write_uint<1>(delta);
    } else {
      statuses.push_back(PacketStatus::large_delta);
      delta_writer.write_uint<2>(delta);
    }
  }
  next_sequence_ = base + std::ssize(statuses);

  Bytes body;
  ByteWriter writer(body);
  writer.write_uint<2>(base);
  writer.write_uint<2>(statuses.size());
  writer.write_uint<3>(reference_time.count());
  writer.write_uint<1>(report_count_++);
  write_status_chunks(statuses, writer);
  writer.write_bytes(deltas);
  return body;
}

}  // namespace zephyr
