#pragma once

#include <cstdint>

namespace zephyr {

/// Totals since the channel was created. Bytes include the IP and UDP headers.
struct ChannelCounters {
  uint64_t sessions = 0;
  uint64_t suspicions = 0;
  uint64_t failures = 0;

  uint64_t offered_bytes = 0;
  uint64_t sent_bytes = 0;
  uint64_t retransmitted_bytes = 0;
  uint64_t parity_bytes = 0;
  uint64_t report_bytes = 0;
  uint64_t padding_bytes = 0;
  /// These two count the first transmission of packets, without the headers of the channel.
  uint64_t media_bytes = 0;
  uint64_t storage_bytes = 0;
  uint64_t received_bytes = 0;

  uint64_t overflowed_packets = 0;
  uint64_t expired_packets = 0;
  uint64_t shed_packets = 0;
  uint64_t second_path_packets = 0;
  /// Lost, and too old for a retransmission.
  uint64_t expired_symbols = 0;
  uint64_t recovered_symbols = 0;
  uint64_t duplicate_symbols = 0;
  /// Refused by the receiver because its table of partial packets or of blocks was full.
  uint64_t overflowed_symbols = 0;
  /// Forged, replayed, malformed or from an earlier session.
  uint64_t rejected_datagrams = 0;
};

}  // namespace zephyr
