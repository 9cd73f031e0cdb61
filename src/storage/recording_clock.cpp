#include "storage/recording_clock.h"

#include "storage/uptime_clock.h"

namespace zephyr::storage {
namespace {

/// The readings of both clocks at the last checkpoint.
constexpr std::string_view time_key = "storage/1/recording_clock/time";
constexpr std::string_view wall_time_key = "storage/1/recording_clock/wall_time";
/// A step of the wall clock counts as downtime if the node stops before the next checkpoint.
constexpr Duration clock_checkpoint_interval = 60s;

}  // namespace

RecordingClock::RecordingClock(const StorageConfig& config, KeyValueStore& metadata,
                               TimerQueue& timers, TimePoint now)
    : config_(config), metadata_(metadata), timers_(timers) {
  const Duration wall_time = read_wall_clock(now);
  const Duration downtime = std::max<Duration>(
      wall_time - load_duration(metadata, wall_time_key).value_or(wall_time), 0s);
  origin_ = now - load_duration(metadata, time_key).value_or(wall_time) - downtime;
  save_checkpoint(now);
}

Duration RecordingClock::read_wall_clock(TimePoint now) const {
  return std::chrono::duration_cast<Duration>(config_.get_wall_time(now).time_since_epoch());
}

void RecordingClock::save_checkpoint(TimePoint now) {
  metadata_.commit_writes({encode_duration(time_key, get_time(now)),
                           encode_duration(wall_time_key, read_wall_clock(now))},
                          [](const Result<void>&, TimePoint) {});
  timers_.schedule_timer(now + clock_checkpoint_interval,
                         [this](TimePoint time) { save_checkpoint(time); });
}

}  // namespace zephyr::storage
