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

/// Two nodes can have several channels, called lanes, so that several threads serve one neighbor.
using LaneIndex = uint8_t;
inline constexpr size_t max_lane_count = 16;
/// The first byte of a further lane's datagram is this flag, the lane and the type; that of lane 0
/// is the version and the type.
inline constexpr uint8_t lane_flag = 0x80;
inline constexpr int lane_shift = 2;

enum class DatagramType : uint8_t { hello, report, data, parity };

/// The clear, authenticated start of every backbone datagram.
struct DatagramHeader {
  DatagramType type = DatagramType::hello;
  NodeId sender;
  /// The low 32 bits of the sender's sequence number.
  uint32_t truncated_sequence = 0;
  LaneIndex lane = 0;
};

/// Writes the first `datagram_header_bytes` of `datagram`.
inline void write_datagram_header(const DatagramHeader& header, MutableByteSpan datagram) {
  assert(datagram.size() >= datagram_header_bytes);
  datagram[0] = (header.lane == 0 ? datagram_version << 4 : lane_flag | header.lane << lane_shift) |
                std::to_underlying(header.type);
  boost::endian::store_big_u16(&datagram[1], pack_node_id(header.sender));
  boost::endian::store_big_u32(&datagram[3], header.truncated_sequence);
}

/// Empty for a truncated datagram or another version. The result is not yet authenticated: use
/// `sender` and `lane` only to select the channel.
inline std::optional<DatagramHeader> parse_datagram_header(ByteSpan datagram) {
  if (datagram.size() < datagram_header_bytes) {
    return std::nullopt;
  }
  const bool has_lane = (datagram[0] ^ lane_flag) >> lane_shift < max_lane_count;
  const auto lane = static_cast<LaneIndex>(has_lane ? (datagram[0] & ~lane_flag) >> lane_shift : 0);
  const auto type = static_cast<uint8_t>(datagram[0] & ((1 << lane_shift) - 1));
  if (lane == 0 && datagram[0] != (datagram_version << 4 | type)) {
    return std::nullopt;
  }
  return DatagramHeader{static_cast<DatagramType>(type),
                        unpack_node_id(boost::endian::load_big_u16(&datagram[1])),
                        boost::endian::load_big_u32(&datagram[3]), lane};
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
