#pragma once

#include <optional>
#include <variant>

#include "base/bytes.h"

namespace zephyr {

/// The packet formats of draft-sharabayko-srt, section 3.
inline constexpr int srt_sequence_bits = 31;
inline constexpr uint32_t srt_sequence_mask = (1U << srt_sequence_bits) - 1;
/// SRT's largest MSS, which also covers the IP and UDP headers.
inline constexpr size_t max_srt_packet_bytes = 1500;

enum class SrtSocketId : uint32_t {};

enum class SrtControlType : uint32_t {
  handshake = 0,
  keepalive = 0x1'0000,
  acknowledgement = 0x2'0000,
  loss_report = 0x3'0000,
  shutdown = 0x5'0000,
  acknowledgement_reply = 0x6'0000,
  drop_request = 0x7'0000,
  key_request = 0x7fff'0003,
  key_response = 0x7fff'0004,
};

struct SrtDataPacket {
  /// Has `srt_sequence_bits`. For parity, that of the last packet of its row or column.
  uint32_t sequence = 0;
  bool is_parity = false;
  /// 0 without encryption, 1 for the even key and 2 for the odd one.
  uint8_t key_index = 0;
  uint32_t timestamp_us = 0;
  Bytes payload;

  bool operator==(const SrtDataPacket&) const = default;
};

struct SrtControlPacket {
  /// The type and the subtype.
  SrtControlType type{};
  uint32_t argument = 0;
  uint32_t timestamp_us = 0;
  Bytes body;
};

struct SrtPacket {
  SrtSocketId destination{};
  std::variant<SrtDataPacket, SrtControlPacket> content;
};

/// Empty if `datagram` is shorter than a header or exceeds `max_srt_packet_bytes`.
std::optional<SrtPacket> parse_srt_packet(ByteSpan datagram);

Bytes serialize_srt_control_packet(SrtSocketId destination, const SrtControlPacket& packet);

}  // namespace zephyr
