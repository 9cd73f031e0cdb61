#include "relay/shard_loop.h"

#include <sys/epoll.h>

#include <array>
#include <cstring>
#include <thread>

#include "base/error.h"

namespace zephyr {
namespace {

/// A loop is busy while its iterations are fewer than this many batch intervals apart.
constexpr int busy_interval_count = 2;
/// A pacer releases at most 10 ms of a link's capacity at once, so longer iterations lower the send
/// rate; see journal/herd-control.md.
constexpr Duration max_receive_time = 3ms;
/// An older list of ready sockets is renewed before it is used.
constexpr Duration max_poll_age = 1ms;

void control_epoll(const FileDescriptor& epoll, int operation, int descriptor, epoll_event event) {
  if (epoll_ctl(epoll.get_value(), operation, descriptor, &event) != 0) {
    throw_error("cannot change the descriptors of an event loop: {}", std::strerror(errno));
  }
}

}  // namespace

ShardLoop::ShardLoop(Duration batch_interval, const Clock& clock)
    : clock_(clock),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      monitor_(clock.get_time()),
      batching_(batch_interval),
      batch_interval_(batch_interval) {
  control_epoll(epoll_, EPOLL_CTL_ADD, waker_.get_descriptor(), {.events = EPOLLIN | EPOLLET});
}

void ShardLoop::set_runners(std::vector<ShardRunner*> runners) {
  for (const ShardRunner* const runner : runners_) {
    control_epoll(epoll_, EPOLL_CTL_DEL, runner->get_descriptor(), {});
  }
  runners_ = std::move(runners);
  for (ShardRunner* const runner : runners_) {
    control_epoll(epoll_, EPOLL_CTL_ADD, runner->get_descriptor(), {EPOLLIN, {runner}});
  }
  ready_runners_ = runners_;
}

void ShardLoop::start_iteration() {
  waker_.start_iteration();
  ++progress_;
  previous_iteration_start_ = std::exchange(iteration_start_, clock_.get_time());
}

void ShardLoop::run_shards(ControlStep run_control) {
  // Timeouts are judged at a time before the sockets were drained. If the thread is descheduled in
  // between, datagrams that it has not read are then not mistaken for silence.
  const TimePoint start_time = clock_.get_time();
  if (start_time - poll_time_ > max_poll_age && !runners_.empty()) {
    poll_sockets(start_time, start_time);
  }
  has_backlog_ = false;
  for (ShardRunner* const runner : ready_runners_) {
    has_backlog_ |=
        !runner->receive_datagrams(max_receive_time / std::ssize(ready_runners_), monitor_);
  }
  for (ShardRunner* const runner : runners_) {
    runner->exchange_messages();
  }
  run_control(start_time);
  const TimePoint now = clock_.get_time();
  for (ShardRunner* const runner : runners_) {
    small_flush_count_ += runner->advance_time(poll_time_, monitor_.get_smoothed_delay(), now);
  }
  next_shard_wakeup_ = never;
  for (ShardRunner* const runner : runners_) {
    next_shard_wakeup_ = std::min(next_shard_wakeup_, runner->get_next_wakeup());
  }
}

TimePoint ShardLoop::finish_iteration() {
  const TimePoint now = clock_.get_time();
  monitor_.record_iteration(iteration_start_, now);
  busy_time_.store(get_busy_time() + (now - iteration_start_), std::memory_order_relaxed);
  if (monitor_.is_sample_due(now)) {
    sample_load(now);
  }
  ++progress_;
  return now;
}

void ShardLoop::wait_for_tick(Duration interval) {
  const TimePoint now = finish_iteration();
  if (!has_backlog_ && interval > 0us) {
    std::this_thread::sleep_for(iteration_start_ + std::max(interval, get_batch_interval()) - now);
  }
  const TimePoint end_time = clock_.get_time();
  poll_sockets(end_time, end_time);
}

void ShardLoop::wait_for_work(TimePoint deadline) {
  TimePoint now = finish_iteration();
  const Duration interval = get_batch_interval();
  // Work that arrives rarely fills no batch, and the pause would cost it a second context switch.
  const bool is_busy =
      iteration_start_ - previous_iteration_start_ < busy_interval_count * interval;
  if (const Duration pause = iteration_start_ + interval - now;
      is_busy && !has_backlog_ && pause > 0us) {
    std::this_thread::sleep_for(pause);
    now = clock_.get_time();
  }
  deadline = std::min(deadline, next_shard_wakeup_);
  poll_sockets(now, deadline > now && waker_.try_start_wait() ? deadline : now);
}

void ShardLoop::sample_load(TimePoint now) {
  const double flushes_per_second = static_cast<double>(std::exchange(small_flush_count_, 0)) /
                                    to_seconds(now - monitor_.get_sample_time());
  monitor_.take_sample(scheduler_clock_.read_times(), now);
  const LoopLoad load = monitor_.get_load();
  batch_interval_ =
      batching_.update_interval(load.utilization, flushes_per_second, load.cpu_wait_ratio);
}

void ShardLoop::poll_sockets(TimePoint now, TimePoint deadline) {
  const Duration timeout = deadline - now;
  const timespec wait_time{timeout / 1s, std::chrono::nanoseconds(timeout % 1s).count()};
  std::array<epoll_event, max_shard_count + 1> events;
  const int count =
      epoll_pwait2(epoll_.get_value(), events.data(), events.size(), &wait_time, nullptr);
  // No timer is due before `deadline`, so a pause that ends by then misleads no timeout.
  poll_time_ = count < 0 || timeout == 0us ? now : std::min(clock_.get_time(), deadline);
  ready_runners_.clear();
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    if (event.data.ptr != nullptr) {
      ready_runners_.push_back(static_cast<ShardRunner*>(event.data.ptr));
    }
  }
}

}  // namespace zephyr
