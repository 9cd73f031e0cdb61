#pragma once

#include <chrono>

namespace zephyr {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;

/// Tag of one process's monotonic clock. Time points of two processes are not comparable.
struct MonotonicClock {
  using duration = Duration;
};

using TimePoint = std::chrono::time_point<MonotonicClock, Duration>;
using WallTime = std::chrono::system_clock::time_point;

/// The wake-up time of a component that has nothing scheduled.
inline constexpr TimePoint never = TimePoint::max();

/// A frame older than this is never presented.
inline constexpr Duration frame_deadline = 500ms;

/// Relays drop a frame at this age; the remainder covers the client connections.
inline constexpr Duration relay_frame_deadline = 475ms;

/// Returns the first multiple of `interval` after `time`. Periodic timers that use it expire
/// together, and so share one wake-up of the thread.
constexpr TimePoint get_next_multiple(TimePoint time, Duration interval) {
  return time + interval - (time.time_since_epoch() % interval + interval) % interval;
}

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

constexpr Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

constexpr Duration from_milliseconds(double milliseconds) {
  return from_seconds(milliseconds / 1000);
}

}  // namespace zephyr
