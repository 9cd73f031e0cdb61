#pragma once

#include <ctime>
#include <filesystem>

#include "base/time.h"

namespace zephyr {

/// Distortions that let processes on one host behave as if each had its own clocks.
struct ClockConfig {
  Duration offset{};
  double drift_ppm = 0;
  /// If set, a text file whose number of milliseconds is added to every wall clock reading.
  std::filesystem::path wall_offset_file;
};

/// The real clocks, for I/O code. Protocol cores receive the time as a parameter. Thread-safe.
class Clock {
 public:
  explicit Clock(ClockConfig config = {});

  /// Based on `CLOCK_BOOTTIME`, which advances during a suspend.
  [[nodiscard]] TimePoint get_time() const;

  /// For token expiry and the generation floor, never for deadlines or leases.
  [[nodiscard]] WallTime get_wall_time() const;

  /// Converts an `SO_TIMESTAMPNS` receive timestamp, also across a step of the wall clock. The
  /// result is never in the future.
  [[nodiscard]] TimePoint convert_kernel_timestamp(const timespec& timestamp) const;

 private:
  [[nodiscard]] TimePoint distort_reading(Duration reading) const;

  ClockConfig config_;
  Duration start_;
  Duration initial_wall_offset_;
};

}  // namespace zephyr
