#include "edge/connection.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <boost/asio/post.hpp>
#include <climits>
#include <cstring>

#include "base/socket_address.h"
#include "edge/worker.h"

namespace zephyr {
namespace {

/// Frames are committed to the socket in batches of this size, each with its own deadline check.
constexpr size_t max_batch_bytes = 256 << 10;
/// After a congestion, little is committed until the socket has proved that it drains.
constexpr size_t max_congested_batch_bytes = 32 << 10;

/// A socket is congested if it has not sent bytes that it accepted this long ago.
constexpr Duration max_kernel_queue_age = 100ms;
/// A congested socket counts as writable when fewer bytes than this are unsent.
constexpr int congested_unsent_bytes = 1024;

/// Every socket that holds data from a pause is read within this time after it.
constexpr Duration pause_recovery_time = 250ms;
constexpr Duration read_pause = 2ms;
/// How long a closing connection waits for the peer's end of stream after its own.
constexpr Duration linger_timeout = 3s;

void set_option(int descriptor, int level, int option, int value) {
  setsockopt(descriptor, level, option, &value, sizeof(value));
}

}  // namespace

Connection::Connection(Worker& worker, int descriptor)
    : WriteTarget(worker.scheduler_),
      worker_(worker),
      socket_(worker.io_context_, descriptor),
      timer_(worker.io_context_) {
  const auto timeout_s = static_cast<int>(worker.config_.unresponsive_peer_timeout.count());
  set_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(descriptor, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set_option(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, std::max(timeout_s / 3, 1));
  set_option(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, std::max(timeout_s / 6, 1));
  set_option(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, timeout_s * 1000);
  worker_.statistics_.connections.add();
}

Connection::~Connection() {
  handler_.reset();
  worker_.statistics_.connections.add(-1);
}

void Connection::start(const HandlerFactory& create_handler) {
  start_timer(worker_.config_.handshake_timeout, true);
  handler_ = create_handler(*this);
  wait_for_input();
}

void Connection::wait_for_input() {
  socket_.async_wait(
      boost::asio::posix::descriptor_base::wait_read,
      [self = shared_from_this()](boost::system::error_code) { self->read_input(); });
}

void Connection::read_input() {
  if (state_ == State::closed) {
    return;
  }
  if (worker_.is_core_backlogged()) {
    worker_.statistics_.paused_reads.add();
    auto timer = std::make_shared<boost::asio::steady_timer>(worker_.io_context_, read_pause);
    timer->async_wait(
        [self = shared_from_this(), timer](boost::system::error_code) { self->read_input(); });
    return;
  }

  iovec vector{worker_.read_buffer_.data(), worker_.read_buffer_.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t size = recvmsg(socket_.native_handle(), &message, MSG_DONTWAIT);
  if (size == 0 || (size < 0 && errno != EAGAIN && errno != EINTR)) {
    close();
    return;
  }
  if (size > 0 && is_open()) {
    const TimePoint now = worker_.record_activity();
    const TimePoint arrival_time = compute_arrival_time(message, now);
    if (static_cast<size_t>(size) < vector.iov_len) {
      drained_time_ = now;
    }
    worker_.statistics_.received_bytes.add(size);
    handler_->handle_data(ByteSpan(worker_.read_buffer_).first(size), arrival_time);
  }
  if (state_ != State::closed) {
    wait_for_input();
  }
}

TimePoint Connection::compute_arrival_time(const msghdr& message, TimePoint now) {
  TimePoint time = now;
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message)) {
    timespec timestamp{};
    std::memcpy(&timestamp, CMSG_DATA(header), sizeof(timestamp));
    time = worker_.clock_.convert_kernel_timestamp(timestamp);
  }
  // TCP merges queued segments and keeps only the newest timestamp, so the age of data that
  // accumulated during a pause is unknown. The start of the pause is its upper bound.
  if (drained_time_ < worker_.pause_end_time_ &&
      now - worker_.pause_end_time_ < pause_recovery_time) {
    time = std::min(time, worker_.pause_start_time_);
  }
  last_arrival_time_ = std::max(time, last_arrival_time_);
  return last_arrival_time_;
}

void Connection::send(SharedBytes bytes) {
  if (!is_open() || bytes.empty()) {
    return;
  }
  if (backlog_bytes_ + bytes.size() > max_backlog_bytes || backlog_.size() >= max_backlog_count) {
    worker_.statistics_.backlog_overflows.add();
    close();
    return;
  }
  backlog_bytes_ += bytes.size();
  backlog_.push_back(std::move(bytes));
  schedule_flush(TimePoint::min());
}

void Connection::flush(TimePoint now) {
  if (state_ == State::closed || is_waiting_for_writability_) {
    return;
  }
  if (!write_backlog() || (is_open() && !write_frames(now))) {
    wait_for_writability();
  } else if (state_ == State::closing) {
    shutdown(socket_.native_handle(), SHUT_WR);
    start_timer(linger_timeout, true);
  }
}

bool Connection::write_backlog() {
  if (backlog_.empty()) {
    return true;
  }
  OutputBatch& batch = worker_.output_;
  batch.clear();
  for (const SharedBytes& bytes : backlog_) {
    batch.append_shared(bytes);
  }
  return write_batch(batch);
}

bool Connection::write_frames(TimePoint now) {
  if (!has_ready_subscriptions()) {
    return true;
  }
  if (is_kernel_queue_stale(now)) {
    return false;
  }
  OutputBatch& batch = worker_.output_;
  batch.clear();
  collect_output(batch, is_congested_ ? max_congested_batch_bytes : max_batch_bytes, is_congested_,
                 now);
  if (!write_batch(batch)) {
    return false;
  }
  if (has_ready_subscriptions()) {
    schedule_flush(now);
  } else {
    is_congested_ = false;
  }
  return true;
}

bool Connection::write_batch(const OutputBatch& batch) {
  std::span<const OutputBatch::Segment> segments = batch.get_segments();
  size_t offset = 0;
  while (!segments.empty()) {
    std::array<iovec, IOV_MAX> vectors;
    const size_t count = std::min(segments.size(), vectors.size());
    for (size_t index = 0; index < count; ++index) {
      const ByteSpan span = batch.get_span(segments[index]);
      vectors[index] = {const_cast<uint8_t*>(span.data()), span.size()};
    }
    const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = count};
    const ssize_t result = sendmsg(socket_.native_handle(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (result < 0 && errno != EAGAIN && errno != EINTR) {
      close();
      return false;
    }
    offset = std::max<ssize_t>(result, 0);
    written_bytes_ += offset;
    worker_.statistics_.sent_bytes.add(static_cast<int64_t>(offset));
    worker_.statistics_.socket_writes.add();
    size_t completed_count = 0;
    for (; completed_count < count && offset >= segments[completed_count].size; ++completed_count) {
      offset -= segments[completed_count].size;
    }
    segments = segments.subspan(completed_count);
    if (completed_count < count) {
      break;
    }
  }

  // The segments may refer to the old backlog.
  std::vector<SharedBytes> remainder;
  backlog_bytes_ = 0;
  for (const OutputBatch::Segment& segment : segments) {
    remainder.push_back(
        segment.owner != nullptr
            ? segment.owner->get_slice(segment.offset + offset, segment.size - offset)
            : SharedBytes(to_bytes(batch.get_span(segment).subspan(offset))));
    backlog_bytes_ += remainder.back().size();
    offset = 0;
  }
  backlog_ = std::move(remainder);
  return backlog_.empty();
}

bool Connection::is_kernel_queue_stale(TimePoint now) {
  if (now < checkpoint_time_ + max_kernel_queue_age) {
    return false;
  }
  int unsent_bytes = 0;
  ioctl(socket_.native_handle(), SIOCOUTQNSD, &unsent_bytes);
  if (unsent_bytes >= congested_unsent_bytes && written_bytes_ - unsent_bytes < checkpoint_bytes_) {
    return true;
  }
  checkpoint_bytes_ = written_bytes_;
  checkpoint_time_ = now;
  return false;
}

void Connection::wait_for_writability() {
  if (state_ == State::closed) {
    return;
  }
  worker_.statistics_.congestion_events.add();
  is_congested_ = true;
  is_waiting_for_writability_ = true;
  // The kernel signals writability below half of this limit.
  set_option(socket_.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, 2 * congested_unsent_bytes);
  socket_.async_wait(boost::asio::posix::descriptor_base::wait_write,
                     [self = shared_from_this()](boost::system::error_code) {
                       if (self->state_ != State::closed) {
                         self->is_waiting_for_writability_ = false;
                         set_option(self->socket_.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT,
                                    0);
                         self->schedule_flush(TimePoint::min());
                       }
                     });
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
      self->handler_->handle_timer(self->worker_.record_activity());
      return;
    }
    if (self->is_open()) {
      self->worker_.statistics_.protocol_errors.add();
    }
    self->close();
  });
}

void Connection::close() {
  if (state_ == State::closed) {
    return;
  }
  state_ = State::closed;
  ++timer_generation_;
  timer_.cancel();
  boost::system::error_code ignored_error;
  socket_.close(ignored_error);  // NOLINT(bugprone-unused-return-value): it is `ignored_error`.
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
    handler_->handle_status_change(status);
  }
}

std::string Connection::get_peer_address() {
  sockaddr_in6 storage{};
  socklen_t size = sizeof(storage);
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  if (getpeername(socket_.native_handle(), address, &size) != 0) {
    return "a disconnected peer";
  }
  return SocketAddress(address, size).to_string();
}

}  // namespace zephyr
