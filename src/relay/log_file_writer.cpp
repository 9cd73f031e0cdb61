#include "relay/log_file_writer.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <array>
#include <string_view>
#include <thread>

#include "base/helper_process.h"
#include "base/time.h"

namespace zephyr {
namespace {

constexpr const char* helper_name = "zephyr-log";
constexpr int pipe_bytes = 1 << 20;
constexpr Duration exit_timeout = 2s;

/// A read takes the pipe's whole content, so no line is split in a file that relays share.
[[noreturn]] void copy_pipe_to_file() {
  prctl(PR_SET_NAME, helper_name);
  static std::array<char, pipe_bytes> buffer;
  while (true) {
    const ssize_t size = TEMP_FAILURE_RETRY(read(helper_descriptor, buffer.data(), buffer.size()));
    if (size <= 0) {
      _exit(0);
    }
    for (std::string_view text(buffer.data(), size); !text.empty();) {
      const ssize_t count = TEMP_FAILURE_RETRY(write(STDERR_FILENO, text.data(), text.size()));
      text.remove_prefix(count <= 0 ? text.size() : count);
    }
  }
}

[[gnu::constructor]] void run_if_helper(int argument_count, char** arguments) {
  if (argument_count == 1 && std::string_view(arguments[0]) == helper_name) {
    copy_pipe_to_file();
  }
}

}  // namespace

LogFileWriter::LogFileWriter() {
  struct stat status{};
  std::array<int, 2> descriptors{};
  if (fstat(STDERR_FILENO, &status) != 0 || !S_ISREG(status.st_mode) ||
      pipe2(descriptors.data(), O_CLOEXEC) != 0) {
    return;
  }
  const FileDescriptor read_end(descriptors[0]);
  const FileDescriptor write_end(descriptors[1]);
  fcntl(write_end.get_value(), F_SETPIPE_SZ, pipe_bytes);
  FileDescriptor file(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, STDERR_FILENO + 1));
  if (file.is_open() &&
      spawn_helper_process({helper_name}, read_end.get_value(), process_id_) == 0) {
    file_ = std::move(file);
    dup2(write_end.get_value(), STDERR_FILENO);
  }
}

LogFileWriter::~LogFileWriter() {
  if (!file_.is_open()) {
    return;
  }
  dup2(file_.get_value(), STDERR_FILENO);
  const auto deadline = std::chrono::steady_clock::now() + exit_timeout;
  while (waitpid(process_id_, nullptr, WNOHANG) == 0 &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(1ms);
  }
}

}  // namespace zephyr
