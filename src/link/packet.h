#pragma once

#include <absl/container/inlined_vector.h>

#include <limits>

#include "base/bytes.h"
#include "base/message_sender.h"
#include "base/time.h"

namespace zephyr {

/// A channel splits packets at datagram boundaries, so every size fills datagrams equally well.
/// Fragments of about 8 KB amortize per-packet headers and work.
inline constexpr size_t max_packet_bytes = 16'000;

/// A later deadline is reduced to this, so that it fits the wire format.
inline constexpr Duration max_packet_lifetime = 60s;

/// The `OutgoingPacket::shed_priority` of a packet that is never shed.
inline constexpr float max_shed_priority = std::numeric_limits<float>::infinity();

/// The role of a media packet in a code across paths, which a channel does not duplicate.
enum class PathCoding : uint8_t {
  none,
  /// The channel retransmits the packet, but adds no parity and requests no second path.
  source,
  /// The channel transmits the packet once, after the media that is on time, and counts it as
  /// parity. Local repair does not replay it.
  parity,
};

/// The neighbor receives `header` followed by `payload`: 1 to `max_packet_bytes` in total.
struct OutgoingPacket {
  TrafficClass traffic_class = TrafficClass::media;
  /// On the local clock. The packet is not transmitted once it would reach the neighbor later.
  TimePoint deadline;
  /// The path delay from the neighbor to the packet's farthest destination. The channel schedules
  /// and protects the packet so that it reaches the neighbor by `deadline - downstream_delay`.
  Duration downstream_delay{};
  /// Keeps the packet for `Channel::take_retained_packets` this long, even if it is acknowledged.
  Duration retention{};
  /// Adds parity to the first transmission even if a retransmission would meet the deadline.
  bool prefers_parity = false;
  PathCoding path_coding = PathCoding::none;
  /// From another site, so the packet must survive a failure of this one.
  bool is_transit = false;
  /// Replayed by local repair, so not counted in `ChannelMeasurements::offered_bps`.
  bool is_replay = false;
  /// Another copy takes a detour, so local repair sends no further one.
  bool is_duplicate = false;
  /// The channel postpones `deadline` by the part of its delay that exceeds `relay_frame_deadline`.
  /// The neighbor keeps its roles while the channel is up, so it must receive such packets.
  bool is_control_message = false;
  /// A storage packet that precedes the others of its class, because a viewer waits for it.
  bool is_expedited = false;
  /// An overloaded channel sends media in descending order of this value, and sheds what remains.
  float shed_priority = max_shed_priority;
  absl::InlinedVector<uint8_t, 48> header;
  SharedBytes payload;

  [[nodiscard]] size_t get_size() const { return header.size() + payload.size(); }
};

struct RetainedPacket {
  OutgoingPacket packet;
  /// The time since `Channel::send_packet`, or since the latest retransmission.
  Duration age{};
};

struct ReceivedPacket {
  TrafficClass traffic_class = TrafficClass::media;
  /// Translated to the local clock, with a resolution of 64 us; too early while the clock offset
  /// is uncertain. It may have passed.
  TimePoint deadline;
  SharedBytes bytes;
};

}  // namespace zephyr
