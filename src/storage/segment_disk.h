#pragma once

#include <functional>
#include <vector>

#include "base/bytes.h"
#include "base/stream_name.h"
#include "base/time.h"

namespace zephyr {

/// Where a disk keeps a segment; only that disk interprets the value. Later writes get higher ones.
enum class DiskLocation : uint64_t {};

/// What a disk stores beside a segment's bytes.
struct SegmentRecord {
  StreamName name;
  SegmentId id;
  uint32_t size_bytes = 0;
  uint32_t checksum = 0;
  Duration duration{};
  /// When the segment was recorded, on the node's `UptimeClock`; negative for an older repair copy.
  Duration recorded_uptime{};
};

struct DiskRange {
  DiskLocation location{};
  uint32_t size_bytes = 0;
};

/// A node's durable segment bytes. Callbacks run on the caller's thread, after the call returns.
class SegmentDisk {
 public:
  using Visitor = std::function<void(const SegmentRecord& record, DiskLocation location)>;
  using WriteCallback = std::function<void(const Result<DiskLocation>& location, TimePoint now)>;
  using ReadCallback = std::function<void(const Result<SharedBytes>& bytes, TimePoint now)>;

  virtual ~SegmentDisk() = default;

  /// Visits the synced segments in write order; torn writes are left out. Call it once, at
  /// start-up.
  virtual void scan_segments(const Visitor& visitor) = 0;

  /// Succeeds after the bytes have been synced.
  virtual void write_segment(SegmentRecord record, SharedBytes bytes, WriteCallback callback) = 0;

  /// The caller verifies the bytes; permanently unreadable ones are returned as an empty range.
  /// An error is transient.
  virtual void read_segment(DiskRange range, ReadCallback callback) = 0;

  /// Frees the space. A crash may undo it.
  virtual void erase_segments(std::vector<DiskRange> ranges) = 0;

  /// False while the disk is full or failing.
  [[nodiscard]] virtual bool is_writable() const = 0;
};

}  // namespace zephyr
