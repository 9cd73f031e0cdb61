#include "testbed/process_usage.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

namespace zephyr {
namespace {

TEST(ProcessUsageTest, IncludesCpuTimeOfChildProcess) {
  constexpr double child_cpu_s = 0.1;
  const pid_t child = fork();
  ASSERT_GE(child, 0);
  if (child == 0) {
    while (read_process_cpu_s(getpid()) < child_cpu_s) {
    }
    raise(SIGSTOP);
    _exit(0);
  }
  waitpid(child, nullptr, WUNTRACED);
  const double own_cpu_s = read_process_cpu_s(getpid()).value_or(0);
  ProcessUsage usage;
  update_process_usage(usage, getpid());
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  EXPECT_GE(usage.cpu_s, own_cpu_s + child_cpu_s);
}

}  // namespace
}  // namespace zephyr
