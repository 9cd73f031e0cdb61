#include "link/symbol.h"

#include <boost/endian/conversion.hpp>

namespace zephyr {

static_assert(max_packet_bytes < 1U << record_size_bits);

size_t Symbol::append_slice(const PendingPacketPtr& pending, size_t offset) {
  const OutgoingPacket& packet = pending->packet;
  size += offset == 0 ? start_header_bytes : continuation_header_bytes;
  const size_t slice_size = std::min<size_t>(packet.get_size() - offset, capacity - size);
  size += slice_size;
  if (!has_room()) {
    size = capacity;  // Padding keeps the datagrams of a train equal in size.
  }
  slices.push_back({pending, static_cast<uint16_t>(offset), static_cast<uint16_t>(slice_size)});
  traffic_class = std::min(traffic_class, packet.traffic_class);
  deadline = std::max(deadline, packet.deadline);
  const bool is_media = packet.traffic_class == TrafficClass::media;
  // A viewer waits for the whole of a fetched group of pictures, which spans hundreds of symbols.
  const bool is_protected = is_media || (packet.prefers_parity && !packet.is_replay);
  path_coding = std::min(path_coding, is_protected ? packet.path_coding : PathCoding::source);
  if (is_media) {
    shed_priority = std::max(shed_priority, packet.shed_priority);
  }
  if (is_protected) {
    prefers_parity |= packet.prefers_parity;
    is_transit |= packet.is_transit;
    if (packet.deadline - packet.downstream_delay < due_time) {
      due_time = packet.deadline - packet.downstream_delay;
      downstream_delay = packet.downstream_delay;
    }
  }
  return slice_size;
}

bool Symbol::has_only_media() const {
  return std::ranges::all_of(slices, [](const Slice& slice) {
    return slice.pending->packet.traffic_class == TrafficClass::media;
  });
}

void Symbol::write_bytes(uint8_t* output) const {
  uint8_t* const output_end = output + size;
  boost::endian::store_big_u32(output, id);
  output += symbol_id_bytes;
  for (const Slice& slice : slices) {
    const OutgoingPacket& packet = slice.pending->packet;
    const unsigned kind =
        slice.offset == 0 ? std::to_underlying(packet.traffic_class) : continuation_kind;
    boost::endian::store_big_u16(output, kind << record_size_bits | packet.get_size());
    if (slice.offset == 0) {
      boost::endian::store_big_u24(
          output + 2, packet.deadline.time_since_epoch().count() >> deadline_unit_shift);
      output += start_header_bytes;
    } else {
      boost::endian::store_big_u16(output + 2, slice.offset);
      output += continuation_header_bytes;
    }
    const size_t header_size = packet.header.size();
    const size_t begin = slice.offset;
    const size_t end = begin + slice.size;
    if (begin < header_size) {
      output = std::copy(packet.header.data() + begin,
                         packet.header.data() + std::min(end, header_size), output);
    }
    if (end > header_size) {
      output = std::copy(packet.payload.data() + (std::max(begin, header_size) - header_size),
                         packet.payload.data() + (end - header_size), output);
    }
  }
  std::fill(output, output_end, 0);
}

}  // namespace zephyr
