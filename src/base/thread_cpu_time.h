#pragma once

#include <pthread.h>

#include <ctime>

#include "base/time.h"

namespace zephyr {

/// The CPU time that a running thread of this process has used.
inline Duration read_thread_cpu_time(pthread_t thread) {
  clockid_t clock{};
  pthread_getcpuclockid(thread, &clock);
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
}

}  // namespace zephyr
