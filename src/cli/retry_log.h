#pragma once

#include <set>
#include <string>

#include "base/error.h"

namespace zephyr {

/// Logs the failures of a client that retries, each distinct message once until `clear_errors`.
class RetryLog {
 public:
  void log_error(const Error& error);
  void clear_errors() { messages_.clear(); }

 private:
  std::set<std::string> messages_;
};

}  // namespace zephyr
