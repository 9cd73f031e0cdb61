#include "protocols/quic/quic_endpoint.h"

#include <absl/container/inlined_vector.h>

#include <boost/asio/post.hpp>

#include "last_mile/resumed_connection.h"
#include "net/address_scope.h"
#include "protocols/quic/quic_service.h"
#include "protocols/quic/quic_session.h"
#include "protocols/quic/server_cipher.h"

namespace zephyr {
namespace {

using last_mile::QuicConnectionId;
using last_mile::QuicPath;

/// The worker's other work runs after this long.
constexpr Duration max_handler_time = 1ms;
/// Incomplete handshakes, even of proven addresses.
constexpr size_t max_handshake_count = 4096;
/// A handshake takes about 0.5 ms, so 400 per second are a fifth of a worker's time.
constexpr Duration handshake_cost = 2500us;
constexpr Duration max_handshake_debt = 100 * handshake_cost;
/// A resumption takes under 0.1 ms. The burst admits all clients of a failed worker at once.
constexpr Duration resumption_cost = 250us;
constexpr size_t max_resuming_session_count = 4096;
constexpr Duration max_resumption_debt = max_resuming_session_count * resumption_cost;
/// Below the silence after which clients probe.
constexpr Duration max_unadmitted_datagram_delay = 50ms;
constexpr size_t session_secret_bytes = 16;
/// Timers that are this close share a wake-up.
constexpr Duration timer_resolution = 1ms;

}  // namespace

QuicPort::QuicPort(boost::asio::io_context& context, FileDescriptor descriptor,
                   bool has_tls_clients)
    : socket(std::move(descriptor)),
      waiter(context, socket.get_descriptor()),
      address(socket.get_local_address()),
      is_wildcard(is_wildcard_address(address)),
      is_tls(has_tls_clients) {}

QuicEndpoint::QuicEndpoint(Worker& worker, QuicService& service)
    : worker_(worker), service_(service), timer_(worker.get_io_context()) {
  worker_.get_write_scheduler().add_send_batch([this] { flush_sockets(); });
}

QuicEndpoint::~QuicEndpoint() {
  while (!sessions_.empty()) {
    sessions_.begin()->second->close_target("the relay stopped");
  }
}

void QuicEndpoint::add_socket(FileDescriptor descriptor, bool is_tls) {
  wait_for_datagrams(ports_.emplace_back(worker_.get_io_context(), std::move(descriptor), is_tls));
}

void QuicEndpoint::wait_for_datagrams(QuicPort& port) {
  port.waiter.async_wait(boost::asio::posix::descriptor_base::wait_read,
                         [this, &port](boost::system::error_code error) {
                           if (!error) {
                             receive_datagrams(port);
                             wait_for_datagrams(port);
                           }
                         });
}

void QuicEndpoint::read_sockets() {
  for (QuicPort& port : ports_) {
    receive_datagrams(port);
  }
}

void QuicEndpoint::flush_sockets() {
  for (QuicPort& port : ports_) {
    port.socket.flush_datagrams();
  }
}

void QuicEndpoint::receive_datagrams(QuicPort& port) {
  absl::InlinedVector<QuicSession*, 16> sessions;
  TimePoint time;
  const auto route_train = [&](const DatagramTrain& train) {
    time = worker_.get_clock().convert_kernel_timestamp(train.kernel_timestamp);
    const QuicPath path{port.is_wildcard ? train.local_address : port.address, train.source};
    worker_.get_statistics().received_bytes.add(std::ssize(train.bytes));
    train.for_each_datagram([&](ByteSpan bytes) {
      QuicSession* session =
          route_datagram(port, path, bytes, time, sessions.empty() ? nullptr : sessions.back());
      if (session != nullptr && std::ranges::count(sessions, session) == 0) {
        sessions.push_back(session);
      }
    });
  };
  const TimePoint start_time = worker_.get_time();
  while (port.socket.receive_trains(route_train) > 0) {
    const TimePoint now = worker_.get_time();
    for (QuicSession* session : sessions) {
      session->send_output(now);
    }
    sessions.clear();
    port.socket.flush_datagrams();
    if (now >= start_time + max_handler_time) {
      port.backlog_time = time;
      worker_.record_datagram_backlog(now - time);
      return;
    }
  }
  port.backlog_time = never;
}

QuicSession* QuicEndpoint::route_datagram(QuicPort& port, const QuicPath& path, ByteSpan bytes,
                                          TimePoint arrival_time,
                                          const QuicSession* previous_session) {
  const std::optional<QuicConnectionId> id = last_mile::parse_destination_id(bytes);
  if (!id) {
    statistics_.invalid_datagrams.add();
    return nullptr;
  }
  const auto entry = sessions_by_id_.find(*id);
  QuicSession* session = entry != sessions_by_id_.end() ? entry->second : nullptr;
  // A publisher's datagrams arrive in bursts, of which only the first finds the session uncached.
  if (session != nullptr && session != previous_session) {
    prefetch_object(*session);
    session->prefetch_for_receiving();
  }
  // Late replies make clients send more, so the queue of a full worker would never drain.
  if ((session == nullptr || !session->has_admission()) &&
      worker_.get_statistics().is_full.get() != 0 &&
      worker_.get_time() - arrival_time > max_unadmitted_datagram_delay) {
    statistics_.discarded_datagrams.add();
    return nullptr;
  }
  if (session == nullptr) {
    session = last_mile::is_resume_request(bytes)
                  ? resume_connection(port, path, bytes, *id, arrival_time)
                  : accept_connection(port, path, bytes, *id);
  }
  if (session != nullptr) {
    session->receive_datagram(path, bytes, arrival_time);
  }
  return session;
}

QuicSession* QuicEndpoint::accept_connection(QuicPort& port, const QuicPath& path, ByteSpan bytes,
                                             QuicConnectionId id) {
  const TimePoint now = worker_.get_time();
  const size_t handshake_count =
      sessions_.size() - sessions_by_token_.size() - resuming_sessions_.size();
  Bytes reply;
  const std::optional<last_mile::QuicInitial> initial = acceptor_.accept_datagram(
      bytes, path.remote, handshake_count >= max_unvalidated_handshake_count,
      generate_connection_id(), reply, now);
  if (!initial && reply.empty()) {
    statistics_.invalid_datagrams.add();
    return nullptr;
  }
  // A client that gets no answer uses TCP, where a session or a refusal costs far less.
  if (handshake_count >= max_handshake_count ||
      handshake_budget_.get_debt(now) > max_handshake_debt ||
      worker_.get_statistics().is_full.get() != 0 || !has_room_for_session()) {
    statistics_.declined_handshakes.add();
    return nullptr;
  }
  if (!initial) {
    statistics_.retries.add();
    port.queue_datagram(path, reply);
    port.socket.flush_datagrams();
    return nullptr;
  }
  handshake_budget_.consume_tokens(handshake_cost, now);
  const auto create_connection = [&](last_mile::QuicListener& listener) {
    return std::make_unique<last_mile::QuicConnection>(
        listener, path, *initial, service_.get_certificate(worker_.get_clock().get_wall_time()),
        get_quic_protocols(), now, create_server_cipher);
  };
  return add_session(std::make_unique<QuicSession>(*this, port, id, create_connection), id);
}

QuicSession* QuicEndpoint::resume_connection(QuicPort& port, const QuicPath& path, ByteSpan bytes,
                                             QuicConnectionId id, TimePoint arrival_time) {
  const TimePoint now = worker_.get_time();
  // A worker that is full still resumes, since that is the cheapest way to redirect the client.
  const bool has_room = resuming_sessions_.size() < max_resuming_session_count &&
                        resumption_budget_.get_debt(now) <= max_resumption_debt &&
                        has_room_for_session();
  const std::optional<last_mile::ResumeRequest> request =
      has_room ? last_mile::open_resume_request(bytes, worker_.get_config().resumption_keys)
               : std::nullopt;
  if (!request) {
    statistics_.rejected_resumptions.add();
    port.queue_datagram(path, last_mile::create_resume_rejection(id));
    port.socket.flush_datagrams();
    return nullptr;
  }
  resumption_budget_.consume_tokens(resumption_cost, now);
  const auto create_connection = [&](last_mile::QuicListener& listener) {
    return std::make_unique<last_mile::ResumedConnection>(listener, path, *request, now);
  };
  QuicSession* session =
      add_session(std::make_unique<QuicSession>(*this, port, id, create_connection), id);
  resuming_sessions_.insert(session);
  session->receive_early_data(request->early_data, arrival_time);
  return session;
}

QuicSession* QuicEndpoint::add_session(std::unique_ptr<QuicSession> session, QuicConnectionId id) {
  QuicSession* const key = session.get();
  sessions_by_id_.emplace(id, key);
  sessions_.emplace(key, std::move(session));
  statistics_.sessions.set(std::ssize(sessions_));
  return key;
}

QuicConnectionId QuicEndpoint::generate_connection_id() const {
  // The top 16 bits are congruent to the worker's index; see `attach_steering_filter`.
  constexpr int low_bit_count = 48;
  const uint64_t worker_count = worker_.get_config().worker_count;
  const uint64_t random = generate_random_uint64();
  const uint64_t prefix =
      (random >> low_bit_count) % (UINT16_MAX / worker_count) * worker_count + worker_.get_index();
  return QuicConnectionId{prefix << low_bit_count |
                          (random & ((uint64_t{1} << low_bit_count) - 1))};
}

QuicConnectionId QuicEndpoint::add_connection_id(QuicSession& session) {
  for (;;) {
    if (const QuicConnectionId id = generate_connection_id(); try_add_connection_id(id, session)) {
      return id;
    }
  }
}

bool QuicEndpoint::is_at_connection_limit() const {
  const EdgeConfig& config = worker_.get_config();
  const size_t count = sessions_by_token_.size() + worker_.get_statistics().connections.get();
  return count * config.worker_count >= config.max_connection_count;
}

bool QuicEndpoint::has_room_for_session() {
  return !is_at_connection_limit() || idle_sessions_.get_item_count() > 0;
}

std::string QuicEndpoint::generate_session_token() const {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_uint<2>(worker_.get_index());
  writer.write_bytes(generate_random_bytes(session_secret_bytes));
  return std::string(to_string_view(bytes));
}

bool QuicEndpoint::try_admit_session(QuicSession& session) {
  if (is_at_connection_limit()) {
    QuicSession* victim = idle_sessions_.find_largest_holder_item();
    if (victim == nullptr) {
      worker_.get_statistics().refused_connections.add();
      return false;
    }
    worker_.get_statistics().evicted_connections.add();
    victim->close_target("this edge is at its connection limit");
  }
  statistics_.resumptions.add(static_cast<int64_t>(resuming_sessions_.erase(&session)));
  worker_.get_statistics().quic_connections.add();
  sessions_by_token_.emplace(session.get_token(), &session);
  return true;
}

QuicSession* QuicEndpoint::find_session(const std::string& token) const {
  const auto entry = sessions_by_token_.find(token);
  return entry == sessions_by_token_.end() ? nullptr : entry->second;
}

void QuicEndpoint::remove_session(QuicSession& session) {
  sessions_by_token_.erase(session.get_token());
  resuming_sessions_.erase(&session);
  worker_.get_statistics().quic_connections.set(std::ssize(sessions_by_token_));
  if (closed_sessions_.empty()) {
    boost::asio::post(worker_.get_io_context(), [this] { closed_sessions_.clear(); });
  }
  closed_sessions_.push_back(std::move(sessions_.extract(&session).mapped()));
  statistics_.sessions.set(std::ssize(sessions_));
}

void QuicEndpoint::move_timer(QuicSession& session, TimePoint& time, TimePoint new_time) {
  if (new_time == time) {
    return;
  }
  if (new_time == never) {
    timers_.cancel_timer(std::exchange(time, never), &session);
  } else {
    timers_.move_timer(time, new_time, &session);
    arm_timer();
  }
}

void QuicEndpoint::arm_timer() {
  const TimePoint time = timers_.get_next_wakeup();
  if (time == never || time + timer_resolution >= armed_time_) {
    return;
  }
  const TimePoint now = worker_.get_time();
  const auto handle_expiry = [this](boost::system::error_code error = {}) {
    if (!error) {
      handle_timers();
    }
  };
  if (time <= now) {
    armed_time_ = TimePoint::min();
    boost::asio::post(worker_.get_io_context(), handle_expiry);
  } else {
    armed_time_ = get_next_multiple(time, timer_resolution);
    timer_.expires_after(armed_time_ - now);
    timer_.async_wait(handle_expiry);
  }
}

void QuicEndpoint::handle_timers() {
  armed_time_ = TimePoint::min();
  // Unread feedback would cause needless repairs.
  read_sockets();
  const TimePoint start_time = worker_.get_time();
  for (TimePoint now = start_time; now < start_time + max_handler_time; now = worker_.get_time()) {
    const auto timer = timers_.pop_due_timer(start_time);
    if (!timer) {
      break;
    }
    prefetch_object(*timer->key);
    timer->key->handle_timer(now);
  }
  flush_sockets();
  armed_time_ = never;
  arm_timer();
}

}  // namespace zephyr
