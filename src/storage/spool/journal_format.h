#pragma once

#include <map>

#include "storage/spool/spool_file.h"
#include "wire/segment_format.h"

namespace zephyr {

/// Consecutive frames of one segment. A record without frames releases the segment.
struct JournalRecord {
  SpoolFile file;
  /// The position of `frames` in the segment.
  size_t first_frame_index = 0;
  std::vector<MediaFrame> frames;
};

struct JournaledSegment {
  SpoolFile file;
  SegmentBuilder builder;
};

/// The segments that are not released, each up to its first missing frame.
using JournaledSegments = std::map<SegmentId, JournaledSegment>;

void apply_journal_record(const JournalRecord& record, JournaledSegments& segments);

/// Returns the spool file name, `first_frame_index` and the size of the frames, their CRC32C, and
/// then the frames as an encoded segment.
Bytes encode_journal_record(const JournalRecord& record);
/// Removes the first record from `bytes`, whose buffer the frames share.
Result<JournalRecord> consume_journal_record(SharedBytes& bytes);

}  // namespace zephyr
