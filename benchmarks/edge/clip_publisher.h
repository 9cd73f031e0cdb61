#pragma once

#include <boost/asio/io_context.hpp>

#include "net/socket_address.h"
#include "protocols/flv/flv_tag.h"

namespace zephyr {

/// Publishes FLV tags on a connection of its own. Failures throw.
class ClipPublisher {
 public:
  virtual ~ClipPublisher() = default;

  virtual void send_tag(FlvTagType type, uint32_t timestamp_ms, Bytes body) = 0;
};

/// Blocks until the server has accepted the stream.
std::unique_ptr<ClipPublisher> create_rtmp_publisher(boost::asio::io_context& io_context,
                                                     const SocketAddress& server,
                                                     const std::string& stream);
/// Uses the client library's default transport, and requests a recording. Discards the tags before
/// the acceptance. The caller runs `io_context`.
std::unique_ptr<ClipPublisher> create_native_publisher(boost::asio::io_context& io_context,
                                                       const std::string& address,
                                                       const std::string& stream);

}  // namespace zephyr
