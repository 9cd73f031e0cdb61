#pragma once

#include <boost/asio/io_context.hpp>

#include "base/clock.h"
#include "client/transport.h"

namespace zephyr {

class TcpTransport;

/// Opens each stream over both TCP and QUIC, and keeps QUIC if it works. With a ticket it first
/// resumes a session, and starts those two only if the edge rejects that or does not answer.
class RacingTransport final : public Transport {
 public:
  /// `clock` and `tcp_transport` outlive the streams.
  RacingTransport(boost::asio::io_context& context, const Clock& clock, TcpTransport& tcp_transport,
                  TransportChoice choice)
      : context_(context), clock_(clock), tcp_transport_(tcp_transport), choice_(choice) {}

  std::unique_ptr<ByteStream> open_stream(const std::string& address,
                                          ByteStreamListener& listener) override;
  std::unique_ptr<ByteStream> resume_stream(const std::string& address,
                                            ByteStreamListener& listener,
                                            const ResumptionState& state) override;
  std::unique_ptr<ByteStream> open_tcp_stream(const std::string& address,
                                              ByteStreamListener& listener) override;

 private:
  class Stream;

  [[nodiscard]] bool permits_quic() const;

  boost::asio::io_context& context_;
  const Clock& clock_;
  TcpTransport& tcp_transport_;
  TransportChoice choice_;
  /// New streams use TCP until then, because a QUIC session was silent after its handshake.
  TimePoint quic_hold_down_end_ = TimePoint::min();
  /// TCP has won the latest race, so a resumption gets no head start.
  bool has_tcp_won_ = false;
};

}  // namespace zephyr
