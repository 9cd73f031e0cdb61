#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/stream_name.h"
#include "base/time.h"

namespace zephyr::storage {

/// What remains known of a segment whose bytes are gone. An unknown `duration` is 0.
struct LostSegment {
  StreamName name;
  SegmentId id;
  Duration duration{};

  bool operator==(const LostSegment&) const = default;
};

/// What a node has lost if its process ends now.
struct LedgerContent {
  /// Rises with each write.
  uint64_t version = 0;
  uint64_t lost_count = 0;
  std::vector<LostSegment> gaps;

  bool operator==(const LedgerContent&) const = default;
};

/// Omits the gaps that exceed `SpoolDisk::ledger_slot_bytes`.
Bytes encode_ledger(const LedgerContent& content);
/// Ignores trailing bytes.
Result<LedgerContent> parse_ledger(ByteSpan bytes);

}  // namespace zephyr::storage
