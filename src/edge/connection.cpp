#include "edge/connection.h"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <boost/asio/post.hpp>
#include <cstring>
#include <tuple>

#include "edge/exception_guard.h"
#include "edge/tcp_reset.h"
#include "edge/worker.h"
#include "net/congestion_control.h"
#include "net/socket_address.h"

namespace zephyr {
namespace {

/// Frames are committed to the socket in batches of this size, each with its own deadline check.
constexpr size_t max_batch_bytes = 256 << 10;

/// See `restart_media_congestion_control`. With a shorter round trip, four packets are enough.
constexpr Duration congestion_control_restart_interval = 7s;
constexpr Duration min_restart_round_trip = 10ms;

/// Between samples of the downlink while frames wait for a blocked socket.
constexpr Duration blocked_sample_interval = 50ms;

/// Enough for a frame of the maximum size.
constexpr int max_coalesced_read_count = max_frame_payload_bytes / ConnectionBuffers::read_bytes;
/// With this many replies behind a full socket, the client's requests are not read.
constexpr size_t max_unread_reply_count = 256;
/// How long a closing connection waits for the peer's end of stream after its own.
constexpr Duration linger_timeout = 3s;
/// See `enable_outage_reset`. This is the bound of the `stall` promise: a shorter timeout would end
/// playback on ordinary mobile downlinks (journal/deadline-limits.md).
constexpr Duration outage_timeout = 1s;
/// A socket sends one reset, and a NAT forwards nothing after it. So the reset waits this long for
/// the end of the outage, of which a player that only reads gives no sign.
constexpr Duration max_mute_duration = 5s;
constexpr Duration muted_check_interval = 100ms;
/// Below the kernel's first SYN timeout of 1 s, so that each attempt sends one SYN.
constexpr Duration reset_repetition_interval = 900ms;

std::optional<SocketAddress> find_peer_address(int descriptor) {
  sockaddr_in6 storage{};
  socklen_t size = sizeof(storage);
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  if (getpeername(descriptor, address, &size) != 0) {
    return std::nullopt;
  }
  return SocketAddress(address, size);
}

}  // namespace

ClientKey read_client_key(int descriptor) {
  return find_peer_address(descriptor).transform(compute_client_key).value_or(ClientKey{});
}

Connection::Connection(Worker& worker, int descriptor, const TlsContext& tls_context)
    : WriteTarget(worker.scheduler_),
      worker_(worker),
      socket_(descriptor),
      tls_(tls_context ? std::make_unique<TlsSession>(tls_context) : nullptr),
      writer_(descriptor, worker.statistics_),
      timer_(worker.io_context_),
      congestion_control_restart_time_(worker.get_time() + congestion_control_restart_interval) {
  worker_.statistics_.connections.add();
}

Connection::~Connection() {
  if (state_ == State::muted) {
    std::ignore = reset_tcp_connection(socket_.get_value());
  }
  handler_.reset();
  if (CoalescedReader::is_linked()) {
    worker_.read_coalescer_.remove_reader(*this);
  }
  worker_.statistics_.connections.add(-1);
}

void Connection::call_handler(const auto& task) {
  if (!run_client_task(task)) {
    worker_.statistics_.protocol_errors.add();
    close_socket();
  }
  account_held_input();
}

void Connection::account_held_input() {
  const size_t total_bytes = handler_ && state_ != State::closed && !accepts_media_
                                 ? handler_->count_held_input_bytes()
                                 : 0;
  const size_t byte_count = total_bytes - std::min(total_bytes, unaccounted_input_bytes);
  if (byte_count == held_input_bytes_) {
    return;
  }
  worker_.input_holders_.erase({held_input_bytes_, this});
  worker_.held_input_bytes_ -= std::exchange(held_input_bytes_, byte_count);
  if (byte_count == 0) {
    return;
  }
  worker_.input_holders_.emplace(byte_count, this);
  worker_.held_input_bytes_ += byte_count;
  while (worker_.held_input_bytes_ > worker_.get_share(worker_.config_.max_held_input_bytes)) {
    worker_.statistics_.evicted_connections.add();
    worker_.input_holders_.rbegin()->second->close_socket();
  }
}

void Connection::start_reading(const HandlerFactory& create_handler) {
  start_timer(worker_.config_.handshake_timeout, true);
  update_idle_index();
  call_handler([&] { handler_ = create_handler(*this); });
  if (state_ != State::closed && !worker_.poller_.add_socket(socket_.get_value(), *this)) {
    worker_.statistics_.refused_connections.add();
    close_socket();
  }
}

void Connection::add_admission() {
  ++admission_count_;
  update_idle_index();
}

void Connection::remove_admission() {
  --admission_count_;
  update_idle_index();
}

void Connection::update_idle_index() {
  auto* index = state_ == State::closed || accepts_media_ ? nullptr
                : admission_count_ == 0                   ? &worker_.idle_connections_
                                                          : &worker_.viewer_connections_;
  if (index == eviction_index_) {
    return;
  }
  if (eviction_index_ != nullptr) {
    eviction_index_->remove_item(*this, {get_client_key(), this});
  }
  eviction_index_ = index;
  if (index != nullptr) {
    index->add_item(*this, {get_client_key(), this});
  }
}

void Connection::allow_media_input() {
  accepts_media_ = true;
  update_idle_index();
  RequestReader::unlink();
  if (std::exchange(is_throttled_, false) || has_unread_replies_) {
    has_unread_replies_ = false;
    select_events();
  }
}

void Connection::allow_read_coalescing() {
  allow_media_input();
  // Posted, because the coalescer may be the handler's caller.
  boost::asio::post(worker_.io_context_, [self = shared_from_this()] {
    if (!self->CoalescedReader::is_linked()) {
      self->worker_.read_coalescer_.add_reader(*self);
    }
  });
}

void Connection::pause_reading(TimePoint resume_time) {
  if (pause_timer_ || resume_time <= last_arrival_time_) {
    return;
  }
  const TimePoint now = worker_.get_time();
  if (resume_time <= now) {
    return;
  }
  resume_time_ = resume_time;
  pause_timer_ =
      std::make_unique<boost::asio::steady_timer>(worker_.io_context_, resume_time - now);
  pause_timer_->async_wait([weak_self = weak_from_this()](boost::system::error_code) {
    if (const auto self = weak_self.lock()) {
      self->pause_timer_.reset();
      self->select_events();
    }
  });
  select_events();
}

void Connection::set_coalesced(bool is_coalesced) {
  // Empties the socket under the rule for arrival times that applied while it filled.
  read_coalesced_input();
  is_read_coalesced_ = is_coalesced;
  select_events();
}

void Connection::select_events() {
  if (state_ != State::closed) {
    worker_.poller_.select_events(
        socket_.get_value(), *this,
        !is_read_coalesced_ && !is_throttled_ && !has_unread_replies_ && !pause_timer_,
        is_waiting_for_writability_);
  }
}

void Connection::read_coalesced_input() {
  for (int count = 0; count < max_coalesced_read_count && !pause_timer_ && read_input(); ++count) {
  }
}

void Connection::handle_readable() {
  if (accepts_media_ ? read_input() : !worker_.request_scheduler_.try_read_requests(*this)) {
    worker_.has_unread_input_ = true;
  }
}

bool Connection::read_requests() {
  const bool has_more_input = read_input(RequestReader::max_read_bytes);
  if (is_waiting_for_writability_ && messages_.size() >= max_unread_reply_count) {
    has_unread_replies_ = true;
    select_events();
  }
  return has_more_input && !has_unread_replies_ && !accepts_media_;
}

void Connection::set_throttled(bool is_throttled) {
  worker_.statistics_.throttled_connections.add(is_throttled ? 1 : 0);
  is_throttled_ = is_throttled;
  select_events();
}

bool Connection::read_input(size_t max_byte_count) {
  if (state_ == State::closed) {
    return false;
  }
  Bytes& buffer = worker_.buffers_.input;
  iovec vector{buffer.data(), max_byte_count};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const TimePoint now = worker_.record_activity();
  const ssize_t size = recvmsg(socket_.get_value(), &message, MSG_DONTWAIT);
  if (size == 0 || state_ == State::resetting || (size < 0 && errno != EAGAIN && errno != EINTR)) {
    close_socket();
  }
  if (size > 0 && is_open()) {
    worker_.statistics_.received_bytes.add(size);
    const TimePoint arrival_time = compute_arrival_time(message, worker_.record_activity());
    call_handler([&] {
      if (tls_) {
        handle_ciphertext(ByteSpan(buffer).first(size), arrival_time);
      } else {
        handler_->handle_data(ByteSpan(buffer).first(size), arrival_time);
      }
    });
  }
  const bool is_buffer_full = std::cmp_equal(size, max_byte_count);
  if (!is_buffer_full) {
    drained_time_ = now;
  }
  return is_buffer_full;
}

void Connection::handle_ciphertext(ByteSpan ciphertext, TimePoint arrival_time) {
  Bytes& plaintext = worker_.buffers_.decrypted_input;
  Bytes& reply = worker_.buffers_.encrypted_output;
  plaintext.clear();
  reply.clear();
  const bool was_established = tls_->is_established();
  const TimePoint start_time = was_established ? never : worker_.get_time();
  Result<void> result = tls_->decrypt_bytes(ciphertext, plaintext, reply);
  if (!was_established) {
    worker_.viewer_limit_.add_handshake_time(worker_.get_time() - start_time);
  }
  writer_.write_bytes(reply);
  if (result && was_established && !reply.empty() && !has_written_everything()) {
    result = make_error("the client provokes TLS alerts and does not read them");
  }
  if (!result) {
    worker_.statistics_.protocol_errors.add();
    spdlog::debug("closing the connection of {}: {}", get_peer_address(), result.error().message);
    close_socket();
    return;
  }
  if (get_backlog_bytes() > 0) {
    schedule_flush(TimePoint::min());
  }
  if (!plaintext.empty()) {
    handler_->handle_data(plaintext, arrival_time);
  }
  if (tls_->is_closed_by_peer()) {
    close_after_sending();
  }
}

TimePoint Connection::compute_arrival_time(const msghdr& message, TimePoint now) {
  TimePoint time = now;
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message)) {
    timespec timestamp{};
    std::memcpy(&timestamp, CMSG_DATA(header), sizeof(timestamp));
    time = worker_.clock_.convert_kernel_timestamp(timestamp);
  }
  // Input that was held back on purpose shows no overload.
  if (!is_throttled_ && time > resume_time_) {
    worker_.monitor_.record_input(time, now);
  }
  receive_time_ = time;
  // TCP merges queued segments and keeps only the newest timestamp, so the age of data that
  // accumulated during a pause is unknown. The start of the pause is its upper bound.
  time = std::min(time, worker_.monitor_.find_pause_start(drained_time_, now));
  if (is_read_coalesced_) {
    time = std::min(time, drained_time_);
  }
  last_arrival_time_ = std::max(time, last_arrival_time_);
  return last_arrival_time_;
}

void Connection::send_bytes(SharedBytes bytes) {
  if (!is_open() || bytes.empty()) {
    return;
  }
  // The list of a long recording exceeds the limit by itself; `ReplayQueue` has reserved its
  // memory.
  if (get_backlog_bytes() + std::min(bytes.size(), max_backlog_bytes / 2) > max_backlog_bytes ||
      messages_.size() >= max_backlog_count) {
    worker_.statistics_.backlog_overflows.add();
    close_socket();
    return;
  }
  message_bytes_ += bytes.size();
  messages_.push_back(std::move(bytes));
  if (!std::exchange(is_message_flush_pending_, true)) {
    worker_.connections_with_messages_.push_back(shared_from_this());
  }
}

void Connection::flush_output(TimePoint now) {
  if (!can_write()) {
    return;
  }
  if (is_waiting_for_writability_) {
    // Only an interval that starts after a write and ends before its delivery measures a capacity.
    downlink_meter_.record_write(writer_.get_written_bytes(), now);
    downlink_meter_.record_sample(read_tcp_sample(socket_.get_value()), now);
  } else if (!(write_messages() && (is_open() ? write_frames(now) : write_end_of_stream()))) {
    handle_blocked_write();
  }
  if (is_open() && is_waiting_for_writability_ && has_ready_subscriptions()) {
    schedule_flush(now + blocked_sample_interval);
  }
}

void Connection::flush_messages() {
  is_message_flush_pending_ = false;
  if (can_write() && !is_waiting_for_writability_ && !write_messages()) {
    handle_blocked_write();
  }
}

void Connection::handle_blocked_write() {
  if (writer_.has_failed() && accepts_media_ && is_open()) {
    // The socket keeps the media that preceded the peer's reset. The read after it closes.
    shutdown(socket_.get_value(), SHUT_RDWR);
  } else if (writer_.has_failed()) {
    close_socket();
  } else if (state_ != State::closed) {
    worker_.statistics_.congestion_events.add();
    writer_.start_backpressure(worker_.get_time());
    set_waiting_for_writability(true);
  }
}

bool Connection::write_messages() {
  writer_.write_remainder(worker_.buffers_.output);
  if (tls_ && !tls_->is_established()) {
    return has_written_everything();
  }
  // Encryption copies, so it takes a bounded part of the messages at a time.
  const size_t max_byte_count = tls_ ? max_batch_bytes : message_bytes_;
  OutputBatch& batch = worker_.buffers_.output;
  while (message_bytes_ > 0 && has_written_everything()) {
    batch.clear();
    auto message = messages_.begin();
    for (; message != messages_.end() && batch.get_byte_count() + message->size() <= max_byte_count;
         ++message) {
      batch.append_shared(*message);
    }
    const size_t prefix_size = max_byte_count - batch.get_byte_count();
    if (message != messages_.end()) {
      batch.append_shared(*message, 0, prefix_size);
    }
    message_bytes_ -= batch.get_byte_count();
    if (!write_batch(batch) && state_ == State::closed) {
      return false;
    }
    if (message != messages_.end()) {
      *message = message->get_slice(prefix_size);
    }
    messages_ = {std::make_move_iterator(message), std::make_move_iterator(messages_.end())};
  }
  if (has_unread_replies_ && messages_.empty()) {
    has_unread_replies_ = false;
    select_events();
  }
  return has_written_everything();
}

bool Connection::write_frames(TimePoint now) {
  if (!has_ready_subscriptions()) {
    return true;
  }
  downlink_meter_.record_write(writer_.get_written_bytes(), now);
  if (downlink_meter_.is_sample_due(now) || is_pacing()) {
    const TcpSample sample = read_tcp_sample(socket_.get_value());
    downlink_meter_.record_sample(sample, now);
    if (sample.min_round_trip >= min_restart_round_trip && sample.unsent_bytes == 0 &&
        now >= congestion_control_restart_time_) {
      congestion_control_restart_time_ = now + congestion_control_restart_interval;
      restart_media_congestion_control(socket_.get_value());
    }
    // Written frames cannot be recalled, so they wait in their streams while the socket is stalled,
    // or has more unsent bytes than a path of unknown capacity has been seen to deliver in time.
    const DownlinkEstimate estimate = downlink_meter_.get_estimate();
    const bool has_overdue_backlog = sample.unsent_bytes > downlink_meter_.compute_backlog_limit();
    if (sample.unsent_bytes >= SocketWriter::congested_unsent_bytes &&
        (estimate.stall_duration > Duration::zero() || has_overdue_backlog)) {
      return false;
    }
  }
  DownlinkEstimate downlink = downlink_meter_.get_estimate();
  downlink.has_held_frames = writer_.is_congested(now);
  OutputBatch& batch = worker_.buffers_.output;
  batch.clear();
  collect_output(batch, std::min(max_batch_bytes, downlink_meter_.compute_write_limit()), downlink,
                 now);
  const bool is_complete = write_batch(batch);
  downlink_meter_.record_write(writer_.get_written_bytes(), now);
  if (!is_complete) {
    return false;
  }
  if (has_ready_subscriptions()) {
    schedule_flush(now);
  } else {
    writer_.end_backpressure();
  }
  return true;
}

bool Connection::write_batch(const OutputBatch& batch) {
  ConnectionBuffers& buffers = worker_.buffers_;
  if (!tls_) {
    writer_.write_batch(batch, &buffers.repeated_batch);
    return has_written_everything();
  }
  batch.copy_to(buffers.contiguous_output);
  buffers.encrypted_output.clear();
  if (!tls_->encrypt_bytes(buffers.contiguous_output, buffers.encrypted_output)) {
    close_socket();
    return false;
  }
  writer_.write_bytes(buffers.encrypted_output);
  return has_written_everything();
}

bool Connection::write_end_of_stream() {
  if (tls_) {
    Bytes alert;
    tls_->write_closure_alert(alert);
    writer_.write_bytes(alert);
    if (!has_written_everything()) {
      return false;
    }
  }
  shutdown(socket_.get_value(), SHUT_WR);
  start_timer(linger_timeout, true);
  return true;
}

bool Connection::has_written_everything() const {
  return writer_.get_remainder_bytes() == 0;
}

void Connection::handle_writable() {
  if (state_ != State::closed) {
    set_waiting_for_writability(false);
    schedule_flush(TimePoint::min());
  }
}

void Connection::set_waiting_for_writability(bool is_waiting) {
  is_waiting_for_writability_ = is_waiting;
  // The kernel signals writability below half of this limit; 0 restores its default.
  const int limit = is_waiting ? 2 * SocketWriter::congested_unsent_bytes : 0;
  setsockopt(socket_.get_value(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &limit, sizeof(limit));
  select_events();
}

void Connection::set_timer(Duration delay) {
  if (is_open()) {
    start_timer(delay, false);
  }
}

void Connection::cancel_timer() {
  if (is_open()) {
    ++timer_generation_;
    timer_.cancel();
  }
}

void Connection::start_timer(Duration delay, bool closes_connection) {
  timer_.expires_after(delay);
  timer_.async_wait([self = shared_from_this(), generation = ++timer_generation_,
                     closes_connection](boost::system::error_code) {
    if (generation != self->timer_generation_) {
      return;
    }
    if (!closes_connection) {
      self->call_handler([&] { self->handler_->handle_timer(self->worker_.record_activity()); });
      return;
    }
    if (self->is_open()) {
      self->worker_.statistics_.protocol_errors.add();
    }
    self->close_socket();
  });
}

void Connection::enable_outage_reset() {
  if (!outage_timer_) {
    downlink_meter_.disable_foreign_queue_detection();
    outage_timer_ = std::make_unique<boost::asio::steady_timer>(worker_.io_context_);
    check_for_outage();
  }
}

void Connection::check_for_outage() {
  const TimePoint now = worker_.record_activity();
  // The samples of recent writes usually show that the timeout has not passed.
  if (downlink_meter_.get_silence_start() + outage_timeout <= now) {
    downlink_meter_.record_silence(read_tcp_sample(socket_.get_value()), now);
  }
  const Duration remaining_time = downlink_meter_.get_silence_start() + outage_timeout - now;
  if (remaining_time <= Duration::zero()) {
    spdlog::debug("resetting the connection of {}: it has acknowledged nothing for {} ms",
                  get_peer_address(), outage_timeout / 1ms);
    state_ = State::muted;
    worker_.statistics_.pending_resets.add();
    start_timer(worker_.config_.unresponsive_peer_timeout, true);
    if (try_mute_tcp_connection(socket_.get_value())) {
      await_outage_end(now - outage_timeout);
    } else {
      reset_socket();
    }
    return;
  }
  outage_timer_->expires_after(remaining_time);
  outage_timer_->async_wait([weak_self = weak_from_this()](boost::system::error_code) {
    if (const auto self = weak_self.lock(); self && self->can_write()) {
      self->check_for_outage();
    }
  });
}

void Connection::await_outage_end(TimePoint silence_start) {
  const Duration silence = worker_.record_activity() - silence_start;
  if (silence >= outage_timeout + max_mute_duration ||
      read_tcp_sample(socket_.get_value()).acknowledgement_silence < silence - outage_timeout / 2) {
    reset_socket();
    return;
  }
  outage_timer_->expires_after(muted_check_interval);
  outage_timer_->async_wait(
      [weak_self = weak_from_this(), silence_start](boost::system::error_code) {
        if (const auto self = weak_self.lock(); self && self->state_ == State::muted) {
          self->await_outage_end(silence_start);
        }
      });
}

void Connection::reset_socket() {
  const int descriptor = socket_.get_value();
  const bool is_repetition = std::exchange(state_, State::resetting) == State::resetting;
  boost::asio::post(worker_.io_context_, [self = shared_from_this()] { self->handler_.reset(); });
  if (!(is_repetition ? repeat_tcp_reset(descriptor) : reset_tcp_connection(descriptor))) {
    close_socket();
    return;
  }
  outage_timer_->expires_after(reset_repetition_interval);
  outage_timer_->async_wait([weak_self = weak_from_this()](boost::system::error_code) {
    if (const auto self = weak_self.lock(); self && self->state_ == State::resetting) {
      self->reset_socket();
    }
  });
}

void Connection::close_socket() {
  if (state_ == State::closed) {
    return;
  }
  if (state_ == State::muted || state_ == State::resetting) {
    worker_.statistics_.pending_resets.add(-1);
  }
  if (std::exchange(state_, State::closed) == State::muted) {
    std::ignore = reset_tcp_connection(socket_.get_value());
  }
  update_idle_index();
  account_held_input();
  ++timer_generation_;
  timer_.cancel();
  worker_.poller_.remove_socket(socket_.get_value());
  socket_ = FileDescriptor();
  boost::asio::post(worker_.io_context_, [self = shared_from_this()] {
    self->handler_.reset();
    self->worker_.connections_.erase(self.get());
  });
}

void Connection::close_after_sending() {
  if (!is_open()) {
    return;
  }
  state_ = State::closing;
  start_timer(worker_.config_.unresponsive_peer_timeout, true);
  schedule_flush(TimePoint::min());
  boost::asio::post(worker_.io_context_, [self = shared_from_this()] { self->handler_.reset(); });
}

void Connection::notify_status_change(const EdgeStatus& status) {
  if (is_open()) {
    call_handler([&] { handler_->handle_status_change(status); });
  }
}

std::string Connection::get_peer_address() {
  return find_peer_address(socket_.get_value())
      .transform(&SocketAddress::to_string)
      .value_or("a disconnected peer");
}

ClientKey Connection::get_client_key() {
  if (!client_key_) {
    client_key_ = read_client_key(socket_.get_value());
  }
  return *client_key_;
}

}  // namespace zephyr
