#include "relay/storage_thread.h"

#include <spdlog/spdlog.h>

#include "base/thread_cpu_time.h"

namespace zephyr {
namespace {

/// A busy thread is woken no more often. A longer interval exceeds the pacing credit of
/// `RpcEndpoint`.
constexpr Duration batch_interval = 1ms;
/// Bounds the deferred lane changes in the mailbox of the `StoragePort`.
constexpr Duration max_wait_time = 60s;

}  // namespace

StorageThread::StorageThread(const Clock& clock) : clock_(clock), loop_(batch_interval, clock) {}

void StorageThread::start_thread(StorageActor& actor) {
  actor_ = &actor;
  thread_ = std::thread(&StorageThread::run_loop, this);
}

void StorageThread::stop_thread() {
  if (thread_.joinable()) {
    is_stopping_ = true;
    get_waker().wake_loop();
    thread_.join();
  }
}

void StorageThread::check_thread(Duration interval) {
  const uint64_t progress = loop_.get_progress();
  // Reading the CPU time is a system call, which a sleeping thread does not need.
  const Duration cpu_time =
      progress % 2 == 1 ? read_thread_cpu_time(thread_.native_handle()) : cpu_time_;
  watchdog_.check_thread(thread_id_, progress, cpu_time - std::exchange(cpu_time_, cpu_time),
                         interval);
  if (watchdog_.is_hung()) {
    spdlog::critical("the storage thread has made no progress for {} s; aborting",
                     ThreadWatchdog::hang_timeout / 1s);
    std::abort();
  }
}

void StorageThread::collect_metrics(MetricsBuffer metrics,
                                    std::function<void(MetricsBuffer)> callback) {
  tasks_.post_task([this, metrics = std::move(metrics),
                    callback = std::move(callback)](TimePoint /*now*/) mutable {
    MetricsSink& sink = metrics;
    actor_->collect_metrics(sink);
    sink.add_counter("storage_busy_seconds_total", "Time the storage thread worked.",
                     to_seconds(loop_.get_busy_time()));
    callback(std::move(metrics));
  });
}

void StorageThread::run_loop() {
  pthread_setname_np(pthread_self(), "storage");
  thread_id_ = gettid();
  while (true) {
    loop_.start_iteration();
    const bool is_last = is_stopping_;
    tasks_.run_tasks(clock_);
    actor_->run_iteration([this] { return clock_.get_time(); });
    if (is_last) {
      return;
    }
    loop_.wait_for_work(std::min(actor_->get_next_wakeup(), clock_.get_time() + max_wait_time));
  }
}

}  // namespace zephyr
