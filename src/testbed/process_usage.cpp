#include "testbed/process_usage.h"

#include <fmt/core.h>

#include <ctime>
#include <filesystem>
#include <fstream>

namespace zephyr {
namespace {

/// `getrusage` would report the parent's peak, which a `vfork` child inherits.
double read_peak_rss_mb(pid_t pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  double kibibytes = 0;
  for (std::string word; status >> word;) {
    if (word == "VmHWM:") {
      status >> kibibytes;
    }
  }
  return kibibytes * 1024 / 1e6;
}

double read_run_queue_wait_s(pid_t pid) {
  double total_ns = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", pid), error), end;
       task != end; task.increment(error)) {
    double run_ns = 0;
    double wait_ns = 0;
    std::ifstream(task->path() / "schedstat") >> run_ns >> wait_ns;
    total_ns += wait_ns;
  }
  return total_ns / 1e9;
}

/// The relay's metadata database runs in a child of its main thread.
double read_children_cpu_s(pid_t pid) {
  std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", pid));
  double cpu_s = 0;
  for (pid_t child = 0; children >> child;) {
    cpu_s += read_process_cpu_s(child).value_or(0);
  }
  return cpu_s;
}

}  // namespace

std::optional<double> read_process_cpu_s(pid_t pid) {
  clockid_t cpu_clock = 0;
  timespec cpu_time{};
  if (clock_getcpuclockid(pid, &cpu_clock) != 0 || clock_gettime(cpu_clock, &cpu_time) != 0) {
    return std::nullopt;
  }
  return static_cast<double>(cpu_time.tv_sec) + static_cast<double>(cpu_time.tv_nsec) / 1e9;
}

void update_process_usage(ProcessUsage& usage, pid_t pid) {
  if (const std::optional<double> cpu_s = read_process_cpu_s(pid)) {
    usage.cpu_s = std::max(usage.cpu_s, *cpu_s + read_children_cpu_s(pid));
    usage.run_queue_wait_s = std::max(usage.run_queue_wait_s, read_run_queue_wait_s(pid));
    usage.max_rss_mb = std::max(usage.max_rss_mb, read_peak_rss_mb(pid));
  }
}

}  // namespace zephyr
