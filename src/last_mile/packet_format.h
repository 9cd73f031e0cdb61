#pragma once

#include <array>
#include <bit>
#include <bitset>
#include <boost/endian/conversion.hpp>
#include <cassert>
#include <optional>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"

/// The packets of a `MediaSession`; see docs/internals/last-mile.md.
namespace zephyr::last_mile {

/// With QUIC's overhead this fits the minimum MTU of IPv6.
inline constexpr size_t max_packet_bytes = 1196;
inline constexpr size_t max_block_span = 128;
inline constexpr size_t max_parity_count = 128;
/// The type and the packet number.
inline constexpr size_t packet_header_bytes = 5;
inline constexpr size_t source_header_bytes = packet_header_bytes + 4;
inline constexpr size_t max_parity_header_bytes = source_header_bytes + 2 + max_block_span / 8;
inline constexpr size_t max_symbol_bytes = max_packet_bytes - max_parity_header_bytes;
/// Each entry takes up to 3 bytes.
inline constexpr size_t max_feedback_entry_count = 380;

enum class PacketType : uint8_t {
  source = 1,
  parity = 2,
  padding = 3,
  feedback = 4,
  probe = 5,
  alarm = 6
};

inline bool is_feedback_packet(ByteSpan packet) {
  return !packet.empty() && packet.front() == std::to_underlying(PacketType::feedback);
}

/// In the type byte: the next packet may take `MediaSender::long_keepalive_interval`.
inline constexpr uint8_t long_interval_flag = 0x80;

inline bool announces_long_interval(ByteSpan packet) {
  return !packet.empty() && (packet.front() & long_interval_flag) != 0;
}

/// These two never reach a `MediaSession`. An edge echoes a client's probe. It sends an alarm to a
/// native client whose packets have stopped arriving.
inline constexpr std::array<uint8_t, 1> probe_packet{std::to_underlying(PacketType::probe)};
/// An edge may send three times this to a new address. Its two path challenges then have their
/// full size, and need no second round trip.
inline constexpr std::array<uint8_t, 820> probe_padding{};
inline constexpr std::array<uint8_t, 1> alarm_packet{std::to_underlying(PacketType::alarm)};

/// An independently ordered sequence of messages.
enum class Lane : uint8_t { live, bulk };

/// Bit `n` stands for the symbol `n` after the block's first.
using BlockMask = std::bitset<max_block_span>;

inline size_t get_varint_size(uint64_t value) {
  return (std::bit_width(value | 1) + 6) / 7;
}

/// Builds one packet or symbol without allocation. The caller keeps within `max_packet_bytes`.
class PacketWriter {
 public:
  void write_byte(uint8_t value) { bytes_[size_++] = value; }
  /// Writes the low 32 bits.
  void write_number(uint64_t value) {
    boost::endian::store_big_u32(extend_bytes(4), static_cast<uint32_t>(value));
  }
  void write_varint(uint64_t value) {
    uint8_t* output = extend_bytes(get_varint_size(value));
    for (; value >= 0x80; value >>= 7) {
      *output++ = static_cast<uint8_t>(value | 0x80);
    }
    *output = static_cast<uint8_t>(value);
  }
  void write_bytes(ByteSpan bytes) {
    std::copy_n(bytes.data(), bytes.size(), extend_bytes(bytes.size()));
  }
  void write_zeros(size_t count) { std::fill_n(extend_bytes(count), count, 0); }

  [[nodiscard]] ByteSpan get_span() const { return {bytes_.data(), size_}; }
  [[nodiscard]] size_t get_size() const { return size_; }

 private:
  uint8_t* extend_bytes(size_t count) {
    assert(size_ + count <= bytes_.size());
    return bytes_.data() + std::exchange(size_, size_ + count);
  }

  std::array<uint8_t, max_packet_bytes> bytes_;
  size_t size_ = 0;
};

/// A source, parity or padding packet. Numbers are truncated to 32 bits.
struct DataPacket {
  PacketType type = PacketType::padding;
  uint32_t number = 0;
  /// For parity, the first of its block.
  uint32_t symbol_id = 0;
  uint8_t parity_index = 0;
  BlockMask mask;
  ByteSpan symbol;
};

inline void write_data_header(PacketWriter& writer, PacketType type, bool has_long_interval_flag,
                              uint64_t number, uint32_t symbol_id) {
  writer.write_byte(std::to_underlying(type) | (has_long_interval_flag ? long_interval_flag : 0));
  writer.write_number(number);
  if (type != PacketType::padding) {
    writer.write_number(symbol_id);
  }
}

/// Writes the fields that `packet.type` has, and `packet.symbol`.
void write_data_packet(PacketWriter& writer, const DataPacket& packet);
std::optional<DataPacket> parse_data_packet(ByteSpan bytes);

/// The part of one message that a symbol carries.
struct ChunkHeader {
  Lane lane = Lane::live;
  bool is_drop_notice = false;
  uint64_t message_index = 0;
  size_t message_size = 0;
  size_t offset = 0;
  size_t length = 0;

  [[nodiscard]] uint64_t get_message_key() const {
    return message_index << 2 | (lane == Lane::bulk ? 2 : 0) | (is_drop_notice ? 1 : 0);
  }
};

/// An upper bound that is exact for a `length` from 127.
inline size_t get_chunk_header_size(const ChunkHeader& header) {
  return get_varint_size(max_symbol_bytes) + get_varint_size(header.get_message_key()) +
         get_varint_size(header.message_size) + get_varint_size(header.offset);
}

inline void write_chunk_header(PacketWriter& writer, const ChunkHeader& header) {
  writer.write_varint(header.length + 1);
  writer.write_varint(header.get_message_key());
  writer.write_varint(header.message_size);
  writer.write_varint(header.offset);
}

/// Removes a header from the front of `symbol`, which then has at least `length` bytes.
std::optional<ChunkHeader> read_chunk_header(ByteSpan& symbol);

struct Feedback {
  /// On the receiver's clock, as are `arrival_times`.
  TimePoint receiver_time;
  /// Of `Lane::live`.
  uint64_t delivered_message_count = 0;
  uint64_t first_packet_number = 0;
  /// For consecutive packets; `never` if one has not arrived.
  std::vector<TimePoint> arrival_times;
};

void write_feedback(PacketWriter& writer, const Feedback& feedback);
/// Overwrites `feedback`, reusing its memory. Returns false for a malformed packet.
bool parse_feedback(ByteSpan bytes, Feedback& feedback);

}  // namespace zephyr::last_mile
