#include "relay/thread_watchdog.h"

#include <fmt/core.h>

#include <fstream>
#include <utility>

namespace zephyr {
namespace {

bool is_thread_runnable(pid_t thread_id) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", thread_id)), line);
  // The state follows the thread's name, which is in parentheses.
  return line.substr(line.rfind(')') + 1).starts_with(" R");
}

}  // namespace

void ThreadWatchdog::check_thread(pid_t thread_id, uint64_t progress, Duration cpu_time,
                                  Duration interval) {
  is_stalled_ = std::exchange(progress_, progress) == progress && progress % 2 == 1;
  if (is_stalled_) {
    hang_duration_ += is_thread_runnable(thread_id) ? cpu_time : interval;
  } else {
    hang_duration_ = {};
  }
}

}  // namespace zephyr
