#pragma once

#include <deque>
#include <expected>
#include <vector>

#include "protocols/srt/srt_handshake.h"

namespace zephyr {

/// The parameters of libsrt's `fec` packet filter, which arranges packets in a matrix and sends the
/// XOR of each row and column.
struct SrtFecConfig {
  /// Bounds the packets that a decoder retains.
  static constexpr uint64_t max_matrix_packets = 8192;

  uint32_t column_count = 0;
  uint32_t row_count = 1;
  /// False with `arq:never`.
  bool uses_retransmissions = true;
};

/// `text` is a value of `SRTO_PACKETFILTER`, such as `fec,cols:10,rows:5`.
std::expected<SrtFecConfig, SrtRejection> parse_srt_fec_config(std::string_view text);

/// Restores a packet that is the only missing one of its row or column. Sans-I/O.
class SrtParityDecoder {
 public:
  /// A further parity packet that lacks several packets evicts the oldest such one.
  static constexpr size_t max_pending_parity_count = 256;

  explicit SrtParityDecoder(const SrtFecConfig& config);

  /// Takes each data and parity packet, before its decryption. `sequence` is `packet.sequence`
  /// without wraps. Returns the restored packets.
  std::vector<SrtDataPacket> add_packet(int64_t sequence, const SrtDataPacket& packet);

 private:
  struct Slot {
    std::optional<int64_t> sequence;
    SrtDataPacket packet;
  };

  /// A row or column.
  struct Group {
    int64_t last_sequence = 0;
    uint32_t stride = 1;
    uint32_t packet_count = 0;
    uint32_t missing_count = 0;
    SrtDataPacket parity;

    [[nodiscard]] int64_t get_sequence(uint32_t index) const {
      return last_sequence - int64_t{index} * stride;
    }
    [[nodiscard]] bool contains_sequence(int64_t sequence) const;
  };

  void add_parity(int64_t last_sequence, const SrtDataPacket& parity);
  void add_data(int64_t sequence, const SrtDataPacket& packet);
  /// Appends the missing packet of `group` to `restored_packets`, if the others are retained.
  void restore_packet(const Group& group, std::vector<SrtDataPacket>& restored_packets);
  Slot& get_slot(int64_t sequence) {
    return slots_[static_cast<uint64_t>(sequence) % slots_.size()];
  }

  SrtFecConfig config_;
  /// A ring by sequence number.
  std::vector<Slot> slots_;
  std::deque<Group> pending_groups_;
  /// How many slots further parity packets may visit. Data packets add to it.
  size_t scan_credit_;
};

}  // namespace zephyr
