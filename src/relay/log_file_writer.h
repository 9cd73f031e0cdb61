#pragma once

#include <sys/types.h>

#include "base/file_descriptor.h"

namespace zephyr {

/// If the standard error is a regular file, whose writes cannot be polled, replaces it for this
/// object's lifetime with a pipe that a helper process copies to the file. A thread would lose the
/// messages before a crash, and its uninterruptible write would keep the relay from exiting.
class LogFileWriter {
 public:
  /// Leaves the standard error unchanged if the helper process cannot start.
  LogFileWriter();
  LogFileWriter(const LogFileWriter&) = delete;
  LogFileWriter& operator=(const LogFileWriter&) = delete;
  /// Waits up to 2 s until the file has every message.
  ~LogFileWriter();

 private:
  /// Open while the standard error is the pipe.
  FileDescriptor file_;
  pid_t process_id_ = 0;
};

}  // namespace zephyr
