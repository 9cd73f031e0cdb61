#pragma once

#include "storage/packed_segments.h"

namespace zephyr::storage {

/// Intact segments of one extent, which a store can add to its table in one step.
struct SegmentRun {
  /// Has the name, the id of the segment at `last_location`, and the highest times of all.
  SegmentRecord record{.recorded_uptime = Duration::min()};
  DiskLocation last_location{};
  uint64_t size_bytes = 0;
  PackedSegments segments;

  /// Updates the fields but `segments` and `record.recording_time`.
  void count_segment(uint32_t index, const StoredSegment& segment);
};

StoredSegment create_stored_segment(const SegmentRecord& record, DiskLocation location);

/// Sorts `records`, of which none is suspect, into runs.
std::vector<SegmentRun> group_records(std::vector<std::pair<SegmentRecord, DiskLocation>> records);

/// Passes `run` to `run_visitor`. If that is empty or declines, passes each segment to `visitor`,
/// with the run's `recording_time`.
void visit_run(const SegmentRun& run, const SegmentDisk::Visitor& visitor,
               const SegmentDisk::RunVisitor& run_visitor);

}  // namespace zephyr::storage
