#include "wire/datagram.h"

#include <boost/endian/conversion.hpp>
#include <cassert>

namespace zephyr {

void write_datagram_header(const DatagramHeader& header, MutableByteSpan datagram) {
  assert(datagram.size() >= datagram_header_bytes);
  datagram[0] = datagram_version << 4 | std::to_underlying(header.type);
  boost::endian::store_big_u16(&datagram[1], pack_node_id(header.sender));
  boost::endian::store_big_u32(&datagram[3], header.truncated_sequence);
}

std::optional<DatagramHeader> parse_datagram_header(ByteSpan datagram) {
  if (datagram.size() < datagram_header_bytes || datagram[0] >> 4 != datagram_version) {
    return std::nullopt;
  }
  const auto type = static_cast<DatagramType>(datagram[0] & 0x0f);
  if (type > DatagramType::parity) {
    return std::nullopt;
  }
  return DatagramHeader{type, unpack_node_id(boost::endian::load_big_u16(&datagram[1])),
                        boost::endian::load_big_u32(&datagram[3])};
}

}  // namespace zephyr
