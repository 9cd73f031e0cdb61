#include "storage/segment_store.h"

#include <spdlog/spdlog.h>

#include "storage/segment_run.h"
#include "storage/table_sweep.h"
#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

/// The `RecordingClock` minus the `UptimeClock`, at the first boot that had both.
constexpr std::string_view uptime_offset_key = "storage/1/recording_clock/uptime_offset";
constexpr std::string_view adoption_key_prefix = "storage/1/adoption/";
/// Beyond this a slow disk refuses writes, and the senders choose another store.
constexpr uint64_t max_pending_write_bytes = uint64_t{512} << 20;
constexpr Duration readability_interval = 1s;
/// About 10 MB, and ten days of a node's broadcasts at the design point.
constexpr size_t max_trim_point_count = 65'536;
/// After a failed read of a suspect copy, which can occupy a failing disk for seconds.
constexpr Duration suspect_review_delay = 5s;
/// Replays queue behind these reads after a disk failure.
constexpr size_t max_verification_read_count = 16;
/// A store that is this far above `retention_bytes` takes no copy until it has evicted more.
constexpr size_t max_displaced_extent_count = 16'384;
/// A failed disk has millions of unreadable copies. Further ones are only counted.
constexpr uint64_t max_logged_corruption_count = 1000;

bool is_intact_copy(const SharedBytes& bytes, const SegmentId& id, uint32_t checksum) {
  const auto header = verify_segment(bytes.get_span());
  return header && header->id == id && header->checksum == checksum;
}

}  // namespace

SegmentStore::SegmentStore(StorageContext& context, SegmentDisk& disk, ChangeCallback report_change,
                           TimePoint now)
    : context_(context),
      disk_(disk),
      report_change_(std::move(report_change)),
      clock_(context.config, context.metadata, context.timers, now),
      trim_points_(context.metadata, max_trim_point_count) {
  disk_.set_failure_callback(std::bind_front(&SegmentStore::handle_disk_failure, this));
  scan_disk(now);
  update_readability(now);
  review_suspect({}, now);
}

void SegmentStore::scan_disk(TimePoint now) {
  std::vector<std::pair<SegmentRecord, DiskLocation>> undated_records;
  absl::btree_map<ExtentId, Duration> stored_uptimes;
  const auto add_record = [&](const SegmentRecord& record, DiskLocation location) {
    highest_generation_ = std::max(highest_generation_, record.id.generation);
    StoredExtent& extent = insert_extent(record);
    if (record.is_suspect) {
      ++corrupt_segment_count_;
      add_suspect(record, location);
      return;
    }
    // Repair has replaced the earlier, corrupt copy.
    if (extent.segments.contains(record.id.index)) {
      if (extent.segments.find_segment(record.id.index).value().range.location > location) {
        disk_.erase_segments(record.id.stream, {{location, record.size_bytes}});
        return;
      }
      disk_.erase_segments(
          record.id.stream,
          remove_segments(extent, SegmentSet().set(get_segment_offset(record.id.index))));
    }
    add_segment(extent, record, location);
  };
  const auto record_stored_uptime = [&](const SegmentRecord& record) {
    if (!record.recording_time) {
      Duration& uptime =
          stored_uptimes.try_emplace(get_extent_id(record.id), Duration::min()).first->second;
      uptime = std::max(uptime, record.recorded_uptime);
    }
  };
  const auto visit_record = [&](const SegmentRecord& record, DiskLocation location) {
    if (record.recorded_uptime == unknown_uptime) {
      undated_records.emplace_back(record, location);
      return;
    }
    record_stored_uptime(record);
    SegmentRecord dated_record = record;
    dated_record.recorded_uptime = context_.uptime.reconcile_uptime(record, now);
    add_record(dated_record, location);
  };
  disk_.scan_segments(visit_record, [&](const SegmentRun& run) {
    const SegmentRecord& record = run.record;
    if (record.recorded_uptime == unknown_uptime ||
        context_.uptime.reconcile_uptime(record, now) != record.recorded_uptime) {
      return false;
    }
    StoredExtent& extent = insert_extent(record);
    if (!extent.segments.try_append_table(run.segments)) {
      return false;
    }
    record_stored_uptime(record);
    count_segments(extent, record.id, run.last_location, run.size_bytes,
                   run.segments.get_offsets().count());
    return true;
  });
  if (!extents_.empty()) {
    context_.uptime.ensure_checkpoint(now);
  }
  absl::btree_set<ExtentId> undated_ids;
  for (const auto& [record, location] : undated_records) {
    undated_ids.insert(get_extent_id(record.id));
  }
  adopt_extents(undated_ids, now);
  for (auto& [record, location] : undated_records) {
    // Salvage may have read a publisher's payload, so the id proves nothing against a record that
    // has a valid header.
    if (check_segment(record.id, record.size_bytes, record.checksum) != pb::STATUS_CONFLICT) {
      record.recorded_uptime = adoption_uptimes_.at(get_extent_id(record.id));
      add_record(record, location);
    } else {
      disk_.erase_segments(record.id.stream, {{location, record.size_bytes}});
    }
  }
  date_extents(stored_uptimes, now);
}

void SegmentStore::date_extents(const absl::btree_map<ExtentId, Duration>& stored_uptimes,
                                TimePoint now) {
  const Duration current_offset = clock_.get_time(now) - context_.uptime.get_uptime(now);
  std::optional<Duration> first_offset = load_duration(context_.metadata, uptime_offset_key);
  if (!first_offset) {
    // After a crash, the newest records are beyond the uptime's checkpoint.
    first_offset = current_offset;
    for (const auto& [id, uptime] : stored_uptimes) {
      first_offset = std::min(*first_offset, clock_.get_time(now) - uptime);
    }
    save_duration(context_.metadata, uptime_offset_key, *first_offset);
  }
  for (auto& [id, extent] : extents_) {
    Duration time = extent.newest_time;
    if (time == Duration::min()) {
      const auto uptime = stored_uptimes.find(id);
      time =
          (uptime != stored_uptimes.end() ? uptime->second : extent.newest_uptime) + *first_offset;
    }
    set_newest_time(id, extent, std::min(time, extent.newest_uptime + current_offset));
  }
}

void SegmentStore::set_newest_time(const ExtentId& id, StoredExtent& extent, Duration time) {
  extents_by_time_.erase({std::exchange(extent.newest_time, time), id});
  extents_by_time_.emplace(time, id);
}

void SegmentStore::adopt_extents(const absl::btree_set<ExtentId>& ids, TimePoint now) {
  const Duration uptime = context_.uptime.get_uptime(now);
  std::vector<KeyValueWrite> writes;
  context_.metadata.scan_prefix(adoption_key_prefix, [&](std::string_view key, ByteSpan value) {
    if (const ExtentId id = parse_extent_key(adoption_key_prefix, key); ids.contains(id)) {
      adoption_uptimes_[id] = std::min(uptime, Duration(ByteReader(value).read_signed_varint()));
    } else {
      writes.push_back({std::string(key), std::nullopt});
    }
  });
  for (const ExtentId& id : ids) {
    if (adoption_uptimes_.try_emplace(id, uptime).second) {
      writes.push_back(encode_duration(format_extent_key(adoption_key_prefix, id), uptime));
    }
  }
  if (!writes.empty()) {
    context_.metadata.commit_writes(std::move(writes), [](const Result<void>&, TimePoint) {});
  }
}

void SegmentStore::handle_disk_failure(const std::vector<LocationInterval>& intervals,
                                       TimePoint now) {
  const auto queue_segments =
      [this, failed_intervals = std::make_shared<const std::vector<LocationInterval>>(intervals)](
          const ExtentId& id, const StoredExtent& extent, TimePoint time) {
        if (extent.last_location < failed_intervals->front().first) {
          return;
        }
        for (const auto& [index, segment] : extent.segments.list_segments()) {
          const DiskLocation location = segment.range.location;
          const auto interval =
              std::ranges::upper_bound(*failed_intervals, location, {}, &LocationInterval::end);
          if (interval != failed_intervals->end() && interval->first <= location) {
            unverified_segments_[id].set(get_segment_offset(index));
          }
        }
        verify_queued_segments(time);
      };
  sweep_table(context_.timers, extents_, queue_segments, [](TimePoint) {}, now);
}

void SegmentStore::verify_queued_segments(TimePoint now) {
  // Each read of an unreadable store would fail at once.
  while (is_readable_ && !unverified_segments_.empty() &&
         verification_read_count_ < max_verification_read_count) {
    auto& [extent_id, segments] = *unverified_segments_.begin();
    segments &= get_segments(extent_id);
    const std::optional<uint32_t> index = find_first_index(extent_id, segments);
    if (!index) {
      unverified_segments_.erase(unverified_segments_.begin());
      continue;
    }
    segments.reset(get_segment_offset(*index));
    const SegmentId id = extent_id.get_segment_id(*index);
    ++verification_read_count_;
    const auto finish_read = [this](pb::Status, const SharedBytes&, TimePoint time) {
      --verification_read_count_;
      verify_queued_segments(time);
    };
    load_segment(id, finish_read, now);
  }
}

void SegmentStore::add_suspect(const SegmentRecord& record, DiskLocation location) {
  suspects_[location] = record;
  suspects_by_id_.emplace(record.id, location);
}

void SegmentStore::remove_suspect(DiskLocation location) {
  suspects_by_id_.erase({suspects_.extract(location).mapped().id, location});
}

SegmentSet SegmentStore::get_segments(const ExtentId& id) const {
  const StoredExtent* extent = find_extent(id);
  return extent != nullptr ? extent->segments.get_offsets() : SegmentSet();
}

SegmentSet SegmentStore::get_suspect_segments(const ExtentId& id) const {
  SegmentSet segments;
  for (auto entry = suspects_by_id_.lower_bound({id.first_segment, {}});
       entry != suspects_by_id_.end() && get_extent_id(entry->first) == id; ++entry) {
    segments.set(get_segment_offset(entry->first.index));
  }
  return segments;
}

void SegmentStore::review_suspect(DiskLocation first, TimePoint now) {
  const auto schedule_review = [this](DiskLocation next, TimePoint review_time) {
    context_.timers.schedule_timer(review_time,
                                   [this, next](TimePoint time) { review_suspect(next, time); });
  };
  const auto suspect = suspects_.lower_bound(first);
  if (suspect == suspects_.end()) {
    schedule_review({}, now + suspect_review_delay);
    return;
  }
  const SegmentRecord record = suspect->second;
  const DiskRange range{suspect->first, record.size_bytes};
  const auto next = static_cast<DiskLocation>(std::to_underlying(range.location) + 1);
  if (has_segment(record.id)) {
    disk_.erase_segments(record.id.stream, {range});
    remove_suspect(range.location);
    schedule_review(next, now + 1ms);
    return;
  }
  disk_.read_segment(range, [=, this](const Result<SharedBytes>& bytes, TimePoint time) {
    const bool is_restored = suspects_.contains(range.location) && bytes &&
                             is_intact_copy(*bytes, record.id, record.checksum) &&
                             !has_segment(record.id) && !pending_writes_.contains(record.id);
    if (is_restored) {
      remove_suspect(range.location);
      insert_segment(record, range.location);
      report_change_(get_extent_id(record.id), ExtentChange::segment_written, time);
    }
    schedule_review(next, is_restored ? time : time + suspect_review_delay);
  });
}

pb::Status SegmentStore::check_segment(const SegmentId& id, uint32_t size_bytes,
                                       uint32_t checksum) const {
  const std::optional<StoredSegment> segment = find_segment(id);
  if (!segment) {
    return pb::STATUS_NOT_FOUND;
  }
  const bool is_equal = segment->checksum == checksum && segment->range.size_bytes == size_bytes;
  if (is_equal && !is_readable_) {
    return pb::STATUS_UNAVAILABLE;
  }
  return is_equal ? pb::STATUS_OK : pb::STATUS_CONFLICT;
}

bool SegmentStore::try_join_write(const SegmentId& id, uint32_t checksum, StatusCallback callback) {
  const auto write = pending_writes_.find(id);
  if (write == pending_writes_.end() || write->second.checksum != checksum) {
    return false;
  }
  write->second.callbacks.push_back(std::move(callback));
  return true;
}

void SegmentStore::write_segment(SegmentRecord record, const RecordingAge& age, SharedBytes bytes,
                                 StatusCallback callback, TimePoint now) {
  if (const pb::Status status = check_segment(record.id, record.size_bytes, record.checksum);
      status != pb::STATUS_NOT_FOUND) {
    callback(status, now);
    return;
  }
  if (try_join_write(record.id, record.checksum, callback)) {
    return;
  }
  if (!is_writable() || pending_writes_.contains(record.id) ||
      pending_write_bytes_ + bytes.size() > max_pending_write_bytes) {
    ++refused_write_count_;
    callback(pb::STATUS_UNAVAILABLE, now);
    return;
  }
  context_.uptime.ensure_checkpoint(now);
  record.recorded_uptime = context_.uptime.get_uptime(now) - age.minimum;
  record.recording_time = clock_.get_time(now) - age.estimate;
  pending_writes_[record.id] = {record.checksum, {std::move(callback)}};
  pending_write_bytes_ += record.size_bytes;
  disk_.write_segment(record, std::move(bytes),
                      [this, record](const Result<DiskLocation>& location, TimePoint time) {
                        finish_write(record, location, time);
                      });
}

void SegmentStore::finish_write(const SegmentRecord& record, const Result<DiskLocation>& location,
                                TimePoint now) {
  pending_write_bytes_ -= record.size_bytes;
  const PendingWrite write = std::move(pending_writes_.extract(record.id).mapped());
  if (location) {
    written_bytes_ += record.size_bytes;
    insert_segment(record, *location);
    report_change_(get_extent_id(record.id), ExtentChange::segment_written, now);
  } else {
    ++refused_write_count_;
  }
  for (const StatusCallback& callback : write.callbacks) {
    callback(location ? pb::STATUS_OK : pb::STATUS_UNAVAILABLE, now);
  }
}

void SegmentStore::load_segment(const SegmentId& id, LoadCallback callback, TimePoint now) {
  const std::optional<StoredSegment> segment = find_segment(id);
  if (!segment) {
    callback(pb::STATUS_NOT_FOUND, {}, now);
    return;
  }
  if (!is_readable_) {
    context_.timers.schedule_timer(
        now, std::bind_front(std::move(callback), pb::STATUS_UNAVAILABLE, SharedBytes()));
    return;
  }
  pending_loads_[++load_count_] = std::move(callback);
  disk_.read_segment(segment->range, [this, id, expected = *segment, serial_number = load_count_](
                                         const Result<SharedBytes>& bytes, TimePoint time) {
    const auto load = pending_loads_.extract(serial_number);
    if (load.empty()) {
      return;
    }
    const LoadCallback& finish_load = load.mapped();
    if (!bytes) {
      finish_load(pb::STATUS_UNAVAILABLE, {}, time);
      return;
    }
    if (is_intact_copy(*bytes, id, expected.checksum)) {
      finish_load(pb::STATUS_OK, *bytes, time);
      return;
    }
    // Retention or another read may have removed this copy in the meantime.
    if (const std::optional<StoredSegment> current = find_segment(id);
        current && current->range.location == expected.range.location) {
      StoredExtent& extent = extents_.at(get_extent_id(id));
      const StreamName& name = extent.name;
      if (++corrupt_segment_count_ <= max_logged_corruption_count) {
        spdlog::warn("the copy of segment {} of stream {} is corrupt or unreadable",
                     format_segment_id(id), name.get_text());
      }
      add_suspect(
          {name, id, expected.range.size_bytes, expected.checksum, expected.duration,
           expected.recorded_uptime, expected.media_info, extent.newest_time, expected.is_salvaged},
          expected.range.location);
      remove_segments(extent, SegmentSet().set(get_segment_offset(id.index)));
      disk_.report_corruption(expected.range);
      report_change_(get_extent_id(id), ExtentChange::segment_lost, time);
    }
    finish_load(pb::STATUS_NOT_FOUND, {}, time);
  });
}

void SegmentStore::erase_segments(const ExtentId& id, const SegmentSet& segments, TimePoint now) {
  const auto extent = extents_.find(id);
  if (extent == extents_.end()) {
    return;
  }
  std::vector<DiskRange> ranges = remove_segments(extent->second, segments);
  for (uint32_t offset = 0; offset < segments_per_extent; ++offset) {
    if (!segments.test(offset)) {
      continue;
    }
    const SegmentId segment_id = id.get_segment_id(id.first_segment.index + offset);
    for (auto suspect = suspects_by_id_.lower_bound({segment_id, {}});
         suspect != suspects_by_id_.end() && suspect->first == segment_id;
         suspect = suspects_by_id_.erase(suspect)) {
      ranges.push_back({suspect->second, suspects_.extract(suspect->second).mapped().size_bytes});
    }
  }
  if (extent->second.segments.empty() && get_suspect_segments(id).none()) {
    // The same records may be restored from a backup.
    if (adoption_uptimes_.erase(id) != 0) {
      context_.metadata.commit_writes({{format_extent_key(adoption_key_prefix, id), std::nullopt}},
                                      [](const Result<void>&, TimePoint) {});
    }
    extents_by_time_.erase({extent->second.newest_time, id});
    unverified_segments_.erase(id);
    extents_.erase(extent);
    ++erased_extent_count_;
  } else if (ranges.empty()) {
    return;
  }
  disk_.erase_segments(id.first_segment.stream, std::move(ranges));
  report_change_(id, ExtentChange::segments_erased, now);
}

void SegmentStore::erase_deleted_segments(const StreamName& name, const Deletions& deletions,
                                          TimePoint now) {
  const uint64_t last_generation = deletions.get_highest_generation();
  SegmentsByExtent deleted_segments;
  for (auto extent = extents_.lower_bound({{.stream = name.get_id()}});
       extent != extents_.end() &&
       extent->first.first_segment < get_first_id(name.get_id(), last_generation + 1);
       ++extent) {
    const ExtentId& id = extent->first;
    for (uint32_t offset = 0;
         offset < segments_per_extent &&
         deletions.contains(id.get_segment_id(id.first_segment.index + offset)) &&
         extent->second.name == name;
         ++offset) {
      deleted_segments[id].set(offset);
    }
  }
  if (!deleted_segments.empty()) {
    trim_points_.record_deletions(name, deletions);
    if (deletions.is_requested() &&
        !context_.deletion_fence.contains(name.get_text(),
                                          deleted_segments.rbegin()->first.first_segment)) {
      context_.deletion_fence.add_deletions(name, deletions);
    }
  }
  for (const auto& [id, segments] : deleted_segments) {
    erase_segments(id, segments, now);
  }
}

void SegmentStore::add_deletions(const std::string& stream_name, pb::Response& response) const {
  if (const Deletions* deletions = trim_points_.find_deletions(stream_name)) {
    to_proto(*deletions, &response);
  }
}

void SegmentStore::set_media_info(const SegmentId& id, const MediaInfo& info) {
  if (std::optional<StoredSegment> segment = find_segment(id)) {
    segment->media_info = info;
    extents_.at(get_extent_id(id)).segments.insert_segment(id.index, *segment);
  }
}

std::optional<SegmentId> SegmentStore::find_pending_segment(StreamId stream) const {
  const auto next = pending_writes_.lower_bound({stream, UINT64_MAX});
  if (next == pending_writes_.begin() || std::prev(next)->first.stream != stream) {
    return std::nullopt;
  }
  return std::prev(next)->first;
}

bool SegmentStore::can_retain(const ExtentId& id, const RecordingAge& age, uint64_t added_bytes,
                              TimePoint now) const {
  const uint64_t limit_bytes = context_.config.retention_bytes;
  if (age.minimum >= context_.config.retention_age) {
    return false;
  }
  if (limit_bytes == 0) {
    return true;
  }
  uint64_t total_bytes = stored_bytes_ + added_bytes;
  size_t displaced_count = 0;
  for (const auto& [time, other_id] : extents_by_time_) {
    if (total_bytes <= limit_bytes || clock_.get_time(now) - time <= age.estimate ||
        ++displaced_count > max_displaced_extent_count) {
      break;
    }
    total_bytes -= other_id == id ? 0 : extents_.at(other_id).size_bytes;
  }
  return total_bytes <= limit_bytes;
}

RecordingAge SegmentStore::get_age(const StoredExtent& extent, TimePoint now) const {
  return {context_.uptime.get_uptime(now) - extent.newest_uptime,
          clock_.get_time(now) - extent.newest_time};
}

void SegmentStore::raise_estimated_age(const ExtentId& id, Duration age, TimePoint now) {
  StoredExtent& extent = extents_.at(id);
  set_newest_time(id, extent, std::min(extent.newest_time, clock_.get_time(now) - age));
}

void SegmentStore::lower_estimated_age(const ExtentId& id, Duration age, TimePoint now) {
  if (const auto extent = extents_.find(id); extent != extents_.end()) {
    const RecordingAge local_age = get_age(extent->second, now);
    set_newest_time(
        id, extent->second,
        clock_.get_time(now) - std::max(local_age.minimum, std::min(local_age.estimate, age)));
  }
}

std::vector<ExtentId> SegmentStore::list_excess_extents(size_t max_count) const {
  std::vector<ExtentId> ids;
  const uint64_t limit_bytes = context_.config.retention_bytes;
  uint64_t total_bytes = stored_bytes_;
  for (const auto& [time, id] : extents_by_time_) {
    if (limit_bytes == 0 || total_bytes <= limit_bytes || ids.size() == max_count) {
      break;
    }
    ids.push_back(id);
    total_bytes -= extents_.at(id).size_bytes;
  }
  return ids;
}

void SegmentStore::set_quota_exceeded(bool is_exceeded) {
  if (std::exchange(is_quota_exceeded_, is_exceeded) == is_exceeded) {
    return;
  }
  if (!is_exceeded) {
    spdlog::info("the store is within record.retention_bytes again, and accepts writes");
    return;
  }
  spdlog::error(
      "the store refuses writes: it has {} bytes, record.retention_bytes is {}, and its oldest "
      "recording, of stream {}, has been neither moved nor deleted; deletion needs a quorum of the "
      "stream's catalog, and record.retention_bytes at every holder",
      stored_bytes_, context_.config.retention_bytes,
      extents_.at(extents_by_time_.begin()->second).name.get_text());
}

const StoredExtent* SegmentStore::find_extent(const ExtentId& id) const {
  const auto extent = extents_.find(id);
  return extent == extents_.end() ? nullptr : &extent->second;
}

void SegmentStore::collect_metrics(MetricsSink& sink) const {
  sink.add_gauge("storage_stored_bytes", "Segment bytes on this node's disk.", stored_bytes_);
  sink.add_gauge("storage_stored_segments", "Segments on this node's disk.", stored_segment_count_);
  sink.add_gauge("storage_disk_writable", "0 while the store is full or its disk is failing.",
                 is_writable());
  sink.add_counter("storage_refused_writes_total",
                   "Segment writes that a full, failing or slow disk refused.",
                   refused_write_count_);
  sink.add_counter("storage_written_bytes_total", "Segment bytes written to this node's disk.",
                   written_bytes_);
  sink.add_counter("storage_corrupt_segments_total", "Stored copies that failed their checksum.",
                   corrupt_segment_count_);
  sink.add_gauge("storage_suspect_segments", "Corrupt or unreadable copies not yet replaced.",
                 suspects_.size());
  sink.add_counter("storage_expired_extents_total",
                   "Extents that retention removed from this node.", erased_extent_count_);
}

std::optional<StoredSegment> SegmentStore::find_segment(const SegmentId& id) const {
  const StoredExtent* extent = find_extent(get_extent_id(id));
  return extent != nullptr ? extent->segments.find_segment(id.index) : std::nullopt;
}

bool SegmentStore::has_segment(const SegmentId& id) const {
  return get_segments(get_extent_id(id)).test(get_segment_offset(id.index));
}

StoredExtent& SegmentStore::insert_extent(const SegmentRecord& record) {
  StoredExtent& extent = extents_[get_extent_id(record.id)];
  extent.name = record.name;
  extent.newest_uptime = std::max(extent.newest_uptime, record.recorded_uptime);
  extent.newest_time =
      std::max(extent.newest_time, record.recording_time.value_or(Duration::min()));
  return extent;
}

void SegmentStore::insert_segment(const SegmentRecord& record, DiskLocation location) {
  const ExtentId id = get_extent_id(record.id);
  extents_by_time_.erase({extents_[id].newest_time, id});
  StoredExtent& extent = insert_extent(record);
  extents_by_time_.emplace(extent.newest_time, id);
  add_segment(extent, record, location);
}

void SegmentStore::add_segment(StoredExtent& extent, const SegmentRecord& record,
                               DiskLocation location) {
  extent.segments.insert_segment(record.id.index, create_stored_segment(record, location));
  count_segments(extent, record.id, location, record.size_bytes, 1);
}

void SegmentStore::count_segments(StoredExtent& extent, const SegmentId& last_id,
                                  DiskLocation last_location, uint64_t size_bytes, size_t count) {
  extent.size_bytes += size_bytes;
  extent.last_location = std::max(extent.last_location, last_location);
  last_write_ = std::max(last_write_, {last_location, last_id});
  highest_generation_ = std::max(highest_generation_, last_id.generation);
  stored_bytes_ += size_bytes;
  stored_segment_count_ += count;
}

std::vector<DiskRange> SegmentStore::remove_segments(StoredExtent& extent,
                                                     const SegmentSet& segments) {
  std::vector<DiskRange> ranges = extent.segments.erase_segments(segments);
  for (const DiskRange& range : ranges) {
    extent.size_bytes -= range.size_bytes;
    stored_bytes_ -= range.size_bytes;
    --stored_segment_count_;
  }
  return ranges;
}

void SegmentStore::probe_disk() {
  for (const auto& [id, extent] : extents_) {
    if (!extent.segments.empty()) {
      is_probe_pending_ = true;
      disk_.read_segment(extent.segments.list_segments().front().second.range,
                         [this](const Result<SharedBytes>&, TimePoint) {
                           is_probe_pending_ = false;
                           hang_start_time_.reset();
                         });
      return;
    }
  }
}

void SegmentStore::update_readability(TimePoint now) {
  context_.timers.schedule_timer(now + readability_interval,
                                 [this](TimePoint time) { update_readability(time); });
  hang_start_time_ = disk_.is_hung() ? std::optional(hang_start_time_.value_or(now)) : std::nullopt;
  if (hang_start_time_ && !is_probe_pending_) {
    probe_disk();
  }
  const bool was_readable =
      std::exchange(is_readable_, !hang_start_time_ ||
                                      now - *hang_start_time_ < context_.config.replacement_delay);
  verify_queued_segments(now);
  if (is_readable_ || !was_readable) {
    return;
  }
  spdlog::error("the segment log's disk has been hung for {:.0f} s; repair replaces its copies",
                to_seconds(now - *hang_start_time_));
  for (const auto& [serial_number, callback] : std::exchange(pending_loads_, {})) {
    callback(pb::STATUS_UNAVAILABLE, {}, now);
  }
  const auto report_loss = [this](const ExtentId& id, const StoredExtent&, TimePoint time) {
    report_change_(id, ExtentChange::segment_lost, time);
  };
  sweep_table(context_.timers, extents_, report_loss, [](TimePoint) {}, now);
}

}  // namespace zephyr::storage
