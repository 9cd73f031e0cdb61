#pragma once

#include <map>
#include <variant>

#include "storage/spool/spool_file.h"
#include "wire/segment_format.h"

namespace zephyr {

/// Consecutive frames of one segment.
struct JournalFrames {
  SpoolFile file;
  /// The position of `frames` in the segment.
  size_t first_frame_index = 0;
  /// Of the segment, up to the last of `frames`.
  Duration duration{};
  std::vector<MediaFrame> frames;
  /// Of the segment's first frame, so that `frames` can be exported without that one.
  std::shared_ptr<const CodecConfiguration> configuration;
};

struct JournaledSegment {
  SpoolFile file;
  /// Of all journaled frames, missing ones included.
  size_t frame_count = 0;
  Duration duration{};
  /// The intact frames. A checkpoint does not encode them.
  SegmentBuilder builder;

  [[nodiscard]] bool has_missing_frames() const {
    return builder.get_frames().size() != frame_count;
  }
};

/// The segments that are not released.
using JournaledSegments = std::map<SegmentId, JournaledSegment>;

/// The first record of a file. It is overwritten after each sync of frames.
struct JournalHeader {
  uint64_t synced_bytes = 0;
};

struct JournalRelease {
  SegmentId id;
};

/// Repeats what the earlier records of all files have synced, and so identifies the missing frames.
struct JournalCheckpoint {
  JournaledSegments segments;
};

/// Overwrites a record of `size_bytes` with zeros.
struct JournalPadding {
  size_t size_bytes = 0;
};

using JournalRecord =
    std::variant<JournalPadding, JournalHeader, JournalFrames, JournalRelease, JournalCheckpoint>;

/// The location of a record. `salt` is random for each file and secret, so that no payload can
/// contain a valid record.
struct JournalPosition {
  uint64_t salt = 0;
  uint64_t offset = 0;
};

void apply_journal_record(const JournalRecord& record, JournaledSegments& segments);

/// Returns the salt, the size of `body`, a CRC32C of the offset and `body`, and `body`.
Bytes frame_journal_body(ByteSpan body, JournalPosition position);
Bytes encode_journal_record(const JournalRecord& record, JournalPosition position);

struct JournalScan {
  struct Entry {
    JournalRecord record;
    uint64_t offset = 0;
    size_t size_bytes = 0;
  };

  /// The intact records, in file order. The frames share the scanned buffer.
  std::vector<Entry> records;
  /// Synced bytes that are missing or belong to no intact record. A torn write does not count.
  uint64_t damaged_bytes = 0;
  /// No checkpoint follows some of those bytes, so their content is unknown.
  bool has_damaged_tail = false;
};

/// Continues after damage at the next occurrence of `salt`.
JournalScan scan_journal_file(const SharedBytes& bytes, uint64_t salt);

}  // namespace zephyr
