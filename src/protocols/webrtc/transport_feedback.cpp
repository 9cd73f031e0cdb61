#include "protocols/webrtc/transport_feedback.h"

#include <utility>
#include <vector>

#include "base/byte_codec.h"
#include "protocols/counter_unwrapping.h"

namespace zephyr {
namespace {

using ReferenceTime = TransportReport::ReferenceTime;
constexpr Duration delta_unit = 250us;

enum class PacketStatus : uint8_t { lost, small_delta, large_delta, reserved };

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

/// Appends the statuses of a run-length chunk or a status vector chunk, up to `status_count`.
void read_status_chunk(uint64_t chunk, size_t status_count, std::vector<PacketStatus>& statuses) {
  constexpr int vector_bit_count = 14;
  if (chunk >> 15 == 0) {
    statuses.resize(std::min(statuses.size() + (chunk & 0x1fff), status_count),
                    static_cast<PacketStatus>(chunk >> 13));
    return;
  }
  const int symbol_bits = (chunk >> vector_bit_count & 1) != 0 ? 2 : 1;
  for (int shift = vector_bit_count - symbol_bits; shift >= 0 && statuses.size() < status_count;
       shift -= symbol_bits) {
    statuses.push_back(static_cast<PacketStatus>(chunk >> shift & ((1U << symbol_bits) - 1)));
  }
}

}  // namespace

std::optional<TransportReport> parse_transport_report(ByteSpan body, size_t max_status_count) {
  ByteReader reader(body);
  TransportReport report{.base_sequence = static_cast<uint16_t>(reader.read_uint<2>())};
  const size_t status_count = reader.read_uint<2>();
  report.reference_time = static_cast<uint32_t>(reader.read_uint<4>() >> 8);
  if (status_count > max_status_count) {
    return std::nullopt;
  }
  std::vector<PacketStatus> statuses;
  while (statuses.size() < status_count && reader.is_valid()) {
    read_status_chunk(reader.read_uint<2>(), status_count, statuses);
  }
  Duration offset{};
  for (const PacketStatus status : statuses) {
    if (status == PacketStatus::reserved) {
      return std::nullopt;
    }
    if (status != PacketStatus::lost) {
      offset += delta_unit * (status == PacketStatus::small_delta
                                  ? static_cast<int64_t>(reader.read_uint<1>())
                                  : static_cast<int16_t>(reader.read_uint<2>()));
    }
    report.arrival_offsets.push_back(status == PacketStatus::lost ? std::nullopt
                                                                  : std::optional(offset));
  }
  return reader.is_valid() ? std::optional(std::move(report)) : std::nullopt;
}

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
