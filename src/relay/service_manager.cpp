#include "relay/service_manager.h"

#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/local/datagram_protocol.hpp>
#include <cstdlib>

namespace zephyr {

void notify_service_manager() {
  const char* const variable = std::getenv("NOTIFY_SOCKET");
  if (variable == nullptr || *variable == '\0') {
    return;
  }
  std::string path = variable;
  // An address in the abstract namespace.
  if (path.starts_with('@')) {
    path.front() = '\0';
  }
  using Protocol = boost::asio::local::datagram_protocol;
  boost::asio::io_context context;
  boost::system::error_code error;
  Protocol::socket(context, Protocol())
      .send_to(boost::asio::buffer(std::string_view("READY=1")), Protocol::endpoint(path), 0,
               error);
  if (error) {
    spdlog::warn("cannot notify the service manager at NOTIFY_SOCKET={}: {}", variable,
                 error.message());
  }
}

}  // namespace zephyr
