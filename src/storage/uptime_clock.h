#pragma once

#include "base/key_value_store.h"
#include "storage/segment_disk.h"
#include "storage/timer_queue.h"

namespace zephyr::storage {

/// The monotonic time that this node has accumulated over all of its boots. Retention uses it, so
/// that a wrong wall clock cannot delete recordings. A crash can only make it lag.
class UptimeClock {
 public:
  UptimeClock(KeyValueStore& metadata, TimerQueue& timers, TimePoint now);

  [[nodiscard]] Duration get_uptime(TimePoint now) const { return now - origin_; }

  /// At start-up, returns the uptime from which the segment of `record` ages. A value
  /// beyond the checkpoint may come from another data directory's clock, so it is limited to the
  /// checkpoint. Only a clock without a checkpoint is raised to it, as far as the last file
  /// confirms.
  Duration reconcile_uptime(const SegmentRecord& record, TimePoint now);

  /// Saves a checkpoint if there is none. Call it when a stored segment depends on this clock.
  void ensure_checkpoint(TimePoint now);

 private:
  void schedule_checkpoint(TimePoint now);
  void save_checkpoint(TimePoint now);

  KeyValueStore& metadata_;
  TimerQueue& timers_;
  TimePoint origin_;
  bool has_checkpoint_ = false;
};

/// A single duration under `key`. A failed write keeps the previous value.
std::optional<Duration> load_duration(const KeyValueStore& metadata, std::string_view key);
KeyValueWrite encode_duration(std::string_view key, Duration value);
void save_duration(KeyValueStore& metadata, std::string_view key, Duration value);

}  // namespace zephyr::storage
