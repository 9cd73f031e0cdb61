#include "testbed/child_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <deque>
#include <fstream>

#include "base/error.h"

namespace zephyr {
namespace {

/// Returns the child's id, or -1 with `errno` set. Unlike `fork`, `vfork` does not copy the page
/// tables, which would pause the load generator; `posix_spawn` cannot set a parent-death signal.
pid_t spawn_process(char* const* arguments, const char* log_path, int channel_descriptor) {
  const pid_t parent_pid = getpid();
  volatile int child_error = 0;
  const pid_t pid = vfork();  // NOLINT(bugprone-unsafe-functions): see above.
  if (pid == 0) {
    const int log = open(log_path, O_WRONLY | O_CREAT | O_APPEND, 0644);
    const bool has_channel = channel_descriptor >= 0;
    if (log >= 0 && prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_pid &&
        setpgid(0, 0) == 0 &&
        dup2(has_channel ? channel_descriptor : open("/dev/null", O_RDONLY), STDIN_FILENO) >= 0 &&
        dup2(has_channel ? channel_descriptor : log, STDOUT_FILENO) >= 0 &&
        dup2(log, STDERR_FILENO) >= 0) {
      closefrom(STDERR_FILENO + 1);
      execvp(arguments[0], arguments);
    }
    child_error = errno;
    _exit(1);
  }
  if (child_error != 0) {
    waitpid(pid, nullptr, 0);
    errno = child_error;
    return -1;
  }
  return pid;
}

}  // namespace

ChildProcess::ChildProcess(const std::vector<std::string>& arguments,
                           std::filesystem::path log_path, std::optional<int> channel_descriptor)
    : log_path_(std::move(log_path)) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (const std::string& argument : arguments) {
    pointers.push_back(const_cast<char*>(argument.c_str()));
  }
  pointers.push_back(nullptr);
  pid_ = spawn_process(pointers.data(), log_path_.c_str(), channel_descriptor.value_or(-1));
  if (pid_ < 0) {
    throw_error("cannot start {} with log {}: {}", arguments.front(), log_path_.string(),
                std::strerror(errno));
  }
}

ChildProcess::~ChildProcess() {
  kill_and_wait();
}

void ChildProcess::send_signal(int signal_number) {
  if (!wait_status_) {
    kill(pid_, signal_number);
  }
}

const ProcessUsage& ChildProcess::measure_usage() {
  if (!wait_status_) {
    update_process_usage(usage_, pid_);
  }
  return usage_;
}

void ChildProcess::kill_and_wait() {
  send_signal(SIGKILL);
  reap_process(0);
}

bool ChildProcess::has_exited() {
  reap_process(WNOHANG);
  return wait_status_.has_value();
}

void ChildProcess::reap_process(int options) {
  int status = 0;
  if (!wait_status_ && TEMP_FAILURE_RETRY(waitpid(pid_, &status, options)) == pid_) {
    wait_status_ = status;
  }
}

std::string ChildProcess::describe_exit() const {
  constexpr size_t tail_line_count = 5;
  const int status = wait_status_.value();
  std::string text = WIFSIGNALED(status) ? fmt::format("ended by signal {} ({})", WTERMSIG(status),
                                                       strsignal(WTERMSIG(status)))
                                         : fmt::format("exited with code {}", WEXITSTATUS(status));
  std::deque<std::string> lines;
  std::ifstream log(log_path_);
  for (std::string line; std::getline(log, line);) {
    lines.push_back(line);
    if (lines.size() > tail_line_count) {
      lines.pop_front();
    }
  }
  text += fmt::format("; end of {}:", log_path_.string());
  for (const std::string& line : lines) {
    text += "\n    " + line;
  }
  return text;
}

}  // namespace zephyr
