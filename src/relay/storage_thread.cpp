#include "relay/storage_thread.h"

#include <spdlog/spdlog.h>

#include "base/thread_cpu_time.h"

namespace zephyr {
namespace {

/// Between the iterations of a burst, such as the steps of a listing.
constexpr Duration batch_interval = 1ms;
/// The same under sustained load, where each wake-up runs much code with cold caches. It is below
/// the pacing credit of `RpcEndpoint`; see journal/recording-cost.md.
constexpr Duration busy_iteration_interval = 8ms;
/// A burst has this many iterations.
constexpr Duration max_iteration_debt = 32 * busy_iteration_interval;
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
    if (const TimePoint now = clock_.get_time(); actor_->get_next_wakeup() <= now) {
      iteration_budget_.consume_tokens(busy_iteration_interval, now);
      iteration_budget_.limit_debt(max_iteration_debt + 2 * busy_iteration_interval, now);
    }
    const bool is_last = is_stopping_;
    tasks_.run_tasks(clock_);
    actor_->run_iteration([this] { return clock_.get_time(); });
    if (is_last) {
      return;
    }
    wait_for_work();
  }
}

void StorageThread::wait_for_work() {
  const TimePoint now = clock_.get_time();
  if (iteration_budget_.get_debt(now) > max_iteration_debt && !actor_->is_recording_queue_ready()) {
    loop_.wait_for_tick(busy_iteration_interval);
  } else {
    loop_.wait_for_work(std::min(actor_->get_next_wakeup(), now + max_wait_time));
  }
}

}  // namespace zephyr
