#pragma once

#include "base/frame.h"

namespace zephyr {

/// A stop through the control API is a session without frames, which has this start nonce. So it
/// supersedes the running session as any other would, and viewers see its epoch end.
inline constexpr uint64_t stop_start_nonce = UINT64_MAX;

constexpr bool is_stop_epoch(const Epoch& epoch) {
  return epoch.start_nonce == stop_start_nonce;
}

/// Unlike the field, it also covers a record that has passed a node of release 0.3.1.
constexpr uint64_t get_stop_generation(const StreamRecord& record) {
  return is_stop_epoch(record.epoch) ? record.epoch.generation : record.stop_generation;
}

}  // namespace zephyr
