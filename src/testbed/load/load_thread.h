#pragma once

#include <atomic>
#include <future>
#include <map>
#include <thread>

#include "base/scheduler_clock.h"
#include "client/tcp_client.h"
#include "testbed/hosts/stall_detector.h"
#include "testbed/last_mile/last_mile_shaper.h"
#include "testbed/load/load_context.h"

namespace zephyr {

/// A publisher, viewer or replay of the workload. It lives on one `LoadThread`.
class LoadClient {
 public:
  virtual ~LoadClient() = default;

  /// Moves the client's records to `history`. Called once, after its thread has stopped.
  virtual void export_history(History& history) = 0;
};

/// Written by one `LoadThread`; see `LoadProgress`.
struct LoadCounters {
  std::atomic<uint64_t> publisher_count = 0;
  std::atomic<uint64_t> subscription_count = 0;
  std::atomic<uint64_t> sent_frame_count = 0;
  std::atomic<uint64_t> received_frame_count = 0;
  std::atomic<uint64_t> received_bytes = 0;
  std::atomic<uint64_t> gap_frame_count = 0;
  std::atomic<uint64_t> acknowledged_segment_count = 0;
  std::atomic<uint64_t> unfinished_client_count = 0;
};

/// One event loop with its connections, clients and scheduled tasks. Only `get_counters` may be
/// called from another thread between `start_thread` and `stop_thread`.
class LoadThread {
 public:
  using Task = std::function<void(TimePoint now)>;

  /// With `is_batching` the thread reads its sockets only when it runs its tasks, which saves most
  /// wake-ups and adds up to 2 ms to each measured latency.
  explicit LoadThread(const LoadContext& context, size_t index = 0, bool is_batching = false)
      : context_(context), index_(index), is_batching_(is_batching) {}
  ~LoadThread() { stop_thread(); }

  /// Returns a connection pool that lives as long as the thread object.
  Client& add_connection_pool(size_t max_channels_per_connection,
                              TransportChoice transport = TransportChoice::tcp);
  /// The client decrements `LoadCounters::unfinished_client_count` when it has finished.
  void add_client(std::unique_ptr<LoadClient> client);

  /// Runs `task` at the run time `time`. Tasks of equal times run in the order of these calls.
  void schedule_task(Duration time, Task task) { tasks_.emplace(time, std::move(task)); }

  /// Puts every socket of the thread behind the profile of `link`. Call it before `start_thread`.
  void set_last_mile(const LastMileHistory& link) { last_mile_ = link; }

  /// Throws if the last mile cannot be created.
  void start_thread();
  /// Returns at once, so that many threads can delete their devices in parallel.
  void request_stop() { io_context_.stop(); }
  void stop_thread();
  void export_history(History& history);

  [[nodiscard]] const LoadContext& get_context() const { return context_; }
  [[nodiscard]] EdgeList select_edges(NodeId first_edge, const StreamName& name) {
    return context_.select_edges(first_edge, name, affinity_);
  }
  [[nodiscard]] size_t get_index() const { return index_; }
  [[nodiscard]] bool is_batching() const { return is_batching_; }
  [[nodiscard]] LoadCounters& get_counters() { return counters_; }
  /// The longest time by which a task was late. Each loop iteration empties the sockets and runs
  /// the due tasks, so this also bounds how long input waited.
  [[nodiscard]] Duration get_max_task_delay() const { return max_task_delay_; }
  [[nodiscard]] Duration get_run_time() const { return context_.to_run_time(clock_.get_time()); }

 private:
  void run_behind_last_mile(std::promise<void> is_ready);
  void run_event_loop();
  void run_due_tasks();

  const LoadContext& context_;
  size_t index_;
  bool is_batching_;
  Clock clock_;
  boost::asio::io_context io_context_{1};
  boost::asio::steady_timer task_timer_{io_context_};
  std::vector<std::unique_ptr<TcpClient>> connection_pools_;
  std::vector<std::unique_ptr<LoadClient>> clients_;
  std::multimap<Duration, Task> tasks_;
  LoadCounters counters_;
  SchedulerClock scheduler_clock_;
  RunQueueDetector run_queue_detector_;
  StreamAffinity affinity_;
  Duration max_task_delay_{};
  std::optional<LastMileHistory> last_mile_;
  std::jthread thread_;
};

}  // namespace zephyr
