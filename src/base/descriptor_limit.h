#pragma once

#include <sys/resource.h>

namespace zephyr {

/// Raises the soft limit on open files to the hard limit.
inline void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace zephyr
