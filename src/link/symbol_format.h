#pragma once

#include <array>

#include "base/time.h"
#include "wire/aead.h"
#include "wire/datagram.h"

// A symbol is the unit of retransmission and of parity: an id followed by records, each of which
// holds a packet or a part of one. docs/internals/links.md specifies the format.

namespace zephyr {

/// Starts the plaintext of a data or parity datagram.
struct BlockHeader {
  /// 0 in a data datagram that no parity covers.
  uint32_t block_id = 0;
  /// Among the block's source symbols, or among its parity symbols.
  uint8_t index = 0;
  /// 0 in a data datagram, which is sent before its block closes.
  uint8_t source_count = 0;
};

inline constexpr uint32_t max_block_id = 0xff'ffff;
inline constexpr size_t block_header_bytes = 5;
/// From protocol version 3, a data datagram can end with a report. Its size then replaces
/// `BlockHeader::source_count`.
inline constexpr size_t embedded_report_size_offset = 4;
inline constexpr size_t max_embedded_report_bytes = UINT8_MAX;
inline constexpr size_t max_plaintext_bytes =
    max_datagram_bytes - datagram_header_bytes - aead_tag_bytes;
inline constexpr size_t max_symbol_bytes = max_plaintext_bytes - block_header_bytes;
inline constexpr size_t symbol_id_bytes = 4;

/// The UDP payload that fits every path: an MTU of 1,280 with IPv6 and UDP headers.
inline constexpr size_t base_datagram_bytes = 1232;

constexpr size_t get_symbol_capacity(size_t datagram_bytes) {
  return max_symbol_bytes - (max_datagram_bytes - datagram_bytes);
}

/// A record starts with a 2-bit kind and the 14-bit size of the whole packet; size 0 is padding.
inline constexpr int record_size_bits = 14;
/// The kind of a record that starts a packet is the packet's `TrafficClass`.
inline constexpr unsigned continuation_kind = 3;
inline constexpr size_t start_header_bytes = 5;
inline constexpr size_t continuation_header_bytes = 4;
inline constexpr size_t max_continuation_bytes =
    max_symbol_bytes - symbol_id_bytes - continuation_header_bytes;

/// A receiver finds a packet's first symbol by dividing a continuation's offset by
/// `max_continuation_bytes`. With a `capacity` below `max_symbol_bytes`, that is correct only if
/// the first record holds at least the bytes by which the continuations before the last fall short.
constexpr bool can_address_continuations(size_t packet_size, size_t first_record_bytes,
                                         size_t capacity) {
  const size_t shortfall = max_symbol_bytes - capacity;
  return shortfall == 0 || packet_size <= first_record_bytes ||
         (packet_size - first_record_bytes - 1) / (max_continuation_bytes - shortfall) *
                 shortfall <=
             first_record_bytes;
}

/// The continuations of a larger packet need `max_datagram_bytes` on every path.
inline constexpr size_t max_base_packet_bytes = 10'763;
static_assert(can_address_continuations(max_base_packet_bytes,
                                        get_symbol_capacity(base_datagram_bytes) - symbol_id_bytes -
                                            start_header_bytes,
                                        get_symbol_capacity(base_datagram_bytes)));

/// A deadline travels as the low 24 bits of the sender's clock, in units of 64 us.
inline constexpr int deadline_bits = 24;
inline constexpr int deadline_unit_shift = 6;

/// A receiver keeps a block's symbols this long.
inline constexpr Duration block_retention = 400ms;
/// Parity that leaves later after its first source might find the block dropped.
inline constexpr Duration max_parity_age = block_retention - 80ms;

using SymbolBuffer = std::array<uint8_t, max_symbol_bytes>;

/// The IP bytes of a datagram with `plaintext_size` bytes of plaintext.
constexpr size_t get_wire_size(size_t plaintext_size) {
  return ip_udp_header_bytes + datagram_header_bytes + plaintext_size + aead_tag_bytes;
}

}  // namespace zephyr
