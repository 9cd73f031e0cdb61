#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/time.h"

namespace zephyr {

/// Keeps the addresses of hosts for a minute, for the requests of one thread.
class HttpAddressCache {
 public:
  HttpAddressCache();

  /// Looks up the host of `url` unless it is cached, so that a slow name server does not use up the
  /// timeout of a request. Returns within a second once `is_cancelled` returns true.
  void resolve_host(const std::string& url, Duration timeout, std::function<bool()> is_cancelled);

  /// libcurl's share handle.
  [[nodiscard]] void* get_handle() const { return share_.get(); }

 private:
  std::shared_ptr<void> share_;
};

struct HttpRequestOptions {
  /// Each has the form `Name: value`.
  std::vector<std::string> headers;
  /// If set, the method is POST.
  std::optional<std::string> body;
  /// If not empty, replaces GET or POST.
  std::string method;
  Duration timeout = 10s;
  /// PEM certificates to trust; empty for those of the system.
  std::string ca_file;
  HttpAddressCache* address_cache = nullptr;
  /// Returns the body of a reply with any status.
  bool accepts_any_status = false;
};

/// Sends one HTTP or HTTPS request, without a proxy or redirects, and returns the body of a 2xx
/// reply. Blocks. The error names the cause but not `url`, which may hold a secret.
Result<std::string> send_http_request(const std::string& url, const HttpRequestOptions& options);

}  // namespace zephyr
