#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"
#include "wire/datagram.h"

namespace zephyr {

/// Returns the integer nearest to `reference` whose low `BitCount` bits equal those of `value`.
template <int BitCount>
constexpr int64_t unwrap_counter(uint64_t value, int64_t reference) {
  return reference + get_truncated_distance(value, BitCount, reference);
}

constexpr Duration convert_ticks(int64_t ticks, int64_t ticks_per_second) {
  return std::chrono::seconds(ticks / ticks_per_second) +
         Duration(1s) * (ticks % ticks_per_second) / ticks_per_second;
}

/// Extends the timestamps of a field that wraps.
template <int BitCount>
class TimestampUnwrapper {
 public:
  explicit TimestampUnwrapper(int64_t ticks_per_second) : ticks_per_second_(ticks_per_second) {}

  Duration unwrap_timestamp(uint64_t ticks) {
    last_ticks_ = last_ticks_ ? unwrap_counter<BitCount>(ticks, *last_ticks_) %
                                    (max_timestamp_s * ticks_per_second_)
                              : static_cast<int64_t>(ticks);
    return convert_ticks(*last_ticks_, ticks_per_second_);
  }

 private:
  /// Keeps a publisher that only jumps within the range that the backbone's frame header accepts.
  static constexpr int64_t max_timestamp_s = 1'000'000'000;

  int64_t ticks_per_second_;
  std::optional<int64_t> last_ticks_;
};

}  // namespace zephyr
