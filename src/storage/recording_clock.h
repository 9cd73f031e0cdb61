#pragma once

#include "base/key_value_store.h"
#include "storage/storage_config.h"
#include "storage/timer_queue.h"

namespace zephyr::storage {

/// The time since a recording.
struct RecordingAge {
  /// Counted by monotonic clocks only, so it excludes downtime. `retention_age` applies to it.
  Duration minimum{};
  /// By the `RecordingClock`; at least `minimum`. It orders recordings under `retention_bytes`.
  Duration estimate{};
};

/// The time by which a store orders its recordings. It is monotonic while the node runs, and the
/// wall clock measures only the time between two boots. So a step of the wall clock changes no
/// local order, and neither an outage nor a restored backup makes old recordings seem recent.
/// Readings of two nodes are not comparable; nodes exchange ages.
class RecordingClock {
 public:
  RecordingClock(const StorageConfig& config, KeyValueStore& metadata, TimerQueue& timers,
                 TimePoint now);

  [[nodiscard]] Duration get_time(TimePoint now) const { return now - origin_; }

 private:
  [[nodiscard]] Duration read_wall_clock(TimePoint now) const;
  void save_checkpoint(TimePoint now);

  const StorageConfig& config_;
  KeyValueStore& metadata_;
  TimerQueue& timers_;
  TimePoint origin_;
};

}  // namespace zephyr::storage
