#include "storage/segment_run.h"

namespace zephyr::storage {
namespace {

bool continues_run(const SegmentRecord& previous, const SegmentRecord& record) {
  return get_extent_id(record.id) == get_extent_id(previous.id) && record.id != previous.id &&
         record.name == previous.name &&
         record.recording_time.has_value() == previous.recording_time.has_value();
}

}  // namespace

void SegmentRun::count_segment(uint32_t index, const StoredSegment& segment) {
  if (segment.range.location >= last_location) {
    last_location = segment.range.location;
    record.id.index = index;
  }
  record.recorded_uptime = std::max(record.recorded_uptime, segment.recorded_uptime);
  size_bytes += segment.range.size_bytes;
}

StoredSegment create_stored_segment(const SegmentRecord& record, DiskLocation location) {
  return {{location, record.size_bytes}, record.checksum,  record.is_salvaged, record.duration,
          record.recorded_uptime,        record.media_info};
}

std::vector<SegmentRun> group_records(std::vector<std::pair<SegmentRecord, DiskLocation>> records) {
  std::ranges::sort(records, {},
                    [](const auto& entry) { return std::tie(entry.first.id, entry.second); });
  std::vector<SegmentRun> runs;
  const SegmentRecord* previous = nullptr;
  for (const auto& [record, location] : records) {
    if (previous == nullptr || !continues_run(*previous, record)) {
      runs.push_back({record});
    }
    previous = &record;
    SegmentRun& run = runs.back();
    const StoredSegment segment = create_stored_segment(record, location);
    run.record.recording_time = std::max(run.record.recording_time, record.recording_time);
    run.count_segment(record.id.index, segment);
    run.segments.insert_segment(record.id.index, segment);
  }
  return runs;
}

void visit_run(const SegmentRun& run, const SegmentDisk::Visitor& visitor,
               const SegmentDisk::RunVisitor& run_visitor) {
  if (run_visitor && run_visitor(run)) {
    return;
  }
  SegmentRecord record = run.record;
  for (const auto& [index, segment] : run.segments.list_segments()) {
    record.id.index = index;
    record.size_bytes = segment.range.size_bytes;
    record.checksum = segment.checksum;
    record.duration = segment.duration;
    record.recorded_uptime = segment.recorded_uptime;
    record.media_info = segment.media_info;
    record.is_salvaged = segment.is_salvaged;
    visitor(record, segment.range.location);
  }
}

}  // namespace zephyr::storage
