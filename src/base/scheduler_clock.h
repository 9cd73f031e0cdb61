#pragma once

#include <fcntl.h>

#include <array>
#include <cstdlib>

#include "base/file_descriptor.h"
#include "base/time.h"

namespace zephyr {

/// The total times for which a thread has run, and has waited for a CPU.
struct SchedulerTimes {
  Duration running{};
  Duration waiting{};
};

class SchedulerClock {
 public:
  /// The first caller's thread is the measured one. Returns 0 if the kernel keeps no such times.
  SchedulerTimes read_times() {
    if (!file_.is_open()) {
      file_ = FileDescriptor(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
    }
    // The nanoseconds on a CPU, those in a run queue, and the number of time slices.
    std::array<char, 80> text{};
    if (pread(file_.get_value(), text.data(), text.size() - 1, 0) < 0) {
      return {};
    }
    char* end = nullptr;
    const int64_t running_ns = std::strtoll(text.data(), &end, 10);
    return {Duration(running_ns / 1000), Duration(std::strtoll(end, nullptr, 10) / 1000)};
  }

 private:
  FileDescriptor file_;
};

}  // namespace zephyr
