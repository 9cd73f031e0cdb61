#pragma once

#include <sys/types.h>

#include <algorithm>
#include <optional>

namespace zephyr {

struct ProcessUsage {
  /// Includes its running children.
  double cpu_s = 0;
  /// How long its threads were runnable without a processor.
  double run_queue_wait_s = 0;
  double max_rss_mb = 0;

  void add_usage(const ProcessUsage& other) {
    cpu_s += other.cpu_s;
    run_queue_wait_s += other.run_queue_wait_s;
    max_rss_mb = std::max(max_rss_mb, other.max_rss_mb);
  }
};

/// The user and system time of any process; nothing if it does not exist.
std::optional<double> read_process_cpu_s(pid_t pid);

/// Updates `usage` from the kernel's counters of the process, unless it does not exist.
void update_process_usage(ProcessUsage& usage, pid_t pid);

}  // namespace zephyr
