#pragma once

#include "base/ids.h"

namespace zephyr {

/// A stop through the control API is a session without frames, which has this start nonce. So it
/// supersedes the running session as any other would, and viewers see its epoch end.
inline constexpr uint64_t stop_start_nonce = UINT64_MAX;

constexpr bool is_stop_epoch(const Epoch& epoch) {
  return epoch.start_nonce == stop_start_nonce;
}

}  // namespace zephyr
