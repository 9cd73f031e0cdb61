#include "link/packet_assembler.h"

#include <boost/endian/conversion.hpp>
#include <cstring>

#include "base/prefetch.h"
#include "base/slab.h"
#include "link/symbol_format.h"

namespace zephyr {
namespace {

/// The memory for later records loads while the next two datagrams are decrypted.
constexpr size_t prefetch_distance_bytes = 2 * max_datagram_bytes;
constexpr size_t max_partial_bytes = size_t{256} << 20;
constexpr Duration partial_packet_timeout = 5s;
constexpr Duration expiry_interval = 500ms;

/// The truncated deadline wraps after 18 minutes, which a datagram can wait for a paused process.
TimePoint translate_deadline(uint64_t truncated, Duration clock_offset, TimePoint arrival_time) {
  const int64_t arrival_units =
      (arrival_time + clock_offset).time_since_epoch().count() >> deadline_unit_shift;
  const int64_t units =
      arrival_units + get_truncated_distance(truncated, deadline_bits, arrival_units);
  return TimePoint(Duration(units << deadline_unit_shift)) - clock_offset;
}

}  // namespace

bool PacketAssembler::add_symbol(ByteSpan symbol, Duration clock_offset, TimePoint arrival_time,
                                 std::vector<ReceivedPacket>& packets) {
  if (symbol.size() < symbol_id_bytes) {
    return false;
  }
  const uint64_t symbol_id = expand_truncated_value(boost::endian::load_big_u32(symbol.data()), 32,
                                                    received_symbols_.get_end());
  if (!received_symbols_.insert_sequence(symbol_id)) {
    ++counters_.duplicate_symbols;
    return true;
  }
  for (ByteSpan rest = symbol.subspan(symbol_id_bytes); rest.size() > continuation_header_bytes;) {
    const unsigned word = boost::endian::load_big_u16(rest.data());
    const unsigned kind = word >> record_size_bits;
    Record record{.first_symbol_id = symbol_id,
                  .packet_size = word & ((1U << record_size_bits) - 1)};
    if (record.packet_size == 0) {
      break;
    }
    if (kind == continuation_kind) {
      record.offset = boost::endian::load_big_u16(&rest[2]);
      record.first_symbol_id -= record.offset / max_continuation_bytes + 1;
      rest = rest.subspan(continuation_header_bytes);
      if (record.offset == 0 || record.offset >= record.packet_size) {
        return false;
      }
    } else {
      record.traffic_class = static_cast<TrafficClass>(kind);
      record.deadline =
          translate_deadline(boost::endian::load_big_u24(&rest[2]), clock_offset, arrival_time);
      rest = rest.subspan(start_header_bytes);
    }
    record.bytes = rest.first(std::min(rest.size(), record.packet_size - record.offset));
    rest = rest.subspan(record.bytes.size());
    if (!add_record(record, arrival_time, packets)) {
      return false;
    }
  }
  return true;
}

bool PacketAssembler::add_record(const Record& record, TimePoint arrival_time,
                                 std::vector<ReceivedPacket>& packets) {
  PartialPacket whole_packet;
  PartialPacket* packet = &whole_packet;
  if (record.bytes.size() < record.packet_size) {
    if (partial_bytes_ > max_partial_bytes && !partial_packets_.contains(record.first_symbol_id)) {
      ++counters_.overflowed_symbols;
      return true;
    }
    packet = &partial_packets_[record.first_symbol_id];
  }
  if (!packet->buffer) {
    // A packet of another class can live for a minute, and only the first record has the class.
    packet->buffer = record.offset == 0 && record.traffic_class == TrafficClass::media
                         ? allocate_packet_buffer(record.packet_size)
                         : std::make_shared_for_overwrite<uint8_t[]>(record.packet_size);
    packet->size = record.packet_size;
    partial_bytes_ += packet->size;
  } else if (packet->size != record.packet_size) {
    return false;
  }
  uint8_t* const data = packet->buffer.get();
  std::memcpy(data + record.offset, record.bytes.data(), record.bytes.size());
  prefetch_bytes(data + record.offset + prefetch_distance_bytes, record.bytes.size());
  packet->received_bytes += record.bytes.size();
  packet->last_update_time = arrival_time;
  if (record.offset == 0) {
    packet->traffic_class = record.traffic_class;
    packet->deadline = record.deadline;
  }
  if (packet->received_bytes == packet->size) {
    partial_bytes_ -= packet->size;
    packets.push_back({packet->traffic_class, packet->deadline,
                       SharedBytes(std::move(packet->buffer), {data, packet->size})});
    if (packet != &whole_packet) {
      partial_packets_.erase(record.first_symbol_id);
    }
  }
  return true;
}

void PacketAssembler::expire_packets(TimePoint now) {
  if (now < next_expiry_time_) {
    return;
  }
  next_expiry_time_ = now + expiry_interval;
  absl::erase_if(partial_packets_, [&](const auto& entry) {
    const PartialPacket& packet = entry.second;
    const bool is_expired =
        now > std::min(packet.deadline, packet.last_update_time + partial_packet_timeout);
    partial_bytes_ -= is_expired ? packet.size : 0;
    return is_expired;
  });
}

}  // namespace zephyr
