#include "protocols/webrtc/webrtc_endpoint.h"

#include <fcntl.h>

#include <boost/asio/post.hpp>

#include "protocols/webrtc/webrtc_session.h"

namespace zephyr {

WebrtcEndpoint::WebrtcEndpoint(Worker& worker, WebrtcContext& context,
                               const UdpSocket& shared_socket)
    : worker_(worker),
      context_(context),
      socket_(FileDescriptor(fcntl(shared_socket.get_descriptor(), F_DUPFD_CLOEXEC, 0))) {}

WebrtcEndpoint::~WebrtcEndpoint() {
  for (const auto& [id, session] : sessions_) {
    session->close_session("the relay stopped");
  }
  socket_.flush_datagrams();
}

size_t WebrtcEndpoint::post_datagrams(std::vector<ReceivedDatagram>& datagrams) {
  if (queue_.get_size() >= max_queued_datagram_count) {
    return std::exchange(datagrams, {}).size();
  }
  if (queue_.push_all(datagrams)) {
    boost::asio::post(worker_.get_io_context(), [this] { process_datagrams(); });
  }
  return 0;
}

void WebrtcEndpoint::process_datagrams() {
  std::vector<ReceivedDatagram> datagrams;
  queue_.pop_all(datagrams);
  for (ReceivedDatagram& datagram : datagrams) {
    WebrtcSession* session = find_session(datagram.session);
    if (session == nullptr || !session->handle_datagram(datagram)) {
      statistics_.invalid_datagrams.add();
    }
    worker_.get_statistics().received_bytes.add(std::ssize(datagram.bytes));
  }
}

bool WebrtcEndpoint::is_full() const {
  const EdgeConfig& config = worker_.get_config();
  return sessions_.size() * config.worker_count >= config.max_connection_count;
}

void WebrtcEndpoint::add_session(std::shared_ptr<WebrtcSession> session) {
  const WebrtcSessionId id = session->get_id();
  sessions_[id] = std::move(session);
  statistics_.sessions.set(std::ssize(sessions_));
}

void WebrtcEndpoint::remove_session(WebrtcSessionId id) {
  sessions_.erase(id);
  statistics_.sessions.set(std::ssize(sessions_));
}

WebrtcSession* WebrtcEndpoint::find_session(WebrtcSessionId id) const {
  const auto entry = sessions_.find(id);
  return entry == sessions_.end() ? nullptr : entry->second.get();
}

MutableByteSpan WebrtcEndpoint::allocate_datagram(const AddressPair& addresses, size_t size) {
  if (!std::exchange(is_flush_posted_, true)) {
    boost::asio::post(worker_.get_io_context(), [this] {
      is_flush_posted_ = false;
      socket_.flush_datagrams();
      statistics_.unsent_datagrams.set(
          static_cast<int64_t>(socket_.get_counters().unsent_datagrams));
    });
  }
  worker_.get_statistics().sent_bytes.add(static_cast<int64_t>(size));
  return socket_.allocate_datagram(addresses.remote, size, addresses.local);
}

}  // namespace zephyr
