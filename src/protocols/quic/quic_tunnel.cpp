#include "protocols/quic/quic_tunnel.h"

#include <boost/asio/post.hpp>

#include "protocols/quic/quic_session.h"

namespace zephyr {
namespace {

/// The session's window keeps the backlog of a client that reads far below this.
constexpr size_t max_backlog_bytes = size_t{8} << 20;
constexpr int64_t max_forwarded_packet_count = 4096;

}  // namespace

void QuicTunnel::Handle::send_messages(std::vector<Bytes> messages) const {
  boost::asio::post(worker_->get_io_context(),
                    [owner = tunnel_, messages = std::move(messages)]() mutable {
                      const std::shared_ptr<QuicTunnel> tunnel = owner.lock();
                      if (tunnel && tunnel->connection_.get_backlog_bytes() < max_backlog_bytes) {
                        for (Bytes& message : messages) {
                          tunnel->carrier_.send_message(std::move(message));
                        }
                      }
                    });
}

void QuicTunnel::Handle::allow_media_input() const {
  boost::asio::post(worker_->get_io_context(), [owner = tunnel_] {
    if (const std::shared_ptr<QuicTunnel> tunnel = owner.lock()) {
      tunnel->connection_.allow_media_input();
    }
  });
}

void QuicTunnel::Handle::close_tunnel() const {
  boost::asio::post(worker_->get_io_context(), [owner = tunnel_] {
    if (const std::shared_ptr<QuicTunnel> tunnel = owner.lock()) {
      tunnel->connection_.close_after_sending();
    }
  });
}

QuicTunnel::~QuicTunnel() {
  boost::asio::post(endpoint_.get_worker().get_io_context(),
                    [&endpoint = endpoint_, token = session_token_, handle = *handle_] {
                      if (QuicSession* session = endpoint.find_session(token)) {
                        session->detach_tunnel(handle);
                      }
                    });
}

void QuicTunnel::attach_to_session() {
  handle_.emplace(shared_from_this());
  // The connection ends with its session, whose own admissions decide on an eviction.
  connection_.add_admission();
  boost::asio::post(endpoint_.get_worker().get_io_context(),
                    [&endpoint = endpoint_, token = session_token_, handle = *handle_,
                     is_tls = connection_.is_tls()] {
                      endpoint.read_sockets();
                      QuicSession* session = endpoint.find_session(token);
                      if (session != nullptr && (is_tls || !session->is_tls())) {
                        session->attach_tunnel(handle);
                      } else {
                        handle.close_tunnel();
                      }
                    });
}

void QuicTunnel::forward_packet(ByteSpan packet, TimePoint arrival_time) {
  if (packet_counter_.use_count() > max_forwarded_packet_count) {
    return;
  }
  boost::asio::post(endpoint_.get_worker().get_io_context(),
                    [&endpoint = endpoint_, token = session_token_, bytes = to_bytes(packet),
                     arrival_time, counter = packet_counter_] {
                      if (QuicSession* session = endpoint.find_session(token)) {
                        session->receive_tunneled_packet(bytes, arrival_time);
                      }
                    });
}

}  // namespace zephyr
