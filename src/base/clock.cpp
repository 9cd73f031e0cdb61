#include "base/clock.h"

#include <algorithm>
#include <fstream>

#include "base/wall_clock_mapping.h"

namespace zephyr {
namespace {

Duration to_duration(const timespec& value) {
  return std::chrono::seconds(value.tv_sec) + Duration(value.tv_nsec / 1000);
}

Duration read_clock(clockid_t clock) {
  timespec value{};
  clock_gettime(clock, &value);
  return to_duration(value);
}

}  // namespace

Clock::Clock(ClockConfig config)
    : config_(std::move(config)),
      start_(read_clock(CLOCK_BOOTTIME)),
      initial_wall_offset_(read_clock(CLOCK_REALTIME) - start_) {}

TimePoint Clock::get_time() const {
  return distort_reading(read_clock(CLOCK_BOOTTIME));
}

TimePoint Clock::distort_reading(Duration reading) const {
  const auto drift_us = static_cast<double>((reading - start_).count()) * config_.drift_ppm * 1e-6;
  return TimePoint(reading + config_.offset + Duration(static_cast<int64_t>(drift_us)));
}

WallTime Clock::get_wall_time() const {
  double offset_ms = 0;
  if (!config_.wall_offset_file.empty()) {
    std::ifstream(config_.wall_offset_file) >> offset_ms;
  }
  return std::chrono::system_clock::now() + from_milliseconds(offset_ms);
}

TimePoint Clock::convert_kernel_timestamp(const timespec& timestamp) const {
  thread_local WallClockMapping mapping(initial_wall_offset_);
  Duration wall_now = read_clock(CLOCK_REALTIME);
  Duration now = read_clock(CLOCK_BOOTTIME);
  // A preemption between the two readings looks like a step too.
  if (mapping.is_step(wall_now - now)) {
    wall_now = read_clock(CLOCK_REALTIME);
    now = read_clock(CLOCK_BOOTTIME);
  }
  mapping.record_offset(wall_now - now, now);
  return distort_reading(mapping.convert_reading(to_duration(timestamp), now));
}

}  // namespace zephyr
