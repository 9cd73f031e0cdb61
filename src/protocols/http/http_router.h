#pragma once

#include "protocols/http/http_exchange.h"

namespace zephyr {

/// `captures` are the percent-decoded texts that the pattern's wildcards matched. Called from
/// every worker thread.
using HttpHandler = std::function<void(HttpExchange&, const std::vector<std::string>& captures)>;

/// The routes of the client HTTP port. Immutable once the workers have started.
class HttpRouter {
 public:
  /// `pattern` is a path in which a segment may start with `*`, which matches one or more
  /// characters of that segment: `/live/*.flv`. The first matching route wins.
  void add_route(HttpMethod method, std::string pattern, HttpHandler handler);

  /// Runs the matching handler, or responds with 404, 405 or to a CORS preflight.
  void dispatch_request(HttpExchange& exchange) const;

 private:
  struct Route {
    HttpMethod method;
    std::string pattern;
    HttpHandler handler;
  };

  std::vector<Route> routes_;
};

}  // namespace zephyr
