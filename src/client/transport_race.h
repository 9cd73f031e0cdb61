#pragma once

#include <boost/asio/io_context.hpp>

#include "base/clock.h"
#include "client/transport.h"

namespace zephyr {

/// Opens each stream over both TCP and QUIC, and keeps QUIC if it works.
class RacingTransport final : public Transport {
 public:
  /// `clock` and `tcp_transport` outlive the streams.
  RacingTransport(boost::asio::io_context& context, const Clock& clock, Transport& tcp_transport,
                  TransportChoice choice)
      : context_(context), clock_(clock), tcp_transport_(tcp_transport), choice_(choice) {}

  std::unique_ptr<ByteStream> open_stream(const std::string& address,
                                          ByteStreamListener& listener) override;
  std::unique_ptr<ByteStream> open_tcp_stream(const std::string& address,
                                              ByteStreamListener& listener) override {
    return tcp_transport_.open_stream(address, listener);
  }

 private:
  class Stream;

  boost::asio::io_context& context_;
  const Clock& clock_;
  Transport& tcp_transport_;
  TransportChoice choice_;
};

}  // namespace zephyr
