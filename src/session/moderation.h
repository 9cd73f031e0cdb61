#pragma once

#include <functional>
#include <optional>

#include "base/error.h"
#include "base/stream_name.h"
#include "base/time.h"

namespace zephyr {

/// While a name's ban lasts, its registrars reserve no ticket. The greater value is the newer one.
struct Ban {
  /// Reserved for the request that set it. 0 if there has been none.
  uint64_t generation = 0;
  /// Seconds since 1970; 0 lifts a ban.
  uint64_t end_time_s = 0;

  auto operator<=>(const Ban&) const = default;
};

/// With neither `stops_stream` nor `ban_end_time_s`, it only reads the ban.
struct ModerateStream {
  StreamName name;
  /// Ends the running session, and voids every ticket so far.
  bool stops_stream = true;
  /// Replaces the ban. Without `stops_stream`, it must be 0.
  std::optional<uint64_t> ban_end_time_s;
  /// A read also yields `ModerationResult::generation`, and fails if a broadcast overtakes it.
  bool reads_generation = false;
  /// If the command is a later step of a request: when that arrived. Conflicts count from then.
  std::optional<TimePoint> request_arrival_time;

  [[nodiscard]] bool is_read_only() const { return !stops_stream && !ban_end_time_s; }
};

struct ModerationResult {
  /// Of a stop. Every earlier broadcast has a lower generation, and every later one a higher one.
  /// With `reads_generation`: of the last broadcast or stop before the request; 0 if the registrars
  /// know none.
  uint64_t generation = 0;
  /// Of the name's ban, which may have passed; 0 for none.
  uint64_t ban_end_time_s = 0;
  /// False if only registrars of release 0.4.0 or older have answered, which report no generation
  /// to a read.
  bool is_generation_reported = true;
};

/// A request fails if it was delayed and could override a later one. After an error it may still
/// take effect, but never overrides a later request.
using ModerationCallback = std::function<void(const Result<ModerationResult>&)>;

}  // namespace zephyr
