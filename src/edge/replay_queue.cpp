#include "edge/replay_queue.h"

#include "edge/connection.h"

namespace zephyr {
namespace {

constexpr Duration poll_interval = 10ms;
/// Each client lengthens the interval by this much, which bounds the worker's share of polling.
constexpr Duration poll_interval_per_client = 5us;
/// A connection starts further requests only up to this size.
constexpr size_t max_client_reserved_bytes = size_t{16} << 20;

/// While memory is short, a connection must take this many bytes in each period: 256 kbit/s.
constexpr size_t min_progress_bytes = size_t{64} << 10;
constexpr Duration progress_period = 2s;
/// Memory is short for this long after a request had to wait.
constexpr Duration shortage_hold_time = 100ms;

/// The estimates for a stream that this worker has not served yet.
constexpr size_t default_segment_bytes = size_t{16} << 20;
constexpr size_t default_listing_bytes = size_t{1} << 20;
/// A listed segment in memory, and in a playlist with a grant.
constexpr size_t listed_segment_bytes = 512;
constexpr size_t min_request_bytes = size_t{64} << 10;
/// Beyond this, all estimates are discarded.
constexpr size_t max_estimated_stream_count = 16384;

}  // namespace

std::shared_ptr<void> ReplayQueue::add_request(Connection* connection, StreamId stream,
                                               size_t segment_count, std::function<void()> start) {
  const auto [entry, is_new] = clients_by_connection_.try_emplace(connection);
  if (is_new) {
    // The weak pointer keeps the address from being reused while the client exists.
    entry->second = clients_.insert(
        clients_.end(), {connection, connection != nullptr ? connection->weak_from_this()
                                                           : std::weak_ptr<Connection>()});
  }
  const std::shared_ptr<Request> request(
      new Request{entry->second, stream, segment_count, std::move(start)}, [this](Request* ended) {
        remove_request(*ended);
        delete ended;
      });
  Client& client = *request->client;
  client.waiting_requests.push_back(request.get());
  // During a shortage, a new request must not overtake the connections that wait.
  if (const TimePoint now = clock_.get_time();
      now - shortage_hold_time > memory_.get_last_shortage_time()) {
    measure_output(client, now);
    start_requests(client, now);
  }
  schedule_poll();
  return request;
}

void ReplayQueue::record_segment_size(StreamId stream, size_t size_bytes) {
  size_t& estimate = get_sizes(stream).segment_bytes;
  estimate = std::max(estimate, size_bytes);
}

void ReplayQueue::record_listing(StreamId stream, std::span<const SegmentInfo> segments) {
  StreamSizes& sizes = get_sizes(stream);
  sizes.listing_bytes = (segments.size() + 1) * listed_segment_bytes;
  for (const SegmentInfo& segment : segments) {
    sizes.segment_bytes = std::max<size_t>(sizes.segment_bytes, segment.size_bytes);
  }
}

ReplayQueue::StreamSizes& ReplayQueue::get_sizes(StreamId stream) {
  if (sizes_.size() >= max_estimated_stream_count) {
    sizes_.clear();
  }
  return sizes_[stream];
}

size_t ReplayQueue::estimate_size(const Request& request) const {
  const auto entry = sizes_.find(request.stream);
  const StreamSizes sizes = entry == sizes_.end() ? StreamSizes() : entry->second;
  const size_t segment_bytes =
      sizes.segment_bytes > 0 ? sizes.segment_bytes : default_segment_bytes;
  const size_t listing_bytes =
      sizes.listing_bytes > 0 ? sizes.listing_bytes : default_listing_bytes;
  return std::clamp(
      request.segment_count > 0 ? request.segment_count * segment_bytes : listing_bytes,
      min_request_bytes, Connection::max_backlog_bytes / 2);
}

bool ReplayQueue::start_requests(Client& client, TimePoint now) {
  bool has_started = false;
  while (!client.waiting_requests.empty() && client.output_bytes == 0) {
    Request& request = *client.waiting_requests.front();
    const size_t size = estimate_size(request);
    if ((client.reserved_bytes > 0 && client.reserved_bytes + size > max_client_reserved_bytes) ||
        !memory_.try_reserve(size, limit_bytes_, now)) {
      break;
    }
    client.waiting_requests.pop_front();
    client.reserved_bytes += size;
    request.reserved_bytes = size;
    request.start();
    has_started = true;
  }
  return has_started;
}

void ReplayQueue::remove_request(Request& request) {
  Client& client = *request.client;
  client.waiting_requests.remove(&request);
  client.reserved_bytes -= request.reserved_bytes;
  measure_output(client, clock_.get_time());
  memory_.resize_share(request.reserved_bytes, 0);
}

void ReplayQueue::measure_output(Client& client, TimePoint now) {
  const auto connection = client.connection.lock();
  const size_t backlog_bytes = connection ? connection->get_backlog_bytes() : 0;
  if (client.output_bytes == 0 ||
      backlog_bytes + min_progress_bytes <= client.checkpoint_backlog_bytes) {
    client.checkpoint_backlog_bytes = backlog_bytes;
    client.checkpoint_time = now;
  }
  client.checkpoint_backlog_bytes = std::max(client.checkpoint_backlog_bytes, backlog_bytes);
  memory_.resize_share(client.output_bytes,
                       backlog_bytes == 0 ? 0 : std::max(client.output_bytes, backlog_bytes));
}

void ReplayQueue::poll_clients() {
  const TimePoint now = clock_.get_time();
  const bool is_memory_short = now - shortage_hold_time <= memory_.get_last_shortage_time();
  for (Client& client : clients_) {
    measure_output(client, now);
    if (is_memory_short && client.output_bytes > 0 &&
        now - client.checkpoint_time >= progress_period) {
      statistics_.stalled_replays.add();
      client.checkpoint_time = now;
      client.connection.lock()->close_socket();
    }
  }
  ClientList served_clients;
  for (auto next = clients_.begin(); next != clients_.end();) {
    const auto client = next++;
    if (start_requests(*client, now)) {
      served_clients.splice(served_clients.end(), clients_, client);
    } else if (client->waiting_requests.empty() && client->reserved_bytes == 0 &&
               client->output_bytes == 0) {
      clients_by_connection_.erase(client->key);
      clients_.erase(client);
    }
  }
  clients_.splice(clients_.end(), served_clients);
  schedule_poll();
}

void ReplayQueue::schedule_poll() {
  if (clients_.empty() || std::exchange(is_poll_scheduled_, true)) {
    return;
  }
  timer_.expires_after(poll_interval + poll_interval_per_client * std::ssize(clients_));
  timer_.async_wait([this](boost::system::error_code error) {
    if (!error) {
      is_poll_scheduled_ = false;
      poll_clients();
    }
  });
}

}  // namespace zephyr
