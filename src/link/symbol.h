#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>

#include "link/packet.h"
#include "link/symbol_format.h"

namespace zephyr {

/// A packet that is queued, unacknowledged or retained. Its queue entry, its symbols and its
/// retention entries keep it alive.
struct PendingPacket
    : boost::intrusive_ref_counter<PendingPacket, boost::thread_unsafe_counter>,
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  explicit PendingPacket(OutgoingPacket outgoing) : packet(std::move(outgoing)) {}

  /// The packet is acknowledged or abandoned, and only retained.
  [[nodiscard]] bool is_settled() const { return use_count() == retention_count; }

  OutgoingPacket packet;
  /// The retention entries that refer to it: one more for each retransmission.
  uint16_t retention_count = 0;
  /// The packet has been offered to another path.
  bool has_second_path = false;
  /// Local repair has taken the packet. It ignores `has_second_path`, since an offer can be
  /// declined.
  bool is_replayed = false;
  /// A copy has been queued, because a symbol of this packet exceeds the path MTU.
  bool is_requeued = false;
  bool is_shed = false;
};

using PendingPacketPtr = boost::intrusive_ptr<PendingPacket>;

/// The sender's description of a symbol. It refers to the packets' bytes, which are copied only
/// into the datagram.
struct Symbol {
  struct Slice {
    PendingPacketPtr pending;
    uint16_t offset = 0;
    uint16_t size = 0;
  };

  uint32_t id = 0;
  /// Serialized bytes.
  uint16_t size = symbol_id_bytes;
  /// The limit of `size`.
  uint16_t capacity = max_symbol_bytes;
  /// The highest priority among the packets.
  TrafficClass traffic_class = TrafficClass::storage;
  bool prefers_parity = false;
  bool is_transit = false;
  /// The lowest value among the packets; a packet of another class than media counts as `source`.
  PathCoding path_coding = PathCoding::parity;
  /// The latest transmission was lost in a long burst.
  bool is_burst_loss = false;
  /// The transmissions that were declared lost.
  uint8_t loss_count = 0;
  /// The highest among the media packets.
  float shed_priority = 0;
  /// The latest deadline among the packets.
  TimePoint deadline = TimePoint::min();
  /// When the most urgent media packet should reach the neighbor; `never` without media.
  TimePoint due_time = never;
  /// `OutgoingPacket::downstream_delay` of that packet.
  Duration downstream_delay{};
  absl::InlinedVector<Slice, 3> slices;

  /// Appends as much of `pending`, from `offset`, as fits, and returns that number of bytes.
  size_t append_slice(const PendingPacketPtr& pending, size_t offset);

  [[nodiscard]] bool has_room() const { return size + start_header_bytes < capacity; }
  /// Whether a packet of `packet_size` bytes can start in the remaining room.
  [[nodiscard]] bool can_start_packet(size_t packet_size) const {
    return packet_size > max_base_packet_bytes ||
           can_address_continuations(packet_size, capacity - size - start_header_bytes, capacity);
  }
  [[nodiscard]] bool has_only_media() const;

  /// Writes `size` bytes.
  void write_bytes(uint8_t* output) const;
};

}  // namespace zephyr
