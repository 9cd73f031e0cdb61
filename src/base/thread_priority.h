#pragma once

#include <sys/resource.h>
#include <unistd.h>

namespace zephyr {

/// Lowers the nice value of the calling thread, and of threads that it starts later, by 5. Has no
/// effect unless RLIMIT_NICE or CAP_SYS_NICE permits that.
inline void raise_thread_priority() {
  constexpr int nice_decrement = 5;
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, gettid()) - nice_decrement);
}

}  // namespace zephyr
