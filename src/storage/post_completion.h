#pragma once

#include <functional>

#include "base/time.h"

namespace zephyr {

/// Queues `completion` for the thread that uses the store, which calls it with the current time.
/// Thread-safe, and first-in first-out.
using PostCompletion = std::function<void(std::function<void(TimePoint now)> completion)>;

}  // namespace zephyr
