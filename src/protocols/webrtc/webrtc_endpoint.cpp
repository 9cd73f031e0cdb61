#include "protocols/webrtc/webrtc_endpoint.h"

#include <fcntl.h>

#include <boost/asio/post.hpp>

#include "protocols/webrtc/webrtc_session.h"

namespace zephyr {

WebrtcEndpoint::WebrtcEndpoint(Worker& worker, WebrtcContext& context,
                               const UdpSocket& shared_socket)
    : worker_(worker),
      context_(context),
      socket_(FileDescriptor(fcntl(shared_socket.get_descriptor(), F_DUPFD_CLOEXEC, 0))) {
  worker_.get_write_scheduler().add_send_batch([this] {
    socket_.flush_datagrams();
    statistics_.unsent_datagrams.set(static_cast<int64_t>(socket_.get_counters().unsent_datagrams));
  });
}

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
    const bool is_valid = session != nullptr && session->handle_datagram(datagram);
    if (datagram.is_speculative) {
      continue;
    }
    statistics_.invalid_datagrams.add(is_valid ? 0 : 1);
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

void WebrtcEndpoint::add_pending_viewer(WebrtcSessionId id, ClientKey client) {
  if (pending_viewers_.size() >= max_pending_viewer_count) {
    const WebrtcSessionId victim = pending_viewer_index_.find_largest_holder_item()->id;
    worker_.get_statistics().evicted_viewers.add();
    find_session(victim)->close_session(
        "this address holds the most sessions that have not connected");
    remove_session(victim);
  }
  PendingViewer& viewer = pending_viewers_[id];
  viewer.id = id;
  viewer.owner = {client, &viewer};
  pending_viewer_index_.add_item(viewer, viewer.owner);
}

void WebrtcEndpoint::remove_pending_viewer(WebrtcSessionId id) {
  if (const auto entry = pending_viewers_.find(id); entry != pending_viewers_.end()) {
    pending_viewer_index_.remove_item(entry->second, entry->second.owner);
    pending_viewers_.erase(entry);
  }
}

void WebrtcEndpoint::remove_session(WebrtcSessionId id) {
  remove_pending_viewer(id);
  sessions_.erase(id);
  statistics_.sessions.set(std::ssize(sessions_));
}

WebrtcSession* WebrtcEndpoint::find_session(WebrtcSessionId id) const {
  const auto entry = sessions_.find(id);
  return entry == sessions_.end() ? nullptr : entry->second.get();
}

MutableByteSpan WebrtcEndpoint::allocate_datagram(const AddressPair& addresses, size_t size) {
  worker_.get_statistics().sent_bytes.add(static_cast<int64_t>(size));
  return socket_.allocate_datagram(addresses.remote, size, addresses.local);
}

}  // namespace zephyr
