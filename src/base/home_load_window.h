#pragma once

#include "base/time.h"

namespace zephyr {

/// Relays and the testbed count `home_directory_messages` over a sliding window of this length.
inline constexpr Duration home_load_window = 2s;

}  // namespace zephyr
