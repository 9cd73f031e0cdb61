#include "relay/shard_pool.h"

#include <fcntl.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <condition_variable>

#include "base/thread_cpu_time.h"
#include "relay/shard_sockets.h"

namespace zephyr {
namespace {

/// Bounds the backlog that a sudden load builds before it has more threads.
constexpr Duration sample_interval = 40ms;
/// Lets an idle thread pick up new peer addresses.
constexpr Duration max_shard_wait_time = 1s;
/// Further datagrams are dropped; their senders repeat them.
constexpr size_t max_control_datagram_count = 512;

/// The loop that runs on this thread. It looks for work before it waits, so it needs no wake-up.
thread_local const ShardLoop* current_loop = nullptr;

size_t select_thread(ShardIndex shard, size_t thread_count) {
  return thread_count == 0 ? 0 : 1 + shard % thread_count;
}

}  // namespace

ShardPool::ShardPool(const Config& config, const Clock& clock)
    : clock_(clock),
      has_dedicated_threads_(config.has_dedicated_threads),
      controller_(config.shard_count) {
  for (FileDescriptor& socket : bind_shard_sockets(config.address, config.shard_count)) {
    runners_.emplace_back(std::move(socket),
                          std::bind_front(&ShardPool::queue_control_datagram, this), clock);
  }
  control_socket_.emplace(
      FileDescriptor(fcntl(runners_.front().get_descriptor(), F_DUPFD_CLOEXEC, 0)));
  while (threads_.size() <= config.shard_count) {
    threads_.emplace_back(config.batch_interval, clock);
  }
  threads_.front().id = gettid();
  control_watchdog_ =
      std::jthread([this](const std::stop_token& token) { watch_control_thread(token); });
}

ShardPool::~ShardPool() {
  stop_threads();
}

void ShardPool::attach_backbone(const Backbone& backbone) {
  for (size_t index = 0; index < runners_.size(); ++index) {
    runners_[index].attach_shard(backbone.get_shard(index));
  }
  current_loop = &get_control_loop();
  restart_sample(clock_.get_time());
  get_control_loop().set_runners(list_runners(0, 0));
}

void ShardPool::stop_threads() {
  is_stopping_ = true;
  control_watchdog_.request_stop();
  for (Thread& thread : threads_) {
    if (thread.thread.joinable()) {
      thread.loop.get_waker().wake_loop();
      thread.thread.join();
    }
  }
}

void ShardPool::set_peer_addresses(PeerAddresses peers, const std::set<NodeId>& unlinked_peers) {
  control_socket_->set_peer_addresses(peers);
  absl::erase_if(peers, [&](const auto& peer) { return unlinked_peers.contains(peer.first); });
  for (ShardRunner& runner : runners_) {
    runner.post_peer_addresses(peers);
  }
}

void ShardPool::queue_control_datagram(ByteSpan datagram) {
  if (control_datagrams_.get_size() < max_control_datagram_count) {
    std::vector<Bytes> batch{to_bytes(datagram)};
    control_datagrams_.push_all(batch);
    wake_control();
  }
}

std::vector<Bytes> ShardPool::take_control_datagrams() {
  std::vector<Bytes> datagrams;
  control_datagrams_.pop_all(datagrams);
  return datagrams;
}

void ShardPool::supervise_threads(TimePoint now) {
  if (now - sample_time_ < sample_interval || runners_.size() == 1) {
    return;
  }
  const double elapsed_s = to_seconds(now - std::exchange(sample_time_, now));
  std::vector<double> utilizations;
  bool has_stalled_thread = false;
  LoopLoad shard_load;
  for (size_t index = 0; index <= thread_count_; ++index) {
    Thread& thread = threads_[index];
    const Duration cpu_time =
        read_thread_cpu_time(index == 0 ? control_thread_ : thread.thread.native_handle());
    const Duration used_time = cpu_time - std::exchange(thread.cpu_time, cpu_time);
    utilizations.push_back(to_seconds(used_time) / elapsed_s);
    check_thread(index, thread.watchdog, used_time, sample_interval);
    has_stalled_thread |= index > 0 && thread.watchdog.is_stalled();
    shard_load.merge_worst(index > 0 ? thread.loop.get_monitor().get_load() : LoopLoad{});
  }
  // A thread that took over the shards of a stalled one would wait for it.
  if (!has_stalled_thread) {
    controller_.record_utilizations(utilizations, now, get_control_loop().get_monitor().get_load(),
                                    shard_load);
    set_thread_count(has_dedicated_threads_ ? runners_.size() : controller_.get_thread_count());
  }
}

void ShardPool::restart_sample(TimePoint now) {
  sample_time_ = now;
  threads_.front().cpu_time = read_thread_cpu_time(control_thread_);
}

void ShardPool::check_thread(size_t index, ThreadWatchdog& watchdog, Duration used_time,
                             Duration interval) const {
  const Thread& thread = threads_[index];
  watchdog.check_thread(thread.id, thread.loop.get_progress(), used_time, interval);
  if (watchdog.is_hung()) {
    spdlog::critical("backbone thread {} has made no progress for {} s; aborting", index,
                     ThreadWatchdog::hang_timeout / 1s);
    std::abort();
  }
}

void ShardPool::watch_control_thread(const std::stop_token& stop_token) const {
  constexpr Duration check_interval = 250ms;
  pthread_setname_np(pthread_self(), "watchdog");
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any condition;
  ThreadWatchdog watchdog;
  Duration previous_cpu_time{};
  while (!condition.wait_for(lock, stop_token, check_interval,
                             [&] { return stop_token.stop_requested(); })) {
    const Duration cpu_time = read_thread_cpu_time(control_thread_);
    check_thread(0, watchdog, cpu_time - std::exchange(previous_cpu_time, cpu_time),
                 check_interval);
  }
}

void ShardPool::set_thread_count(size_t count) {
  try {
    for (size_t index = 1; index <= count; ++index) {
      if (Thread& thread = threads_[index]; !thread.thread.joinable()) {
        // It inherits the priority of the control thread.
        thread.thread = std::thread(&ShardPool::run_thread, this, index);
      }
    }
  } catch (const std::system_error& error) {
    // The shards stay where they are, and the next sample tries again.
    spdlog::debug("cannot start {} backbone threads: {}", count, error.what());
    return;
  }
  const size_t previous_count = thread_count_.exchange(count);
  if (count == previous_count) {
    return;
  }
  spdlog::debug("the backbone runs on {} threads beside the control thread", count);
  get_control_loop().set_runners(list_runners(0, count));
  for (size_t index = 1; index <= std::max(count, previous_count); ++index) {
    wake_thread(index);
  }
}

void ShardPool::run_thread(size_t index) {
  pthread_setname_np(pthread_self(), fmt::format("backbone-{}", index).c_str());
  threads_[index].id = gettid();
  ShardLoop& loop = threads_[index].loop;
  current_loop = &loop;
  for (size_t thread_count = 0;;) {
    loop.start_iteration();
    if (is_stopping_) {
      return;
    }
    if (const size_t count = thread_count_; std::exchange(thread_count, count) != count) {
      loop.set_runners(list_runners(index, count));
    }
    loop.run_shards([](TimePoint /*now*/) {});
    const TimePoint now = clock_.get_time();
    // The sample of a thread that is in use must not become stale.
    const Duration wait_time =
        index <= thread_count ? LoopMonitor::sample_interval : max_shard_wait_time;
    loop.wait_for_work(now + wait_time);
  }
}

void ShardPool::wake_shard(ShardIndex shard) {
  // A thread that takes the shard over after this read looks at its mailbox first.
  wake_thread(select_thread(shard, thread_count_));
}

void ShardPool::wake_thread(size_t index) {
  if (ShardLoop& loop = threads_[index].loop; &loop != current_loop) {
    loop.get_waker().wake_loop();
  }
}

std::vector<ShardRunner*> ShardPool::list_runners(size_t index, size_t thread_count) {
  std::vector<ShardRunner*> runners;
  for (size_t shard = 0; shard < runners_.size(); ++shard) {
    if (select_thread(shard, thread_count) == index) {
      runners.push_back(&runners_[shard]);
    }
  }
  return runners;
}

LoopLoad ShardPool::get_worst_load() const {
  LoopLoad load;
  for (size_t index = 0; index <= thread_count_; ++index) {
    load.merge_worst(threads_[index].loop.get_monitor().get_load());
  }
  return load;
}

void ShardPool::collect_metrics(MetricsSink& sink) {
  for (ShardRunner& runner : runners_) {
    runner.collect_metrics(sink);
  }
  for (const Thread& thread : threads_) {
    sink.add_counter("core_busy_seconds_total", "Time the control and backbone threads worked.",
                     to_seconds(thread.loop.get_busy_time()));
  }
  sink.add_counter("control_busy_seconds_total", "Time the control thread worked.",
                   to_seconds(get_control_loop().get_busy_time()));
  sink.add_gauge("core_batch_interval_seconds", "The control thread's current batch interval.",
                 to_seconds(get_control_loop().get_batch_interval()));
  sink.add_gauge("backbone_threads", "Threads that run shards; 0 while the control thread does.",
                 static_cast<double>(thread_count_));
}

}  // namespace zephyr
