#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/time.h"

namespace zephyr {

struct HttpRequestOptions {
  /// Each has the form `Name: value`.
  std::vector<std::string> headers;
  /// If set, the method is POST.
  std::optional<std::string> body;
  Duration timeout = 10s;
  /// PEM certificates to trust; empty for those of the system.
  std::string ca_file;
};

/// Sends one HTTP or HTTPS request, without a proxy or redirects, and returns the body of a 2xx
/// reply. Blocks. The error names the cause but not `url`, which may hold a secret.
Result<std::string> send_http_request(const std::string& url, const HttpRequestOptions& options);

}  // namespace zephyr
