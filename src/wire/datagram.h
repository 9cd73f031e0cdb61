#pragma once

#include <boost/endian/conversion.hpp>
#include <cassert>
#include <optional>

#include "base/bytes.h"
#include "base/ids.h"

namespace zephyr {

/// The largest UDP payload on the backbone; with IPv6 and UDP headers it fits an MTU of 1,500.
inline constexpr size_t max_datagram_bytes = 1400;

/// IPv4 and UDP headers, which count against a link's capacity.
inline constexpr size_t ip_udp_header_bytes = 28;

inline constexpr uint8_t datagram_version = 1;
inline constexpr size_t datagram_header_bytes = 7;

enum class DatagramType : uint8_t { hello, report, data, parity };

/// The clear, authenticated start of every backbone datagram.
struct DatagramHeader {
  DatagramType type = DatagramType::hello;
  NodeId sender;
  /// The low 32 bits of the sender's sequence number.
  uint32_t truncated_sequence = 0;
};

/// Writes the first `datagram_header_bytes` of `datagram`.
inline void write_datagram_header(const DatagramHeader& header, MutableByteSpan datagram) {
  assert(datagram.size() >= datagram_header_bytes);
  datagram[0] = datagram_version << 4 | std::to_underlying(header.type);
  boost::endian::store_big_u16(&datagram[1], pack_node_id(header.sender));
  boost::endian::store_big_u32(&datagram[3], header.truncated_sequence);
}

/// Empty for a truncated datagram or another version. The result is not yet authenticated: use
/// `sender` only to select the channel.
inline std::optional<DatagramHeader> parse_datagram_header(ByteSpan datagram) {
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

/// The signed distance from `reference` to the nearest value whose low `bit_count` bits are
/// `truncated`.
constexpr int64_t get_truncated_distance(uint64_t truncated, int bit_count, uint64_t reference) {
  const int shift = 64 - bit_count;
  return static_cast<int64_t>((truncated - reference) << shift) >> shift;
}

/// The non-negative value nearest to `reference` whose low `bit_count` bits are `truncated`.
constexpr uint64_t expand_truncated_value(uint64_t truncated, int bit_count, uint64_t reference) {
  const int64_t distance = get_truncated_distance(truncated, bit_count, reference);
  const uint64_t value = reference + distance;
  return distance < 0 && value > reference ? truncated : value;
}

/// Receives the datagrams that a sans-I/O core emits.
class DatagramSink {
 public:
  virtual ~DatagramSink() = default;

  /// Queues a datagram of `size` bytes and returns its memory, which the caller fills before it
  /// calls the sink again or returns.
  virtual MutableByteSpan allocate_datagram(NodeId destination, size_t size) = 0;
};

}  // namespace zephyr
