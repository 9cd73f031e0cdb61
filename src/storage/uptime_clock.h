#pragma once

#include "base/key_value_store.h"
#include "storage/timer_queue.h"

namespace zephyr::storage {

/// The monotonic time that this node has accumulated over all of its boots. Retention uses it, so
/// that a wrong wall clock cannot delete recordings. A crash can only make it lag.
class UptimeClock {
 public:
  UptimeClock(KeyValueStore& metadata, TimerQueue& timers, TimePoint now);

  [[nodiscard]] Duration get_uptime(TimePoint now) const { return now - origin_; }

  /// At start-up, accounts for a stored timestamp that is newer than the last checkpoint.
  void raise_uptime(Duration uptime, TimePoint now) { origin_ = std::min(origin_, now - uptime); }

 private:
  void schedule_checkpoint(TimePoint now);

  KeyValueStore& metadata_;
  TimerQueue& timers_;
  TimePoint origin_;
};

/// A single duration under `key`. A failed write keeps the previous value.
std::optional<Duration> load_duration(const KeyValueStore& metadata, std::string_view key);
void save_duration(KeyValueStore& metadata, std::string_view key, Duration value);

}  // namespace zephyr::storage
