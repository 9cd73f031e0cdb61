#pragma once

#include <sched.h>

#include <algorithm>

namespace zephyr {

/// The cores that this thread may run on. `std::thread::hardware_concurrency` also counts those
/// that the CPU affinity or a container's cpuset excludes.
inline unsigned count_usable_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof(cores), &cores);
  return std::max(CPU_COUNT(&cores), 1);
}

}  // namespace zephyr
