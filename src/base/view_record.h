#pragma once

#include <array>
#include <optional>

#include "base/frame.h"
#include "base/stream_name.h"

namespace zephyr {

/// By `GapReason`.
inline constexpr std::array gap_reason_names{"expired", "overload", "slow_viewer", "failover"};

/// What one viewer got of one stream at one edge; see docs/guides/events.md.
struct ViewRecord {
  struct Loss {
    /// Also those of an unknown number of frames.
    uint32_t gap_count = 0;
    uint64_t frame_count = 0;
    uint32_t stall_count = 0;
    Duration stall_duration{};
  };

  StreamName name;
  /// Refers to a string literal.
  std::string_view transport;
  std::optional<std::string> user_id;
  TimePoint start_time;
  TimePoint end_time;
  /// Until the first frame.
  std::optional<Duration> join_delay;
  /// Of the last frame.
  Epoch epoch;
  uint64_t frame_count = 0;
  /// By `GapReason`.
  std::array<Loss, gap_reason_names.size()> losses;
  Duration longest_stall{};
  TimePoint longest_stall_time;
};

}  // namespace zephyr
