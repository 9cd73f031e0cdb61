#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "testbed/process_usage.h"

namespace zephyr {

/// A program in its own process group. The kernel kills it when the thread that started it ends,
/// so a crash of the testbed leaves no process behind; the destructor kills it too.
class ChildProcess {
 public:
  /// `arguments[0]` is searched in PATH. Output is appended to `log_path`. If `channel_descriptor`
  /// is given, it becomes the standard input and output. Throws if the program cannot be started.
  ChildProcess(const std::vector<std::string>& arguments, std::filesystem::path log_path,
               std::optional<int> channel_descriptor = std::nullopt);
  ~ChildProcess();
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;

  /// Does nothing once the process has been reaped.
  void send_signal(int signal_number);
  void kill_and_wait();
  /// Reaps the process if it has ended.
  bool has_exited();

  /// True once the process has been reaped with exit code 0.
  [[nodiscard]] bool has_succeeded() const { return wait_status_ == 0; }
  [[nodiscard]] pid_t get_pid() const { return pid_; }
  /// Since the start. Once the process has been reaped, returns the last measurement.
  const ProcessUsage& measure_usage();
  /// The exit status and the end of the log. Valid once the process has been reaped.
  [[nodiscard]] std::string describe_exit() const;

 private:
  void reap_process(int options);

  std::filesystem::path log_path_;
  pid_t pid_ = 0;
  std::optional<int> wait_status_;
  ProcessUsage usage_;
};

}  // namespace zephyr
