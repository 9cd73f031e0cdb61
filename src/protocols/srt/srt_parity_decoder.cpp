#include "protocols/srt/srt_parity_decoder.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <bit>
#include <cstdlib>

#include "base/byte_codec.h"

namespace zephyr {
namespace {

/// A parity packet starts with the index of its column, or with this value.
constexpr uint8_t row_parity_index = 0xff;
/// The index, and the XORs of the key indexes and of the lengths.
constexpr size_t parity_header_bytes = 4;
/// With the staircase layout, a column's repair can depend on the next matrix.
constexpr uint64_t retained_matrix_count = 2;
/// Covers reordering if the matrix is small.
constexpr uint64_t min_retained_packets = 256;
/// A sender's parity covers each packet twice, so this suffices up to a loss of 75%.
constexpr size_t scan_credit_per_packet = 8;

}  // namespace

std::expected<SrtFecConfig, SrtRejection> parse_srt_fec_config(std::string_view text) {
  SrtFecConfig config;
  const std::vector<std::string> fields = absl::StrSplit(std::string(text), ',');
  for (const std::string& field : fields) {
    const auto [key, value] = std::pair<std::string, std::string>(absl::StrSplit(field, ':'));
    // As in libsrt, a suffix is ignored and a large value wraps.
    const auto number = static_cast<int32_t>(std::strtol(value.c_str(), nullptr, 10));
    // A negative number of rows means that only the columns have parity.
    const auto count = static_cast<uint32_t>(std::abs(int64_t{number}));
    if (key == "cols") {
      config.column_count = count;
    } else if (key == "rows") {
      config.row_count = count;
    } else if (key == "arq") {
      config.uses_retransmissions = value != "never";
    }
  }
  const uint64_t packet_count = uint64_t{config.column_count} * config.row_count;
  if (std::ranges::count(fields, "fec") == 0 || packet_count == 0) {
    return reject_srt_caller(SrtRejectCode::unsupported_filter,
                             "its packet filter is not of the form fec,cols:N,rows:M");
  }
  if (packet_count > SrtFecConfig::max_matrix_packets) {
    return reject_srt_caller(SrtRejectCode::filter_too_large,
                             fmt::format("its FEC matrix has {} packets; the limit is {}",
                                         packet_count, SrtFecConfig::max_matrix_packets));
  }
  return config;
}

bool SrtParityDecoder::Group::contains_sequence(int64_t sequence) const {
  return sequence <= last_sequence && sequence >= get_sequence(packet_count - 1) &&
         (last_sequence - sequence) % stride == 0;
}

SrtParityDecoder::SrtParityDecoder(const SrtFecConfig& config)
    : config_(config),
      slots_(std::bit_ceil(std::max(
          min_retained_packets, retained_matrix_count * config.column_count * config.row_count))),
      scan_credit_(slots_.size()) {}

std::vector<SrtDataPacket> SrtParityDecoder::add_packet(int64_t sequence,
                                                        const SrtDataPacket& packet) {
  if (packet.is_parity) {
    add_parity(sequence, packet);
  } else {
    scan_credit_ = std::min(scan_credit_ + scan_credit_per_packet, 2 * slots_.size());
    add_data(sequence, packet);
  }
  std::vector<SrtDataPacket> restored_packets;
  while (true) {
    const auto position = std::ranges::find_if(
        pending_groups_, [](const Group& group) { return group.missing_count <= 1; });
    if (position == pending_groups_.end()) {
      return restored_packets;
    }
    const Group group = std::move(*position);
    pending_groups_.erase(position);
    if (group.missing_count == 1) {
      restore_packet(group, restored_packets);
    }
  }
}

void SrtParityDecoder::add_parity(int64_t last_sequence, const SrtDataPacket& parity) {
  if (parity.payload.size() < parity_header_bytes) {
    return;
  }
  const bool is_row = parity.payload[0] == row_parity_index;
  Group group{.last_sequence = last_sequence,
              .stride = is_row ? 1 : config_.column_count,
              .packet_count = is_row ? config_.column_count : config_.row_count,
              .parity = parity};
  if (group.packet_count > scan_credit_) {
    return;
  }
  scan_credit_ -= group.packet_count;
  for (uint32_t index = 0; index < group.packet_count; ++index) {
    const int64_t sequence = group.get_sequence(index);
    group.missing_count += get_slot(sequence).sequence != sequence ? 1 : 0;
  }
  if (group.missing_count > 1 && pending_groups_.size() >= max_pending_parity_count) {
    pending_groups_.pop_front();
  }
  pending_groups_.push_back(std::move(group));
}

void SrtParityDecoder::add_data(int64_t sequence, const SrtDataPacket& packet) {
  Slot& slot = get_slot(sequence);
  if (slot.sequence >= sequence) {
    return;
  }
  slot = {sequence, packet};
  for (Group& group : pending_groups_) {
    group.missing_count -= group.missing_count > 0 && group.contains_sequence(sequence) ? 1 : 0;
  }
}

void SrtParityDecoder::restore_packet(const Group& group,
                                      std::vector<SrtDataPacket>& restored_packets) {
  ByteReader reader(ByteSpan(group.parity.payload).subspan(1));
  SrtDataPacket packet{.key_index = static_cast<uint8_t>(reader.read_uint<1>()),
                       .timestamp_us = group.parity.timestamp_us};
  size_t size = reader.read_uint<2>();
  packet.payload = to_bytes(reader.get_remaining());
  std::optional<int64_t> missing_sequence;
  for (uint32_t index = 0; index < group.packet_count; ++index) {
    const int64_t sequence = group.get_sequence(index);
    const Slot& slot = get_slot(sequence);
    if (slot.sequence != sequence) {
      // A second one was overwritten while `group` was pending.
      if (std::exchange(missing_sequence, sequence)) {
        return;
      }
      continue;
    }
    const Bytes& payload = slot.packet.payload;
    packet.key_index ^= slot.packet.key_index;
    packet.timestamp_us ^= slot.packet.timestamp_us;
    size ^= payload.size();
    for (size_t offset = 0; offset < std::min(payload.size(), packet.payload.size()); ++offset) {
      packet.payload[offset] ^= payload[offset];
    }
  }
  if (missing_sequence && size <= packet.payload.size()) {
    packet.sequence = *missing_sequence & srt_sequence_mask;
    packet.payload.resize(size);
    add_data(*missing_sequence, packet);
    restored_packets.push_back(std::move(packet));
  }
}

}  // namespace zephyr
