#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/media_info.h"
#include "base/stream_name.h"
#include "base/time.h"

namespace zephyr {

namespace storage {
struct SegmentRun;
}  // namespace storage

/// Where a disk keeps a segment; only that disk interprets the value. Later writes get higher ones.
enum class DiskLocation : uint64_t {};

/// The `recorded_uptime` of a segment that was salvaged without its record header.
inline constexpr Duration unknown_uptime = Duration::max();

/// What a disk stores beside a segment's bytes.
struct SegmentRecord {
  StreamName name;
  SegmentId id;
  uint32_t size_bytes = 0;
  uint32_t checksum = 0;
  Duration duration{};
  /// When the segment was recorded, on the node's `UptimeClock`; negative for an older repair copy.
  Duration recorded_uptime{};
  /// Optional in a record header, where it takes the place of padding.
  std::optional<MediaInfo> media_info;
  /// When the segment was recorded, on the node's `RecordingClock`. Older releases omit it.
  std::optional<Duration> recording_time;
  /// Not stored: the header was damaged and no record is known to start there, so the bytes may be
  /// part of another segment's payload.
  bool is_salvaged = false;
  /// Not stored: a scan found the segment's bytes torn, corrupt or unreadable.
  bool is_suspect = false;
  /// Not stored: the highest `recorded_uptime` in the last file of a scan. An earlier record
  /// exceeds it if restored metadata has set the clock back in between.
  Duration last_file_uptime = Duration::max();
};

struct DiskRange {
  DiskLocation location{};
  uint32_t size_bytes = 0;
};

/// From `first` up to, but excluding, `end`.
struct LocationInterval {
  DiskLocation first{};
  DiskLocation end{};
};

/// Includes both bounds.
struct DeletedGenerations {
  uint64_t first = 0;
  uint64_t last = 0;
};

/// A node's durable segment bytes. Callbacks run on the caller's thread, after the call returns.
class SegmentDisk {
 public:
  using Visitor = std::function<void(const SegmentRecord& record, DiskLocation location)>;
  /// Returns false to get the segments one by one instead.
  using RunVisitor = std::function<bool(const storage::SegmentRun& run)>;
  using WriteCallback = std::function<void(const Result<DiskLocation>& location, TimePoint now)>;
  using ReadCallback = std::function<void(const Result<SharedBytes>& bytes, TimePoint now)>;
  using SyncCallback = std::function<void(const Result<void>& result, TimePoint now)>;
  /// `intervals` are ascending and disjoint.
  using FailureCallback =
      std::function<void(const std::vector<LocationInterval>& intervals, TimePoint now)>;

  virtual ~SegmentDisk() = default;

  /// Visits the synced segments, in any order. `run_visitor` may be empty. Call it once, at
  /// start-up.
  virtual void scan_segments(const Visitor& visitor, const RunVisitor& run_visitor) = 0;

  /// `callback` gets the parts of the medium that have failed as a whole, such as deleted files.
  /// Some of their segments may still be readable. Call it before `scan_segments`.
  virtual void set_failure_callback(FailureCallback callback) = 0;

  /// Succeeds after the bytes have been synced.
  virtual void write_segment(SegmentRecord record, SharedBytes bytes, WriteCallback callback) = 0;

  /// The caller verifies the bytes; those that the medium fails to deliver are returned as an
  /// empty range. An error says nothing about the segment.
  virtual void read_segment(DiskRange range, ReadCallback callback) = 0;

  /// Tells the operator where a read gave wrong bytes.
  virtual void report_corruption(DiskRange range) = 0;

  /// Frees the space of segments of `stream`. A failure is retried, and a crash may undo it.
  virtual void erase_segments(StreamId stream, std::vector<DiskRange> ranges) = 0;

  /// `callback` follows those of the earlier writes. Succeeds once all earlier erasures of
  /// `stream` are durable. Also erases the damaged bytes of `deleted_generations` outside any
  /// usable record, and then fails while there are such bytes of an unknown broadcast.
  virtual void sync_changes(StreamId stream, std::optional<DeletedGenerations> deleted_generations,
                            SyncCallback callback) = 0;

  /// True while a write, a read or a periodic check does not return.
  [[nodiscard]] virtual bool is_hung() const = 0;

  /// False while the disk is full, failing or hung.
  [[nodiscard]] virtual bool is_writable() const = 0;
};

}  // namespace zephyr
