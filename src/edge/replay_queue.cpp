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
/// A connection that has acknowledged this much reads; an unread receive buffer takes less.
constexpr uint64_t min_reader_bytes = uint64_t{1} << 20;
/// A request that is this many times smaller may overtake one of a higher rank.
constexpr size_t min_overtaking_ratio = 8;

/// The estimates for a stream that this worker has not served yet.
constexpr size_t default_segment_bytes = size_t{16} << 20;
constexpr size_t default_listing_capacity = 2048;
/// A recording can grow by this many segments before its listing has to be repeated.
constexpr size_t spare_listing_capacity = 128;
/// A listed segment in memory, and in a playlist with a grant.
constexpr size_t listed_segment_bytes = 512;
constexpr size_t min_request_bytes = size_t{64} << 10;
/// Beyond this, all estimates are discarded.
constexpr size_t max_estimated_stream_count = 16384;

}  // namespace

std::shared_ptr<void> ReplayQueue::add_request(Connection* connection, StreamId stream,
                                               size_t segment_count, std::function<void()> start,
                                               size_t min_bytes) {
  const auto [entry, is_new] = clients_by_connection_.try_emplace(connection);
  if (is_new) {
    // The weak pointer keeps the address from being reused while the client exists.
    entry->second = clients_.insert(
        clients_.end(), {connection, connection != nullptr ? connection->weak_from_this()
                                                           : std::weak_ptr<Connection>()});
    if (connection != nullptr) {
      connection->add_admission();
    }
  }
  const std::shared_ptr<Request> request(
      new Request{entry->second, stream, segment_count, std::move(start), min_bytes},
      [this](Request* ended) {
        remove_request(*ended);
        delete ended;
      });
  Client& client = *request->client;
  const TimePoint now = clock_.get_time();
  if (client.waiting_requests.empty()) {
    // Busy workers read late, so `now` would misorder the requests of different workers.
    client.wait_time = connection != nullptr ? connection->get_receive_time() : now;
  }
  client.waiting_requests.push_back(request.get());
  // During a shortage, a new request must not overtake the connections that wait.
  if (now - shortage_hold_time > memory_.get_last_shortage_time()) {
    measure_output(client, now);
    start_requests(client, now);
  }
  schedule_poll();
  return request;
}

bool ReplayQueue::try_grow_request(const std::shared_ptr<void>& handle, size_t size_bytes) {
  Request& request = *static_cast<Request*>(handle.get());
  const size_t added_bytes = size_bytes - std::min(size_bytes, request.reserved_bytes);
  if (added_bytes > 0 && !memory_.try_reserve(added_bytes, limit_bytes_, clock_.get_time())) {
    return false;
  }
  request.reserved_bytes += added_bytes;
  request.client->reserved_bytes += added_bytes;
  return true;
}

void ReplayQueue::record_segment_size(StreamId stream, size_t size_bytes) {
  size_t& estimate = get_sizes(stream).segment_bytes;
  estimate = std::max(estimate, size_bytes);
}

void ReplayQueue::record_listing(StreamId stream, const SegmentsListed& listing) {
  if (listing.required_segment_count > 0) {
    get_sizes(stream).listing_capacity = listing.required_segment_count;
  } else if (listing.segments) {
    StreamSizes& sizes = get_sizes(stream);
    sizes.listing_capacity =
        listing.segments->size() + listing.missing_segments.size() + spare_listing_capacity;
    for (const SegmentInfo& segment : *listing.segments) {
      sizes.segment_bytes = std::max<size_t>(sizes.segment_bytes, segment.size_bytes);
    }
  }
}

size_t ReplayQueue::get_listing_capacity(StreamId stream) const {
  const auto entry = sizes_.find(stream);
  return entry != sizes_.end() && entry->second.listing_capacity > 0
             ? entry->second.listing_capacity
             : default_listing_capacity;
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
  const size_t listing_bytes = get_listing_capacity(request.stream) * listed_segment_bytes;
  return std::max(
      request.min_bytes,
      std::clamp(request.segment_count > 0 ? request.segment_count * segment_bytes : listing_bytes,
                 min_request_bytes, Connection::max_backlog_bytes / 2));
}

std::optional<size_t> ReplayQueue::find_next_size(const Client& client) const {
  if (client.waiting_requests.empty() || client.output_bytes > 0) {
    return std::nullopt;
  }
  const size_t size = estimate_size(*client.waiting_requests.front());
  if (client.reserved_bytes > 0 && client.reserved_bytes + size > max_client_reserved_bytes) {
    return std::nullopt;
  }
  return size;
}

bool ReplayQueue::start_requests(Client& client, TimePoint now, size_t preferred_bytes) {
  bool has_started = false;
  while (const std::optional<size_t> next_size = find_next_size(client)) {
    Request& request = *client.waiting_requests.front();
    const size_t size = *next_size;
    // `try_reserve` requires twice a request's size to be free.
    const size_t withheld_bytes =
        size * min_overtaking_ratio <= preferred_bytes ? 0 : 2 * preferred_bytes;
    if (!memory_.try_reserve(size, limit_bytes_ - std::min(withheld_bytes, limit_bytes_), now)) {
      break;
    }
    client.wait_time = now;
    client.waiting_requests.pop_front();
    request.reserved_bytes = size;
    // A listing counts in full. Its estimate is capped so that small requests cannot starve it.
    if (request.segment_count == 0) {
      memory_.resize_share(
          request.reserved_bytes,
          std::max(size, get_listing_capacity(request.stream) * listed_segment_bytes));
    }
    client.reserved_bytes += request.reserved_bytes;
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
  // The backlog shows no progress while the client drains the megabytes in the socket's buffer.
  const uint64_t acknowledged_bytes =
      backlog_bytes == 0 ? 0 : connection->count_acknowledged_bytes();
  if (client.output_bytes == 0 ||
      acknowledged_bytes >= client.checkpoint_acknowledged_bytes + min_progress_bytes) {
    client.checkpoint_acknowledged_bytes = acknowledged_bytes;
    client.checkpoint_time = now;
  }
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
      const auto connection = client.connection.lock();
      ranking_.record_stall(connection->get_client_key(), now);
      connection->close_socket();
    }
  }
  if (ranking_.is_active(now)) {
    ranking_.set_blocked_request(this, start_requests_by_rank(now));
  } else {
    ranking_.set_blocked_request(this, std::nullopt);
    start_requests_in_turn(now);
  }
  remove_idle_clients();
  schedule_poll();
}

void ReplayQueue::start_requests_in_turn(TimePoint now) {
  ClientList served_clients;
  for (auto next = clients_.begin(); next != clients_.end();) {
    if (const auto client = next++; start_requests(*client, now)) {
      served_clients.splice(served_clients.end(), clients_, client);
    }
  }
  clients_.splice(clients_.end(), served_clients);
}

std::optional<ReplayRanking::BlockedRequest> ReplayQueue::start_requests_by_rank(TimePoint now) {
  for (Client& client : clients_) {
    if (const auto connection = client.connection.lock(); connection && find_next_size(client)) {
      client.rank = ranking_.compute_rank(
          client.rank.is_reader || connection->count_acknowledged_bytes() >= min_reader_bytes,
          connection->get_client_key(), client.wait_time);
    }
  }
  clients_.sort([](const Client& first, const Client& second) { return first.rank > second.rank; });
  std::optional<ReplayRanking::BlockedRequest> preferred = ranking_.find_blocked_request(this);
  std::optional<ReplayRanking::BlockedRequest> first_blocked;
  for (Client& client : clients_) {
    const bool is_outranked = preferred && preferred->rank >= client.rank;
    start_requests(client, now, is_outranked ? preferred->size_bytes : 0);
    if (const std::optional<size_t> size = find_next_size(client); size && !first_blocked) {
      first_blocked = {client.rank, *size};
      preferred = is_outranked ? preferred : first_blocked;
    }
  }
  return first_blocked;
}

void ReplayQueue::remove_idle_clients() {
  clients_.remove_if([this](const Client& client) {
    if (!client.waiting_requests.empty() || client.reserved_bytes > 0 || client.output_bytes > 0) {
      return false;
    }
    if (const auto connection = client.connection.lock()) {
      connection->remove_admission();
    }
    clients_by_connection_.erase(client.key);
    return true;
  });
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
