#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/sequence_window.h"
#include "link/channel_counters.h"
#include "link/packet.h"

namespace zephyr {

/// Turns symbols, in any order and with duplicates, into packets.
class PacketAssembler {
 public:
  explicit PacketAssembler(ChannelCounters& counters) : counters_(counters) {}

  /// Appends the packets that `symbol` completes. `clock_offset` is the neighbor's clock minus the
  /// local one. Returns false if `symbol` is malformed.
  bool add_symbol(ByteSpan symbol, Duration clock_offset, TimePoint arrival_time,
                  std::vector<ReceivedPacket>& packets);

  /// Frees the partial packets that can no longer be completed in time. Cheap to call often.
  void expire_packets(TimePoint now);

 private:
  struct PartialPacket {
    std::shared_ptr<uint8_t[]> buffer;
    size_t size = 0;
    size_t received_bytes = 0;
    TrafficClass traffic_class = TrafficClass::media;
    /// `never` until the first part arrives.
    TimePoint deadline = never;
    TimePoint last_update_time;
  };

  struct Record {
    /// The symbol in which the packet starts.
    uint64_t first_symbol_id = 0;
    size_t packet_size = 0;
    size_t offset = 0;
    ByteSpan bytes;
    /// These two are set if `offset` is 0.
    TrafficClass traffic_class = TrafficClass::media;
    TimePoint deadline;
  };

  bool add_record(const Record& record, TimePoint arrival_time,
                  std::vector<ReceivedPacket>& packets);

  ChannelCounters& counters_;
  /// Spans 4 s at 500,000 symbols per second.
  SequenceWindow received_symbols_{21};
  /// By `first_symbol_id`: only the last packet of a symbol can be incomplete.
  absl::flat_hash_map<uint64_t, PartialPacket> partial_packets_;
  size_t partial_bytes_ = 0;
  TimePoint next_expiry_time_ = TimePoint::min();
};

}  // namespace zephyr
