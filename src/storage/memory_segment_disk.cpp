#include "storage/memory_segment_disk.h"

#include "storage/segment_run.h"
#include "wire/segment_format.h"

namespace zephyr {

void MemorySegmentDisk::scan_segments(const Visitor& visitor, const RunVisitor& run_visitor) {
  // As in a segment log, whose groups of files have a part of an extent each.
  constexpr uint64_t locations_per_group = 32;
  std::map<uint64_t, std::vector<std::pair<SegmentRecord, DiskLocation>>> groups;
  for (const auto& [location, entry] : entries_) {
    if (entry.record.is_suspect || entry.record.recorded_uptime == unknown_uptime) {
      visitor(entry.record, location);
    } else {
      groups[std::to_underlying(location) / locations_per_group].emplace_back(entry.record,
                                                                              location);
    }
  }
  for (auto& [group, records] : groups) {
    for (const storage::SegmentRun& run : storage::group_records(std::move(records))) {
      storage::visit_run(run, visitor, run_visitor);
    }
  }
}

void MemorySegmentDisk::write_segment(SegmentRecord record, SharedBytes bytes,
                                      WriteCallback callback) {
  pending_.emplace_back([this, entry = Entry{std::move(record), std::move(bytes)},
                         callback = std::move(callback)](TimePoint now) {
    if (is_full_) {
      callback(make_error("the simulated disk is full"), now);
      return;
    }
    const auto location = static_cast<DiskLocation>(next_location_++);
    entries_.emplace(location, entry);
    callback(location, now);
  });
}

void MemorySegmentDisk::read_segment(DiskRange range, ReadCallback callback) {
  pending_.emplace_back([this, range, callback = std::move(callback)](TimePoint now) {
    const auto entry = entries_.find(range.location);
    callback(entry == entries_.end() ? SharedBytes() : entry->second.bytes, now);
  });
}

void MemorySegmentDisk::erase_segments(StreamId /*stream*/, std::vector<DiskRange> ranges) {
  pending_.emplace_back([this, ranges = std::move(ranges)](TimePoint) {
    for (const DiskRange& range : ranges) {
      entries_.erase(range.location);
    }
  });
}

void MemorySegmentDisk::sync_changes(StreamId /*stream*/,
                                     std::optional<DeletedGenerations> /*deleted_generations*/,
                                     SyncCallback callback) {
  pending_.emplace_back(std::bind_front(std::move(callback), Result<void>()));
}

void MemorySegmentDisk::complete_operations(TimePoint now) {
  for (const auto& operation : std::exchange(pending_, {})) {
    operation(now);
  }
}

void MemorySegmentDisk::simulate_media_failure() {
  entries_.clear();
  pending_.emplace_back([this, end = static_cast<DiskLocation>(next_location_)](TimePoint now) {
    failure_callback_({{.end = end}}, now);
  });
}

bool MemorySegmentDisk::corrupt_segment(const SegmentId& id) {
  for (auto& [location, entry] : entries_) {
    if (entry.record.id == id) {
      Bytes bytes = to_bytes(entry.bytes.get_span());
      bytes[bytes.size() / 2] ^= 1;
      entry.bytes = SharedBytes(std::move(bytes));
      return true;
    }
  }
  return false;
}

bool MemorySegmentDisk::has_intact_segment(const SegmentId& id) const {
  return std::ranges::any_of(entries_, [&](const auto& entry) {
    return entry.second.record.id == id && verify_segment(entry.second.bytes.get_span());
  });
}

}  // namespace zephyr
