#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/thread_pool.hpp>

#include "protocols/http/http_exchange.h"

namespace zephyr {

/// Creates HTTP responses on one thread of its own, so that a worker's live viewers do not wait.
class BackgroundResponder {
 public:
  /// Runs `create_response` on that thread, then `send_response` on the thread of `io_context`.
  /// Destroying the result, on the thread of `io_context`, cancels both and does not wait for them.
  [[nodiscard]] std::shared_ptr<void> post_request(boost::asio::io_context& io_context,
                                                   std::function<HttpResponse()> create_response,
                                                   HttpResponder send_response);

 private:
  boost::asio::thread_pool thread_{1};
};

}  // namespace zephyr
