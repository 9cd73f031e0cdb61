#pragma once

#include <absl/container/btree_set.h>

#include "storage/packed_segments.h"
#include "storage/recording_clock.h"
#include "storage/storage_context.h"
#include "storage/trim_point_cache.h"

namespace zephyr::storage {

struct StoredExtent {
  StreamName name;
  /// Empty if every copy was corrupt.
  PackedSegments segments;
  Duration newest_uptime = Duration::min();
  /// On the `RecordingClock`.
  Duration newest_time = Duration::min();
  uint64_t size_bytes = 0;
  /// Of the last segment that was written.
  DiskLocation last_location{};
  /// Retention is about to remove the extent from this store.
  bool is_evicting = false;
};

enum class ExtentChange : uint8_t { segment_written, segment_lost, segments_erased };

/// The table of this node's segments, with deduplication and corruption checks. It erases a copy
/// only when it is told to.
class SegmentStore {
 public:
  using ChangeCallback = std::function<void(const ExtentId& id, ExtentChange change, TimePoint)>;
  using StatusCallback = std::function<void(pb::Status status, TimePoint now)>;
  using LoadCallback = std::function<void(pb::Status status, const SharedBytes&, TimePoint now)>;

  SegmentStore(StorageContext& context, SegmentDisk& disk, ChangeCallback report_change,
               TimePoint now);

  /// `STATUS_OK` if these bytes are synced, `STATUS_CONFLICT` if other bytes are, and
  /// `STATUS_NOT_FOUND` if none are. `STATUS_UNAVAILABLE` replaces `STATUS_OK` unless
  /// `is_readable`.
  [[nodiscard]] pb::Status check_segment(const SegmentId& id, uint32_t size_bytes,
                                         uint32_t checksum) const;

  /// Reports `STATUS_OK` once `bytes`, which the caller has verified, are synced. The callbacks of
  /// this function and of `load_segment` may run before the function returns.
  /// `age` sets the times of `record`.
  void write_segment(SegmentRecord record, const RecordingAge& age, SharedBytes bytes,
                     StatusCallback callback, TimePoint now);

  /// Reads and verifies a segment. A corrupt or unreadable copy becomes suspect, and is reported as
  /// `STATUS_NOT_FOUND`.
  void load_segment(const SegmentId& id, LoadCallback callback, TimePoint now);

  /// Makes a later `write_segment` of the same bytes unnecessary: reports the result of the write
  /// in progress. Returns false if there is none for these bytes.
  bool try_join_write(const SegmentId& id, uint32_t checksum, StatusCallback callback);

  /// Erases the intact and the suspect copies of `segments`. The catalog must have committed that
  /// they are trimmed or replaced.
  void erase_segments(const ExtentId& id, const SegmentSet& segments, TimePoint now);
  /// Erases the copies of `deletions`, and remembers them if it has had any.
  void erase_deleted_segments(const StreamName& name, const Deletions& deletions, TimePoint now);
  /// Adds the remembered deletions of the stream to `response`.
  void add_deletions(const std::string& stream_name, pb::Response& response) const;
  [[nodiscard]] const TrimPointCache& get_trim_points() const { return trim_points_; }
  [[nodiscard]] TrimPointCache& get_trim_points() { return trim_points_; }
  /// See `SegmentDisk::sync_changes`.
  void sync_disk(StreamId stream, std::optional<DeletedGenerations> deleted_generations,
                 SegmentDisk::SyncCallback callback) {
    disk_.sync_changes(stream, deleted_generations, std::move(callback));
  }

  /// Completes the entry of `id`, if there is one. The record header does not change.
  void set_media_info(const SegmentId& id, const MediaInfo& info);
  /// The newest segment of `stream` with a write in progress.
  [[nodiscard]] std::optional<SegmentId> find_pending_segment(StreamId stream) const;

  /// The intact copies.
  [[nodiscard]] SegmentSet get_segments(const ExtentId& id) const;
  /// The corrupt or unreadable copies.
  [[nodiscard]] SegmentSet get_suspect_segments(const ExtentId& id) const;

  /// True if retention would keep `added_bytes` more of an extent of this age: they fit, or fit in
  /// place of a bounded number of older extents.
  [[nodiscard]] bool can_retain(const ExtentId& id, const RecordingAge& age, uint64_t added_bytes,
                                TimePoint now) const;
  /// Of the newest segment of `extent`.
  [[nodiscard]] RecordingAge get_age(const StoredExtent& extent, TimePoint now) const;
  /// Adopts the age that the catalog has committed, if the estimate is lower.
  void raise_estimated_age(const ExtentId& id, Duration age, TimePoint now);
  /// Adopts the estimate of another holder if it is lower, as far as the minimum allows. So one
  /// wrong wall clock makes no extent seem older than it is.
  void lower_estimated_age(const ExtentId& id, Duration age, TimePoint now);

  /// The oldest extents, without which the others fit in `retention_bytes`; at most `max_count`.
  [[nodiscard]] std::vector<ExtentId> list_excess_extents(size_t max_count) const;
  void set_evicting(const ExtentId& id, bool is_evicting) {
    extents_.at(id).is_evicting = is_evicting;
  }
  /// While it is set, the store refuses writes.
  void set_quota_exceeded(bool is_exceeded);

  /// False while reads have been hung for `replacement_delay`. Its copies then stay in the
  /// table, but do not count as copies.
  [[nodiscard]] bool is_readable() const { return is_readable_; }
  [[nodiscard]] bool is_hung() const { return disk_.is_hung(); }
  [[nodiscard]] bool is_writable() const {
    return disk_.is_writable() && is_readable_ && !is_quota_exceeded_;
  }
  [[nodiscard]] const std::map<ExtentId, StoredExtent>& get_extents() const { return extents_; }
  [[nodiscard]] const StoredExtent* find_extent(const ExtentId& id) const;
  [[nodiscard]] std::optional<StoredSegment> find_segment(const SegmentId& id) const;
  [[nodiscard]] bool has_segment(const SegmentId& id) const;
  /// The last segment that was written, which may have been erased since.
  [[nodiscard]] const std::pair<DiskLocation, SegmentId>& get_last_write() const {
    return last_write_;
  }
  /// Of all segments that this boot has seen, and of the trim points, below which no new
  /// broadcast may start.
  [[nodiscard]] uint64_t get_highest_generation() const {
    return std::max({highest_generation_, trim_points_.get_highest_generation(),
                     context_.deletion_fence.get_highest_generation()});
  }
  void collect_metrics(MetricsSink& sink) const;

 private:
  struct PendingWrite {
    uint32_t checksum = 0;
    std::vector<StatusCallback> callbacks;
  };

  void insert_segment(const SegmentRecord& record, DiskLocation location);
  /// Creates the extent of `record` or renews its times, without `extents_by_time_`.
  StoredExtent& insert_extent(const SegmentRecord& record);
  void add_segment(StoredExtent& extent, const SegmentRecord& record, DiskLocation location);
  /// Accounts for `count` segments that `extent.segments` has gained.
  void count_segments(StoredExtent& extent, const SegmentId& last_id, DiskLocation last_location,
                      uint64_t size_bytes, size_t count);
  /// Removes the segments from the table, not from the disk.
  std::vector<DiskRange> remove_segments(StoredExtent& extent, const SegmentSet& segments);
  void set_newest_time(const ExtentId& id, StoredExtent& extent, Duration time);
  void scan_disk(TimePoint now);
  /// Dates the extents whose records have no `recording_time`, and limits the others' times.
  /// `stored_uptimes` has the highest `recorded_uptime` of such records, before its reconciliation.
  void date_extents(const absl::btree_map<ExtentId, Duration>& stored_uptimes, TimePoint now);
  /// Loads or creates the entries of `adoption_uptimes_` for `ids`, and deletes all others.
  void adopt_extents(const absl::btree_set<ExtentId>& ids, TimePoint now);
  /// Reads every segment in `intervals`, so that the unreadable ones leave the table.
  void handle_disk_failure(const std::vector<LocationInterval>& intervals, TimePoint now);
  void verify_queued_segments(TimePoint now);
  void add_suspect(const SegmentRecord& record, DiskLocation location);
  void remove_suspect(DiskLocation location);
  /// Rereads or erases the first suspect copy at or after `first`, then continues with the next.
  void review_suspect(DiskLocation first, TimePoint now);
  void finish_write(const SegmentRecord& record, const Result<DiskLocation>& location,
                    TimePoint now);
  /// Restarts the wait of `is_readable` if a read returns, as on a frozen file system.
  void probe_disk();
  /// Fails the pending loads and reports each extent when the store becomes unreadable.
  void update_readability(TimePoint now);

  StorageContext& context_;
  SegmentDisk& disk_;
  ChangeCallback report_change_;
  RecordingClock clock_;
  TrimPointCache trim_points_;
  std::map<ExtentId, StoredExtent> extents_;
  absl::btree_set<std::pair<Duration, ExtentId>> extents_by_time_;
  /// For the extents with records of unknown age: the uptime of the first boot that found them.
  absl::btree_map<ExtentId, Duration> adoption_uptimes_;
  /// Copies that failed a read. Each may be the only one and the failure may be transient, so its
  /// bytes stay on the disk until repair has replaced it or a trim point has passed it.
  absl::btree_map<DiskLocation, SegmentRecord> suspects_;
  absl::btree_set<std::pair<SegmentId, DiskLocation>> suspects_by_id_;
  /// Segments in failed parts of the disk that have not been read since the failure.
  absl::btree_map<ExtentId, SegmentSet> unverified_segments_;
  size_t verification_read_count_ = 0;
  uint64_t highest_generation_ = 0;
  std::pair<DiskLocation, SegmentId> last_write_;
  absl::btree_map<SegmentId, PendingWrite> pending_writes_;
  /// By serial number.
  absl::btree_map<uint64_t, LoadCallback> pending_loads_;
  uint64_t load_count_ = 0;
  std::optional<TimePoint> hang_start_time_;
  bool is_readable_ = true;
  bool is_probe_pending_ = false;
  bool is_quota_exceeded_ = false;
  uint64_t pending_write_bytes_ = 0;
  uint64_t stored_bytes_ = 0;
  uint64_t stored_segment_count_ = 0;
  uint64_t refused_write_count_ = 0;
  uint64_t written_bytes_ = 0;
  uint64_t corrupt_segment_count_ = 0;
  uint64_t erased_extent_count_ = 0;
};

}  // namespace zephyr::storage
