#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/edge_messages.h"
#include "base/loop_load.h"
#include "base/metrics.h"
#include "base/synchronized_value.h"
#include "edge/connection.h"
#include "edge/edge_config.h"
#include "edge/shared_edge_state.h"

namespace zephyr {

class Listener;

/// Serves clients that have no TCP connection, on the workers' threads.
class EdgeService {
 public:
  /// Runs after the workers' threads have ended, and before the workers are destroyed.
  virtual ~EdgeService() = default;

  /// Called from the control thread.
  virtual void collect_metrics(MetricsSink& sink) const = 0;
};

/// The client-facing half of a relay: TCP listeners, worker threads and the queues between the
/// workers and the core. Call every function from the control thread.
class EdgeServer {
 public:
  /// `clock` outlives the server. A worker thread calls `notify_core` when commands become
  /// available; the control thread then calls `consume_commands`.
  EdgeServer(EdgeConfig config, const Clock& clock, const std::function<void()>& notify_core);
  /// Calls `stop_workers`.
  ~EdgeServer();

  /// Gives each worker a listener on `address` (`host:port`) and returns the port, or throws.
  /// Valid before `start_workers`. `key` names the listener in errors. TLS needs
  /// `config.tls_context`.
  uint16_t add_listener(const std::string& key, const std::string& address,
                        HandlerFactory create_handler, bool uses_tls = false);
  /// Applies to later connections. `context` is not null.
  void set_tls_context(TlsContext context) { tls_context_.set_value(std::move(context)); }

  /// Valid before `start_workers`.
  void add_service(std::unique_ptr<EdgeService> service) {
    services_.push_back(std::move(service));
  }
  /// For services, from any thread.
  [[nodiscard]] Worker& get_worker(size_t index) const { return *workers_[index]; }

  /// Starts the worker threads.
  void start_workers();
  /// Joins the worker threads and closes every connection. Idempotent.
  void stop_workers();
  /// Refuses new viewers and publishers, and asks clients that can change edges to do so
  /// within `timeout`.
  void start_drain(Duration timeout = {});
  /// Sets `EdgeStatus::is_site_drained`.
  void set_site_drained(bool is_drained);
  /// While set, new viewers and publishers are refused.
  void set_core_saturated(bool is_saturated);
  /// While set, new publishers are refused, and so are viewers if another edge accepts them.
  void set_core_shedding(bool is_shedding);

  /// While `is_inline` is set, each worker suspends its thread after its current iteration, and the
  /// control thread runs it by calling the next two functions in every iteration.
  void set_inline(bool is_inline);
  /// Call it before `consume_commands`.
  void read_inline_input();
  /// Call it after `flush_events`. Returns false if work is left, for which the caller must not
  /// wait.
  bool write_inline_output();

  /// Passes every queued command to `handle_commands`, in order for each worker, in groups of at
  /// most `prefetch_group_size`.
  void consume_commands(
      const std::function<void(WorkerIndex, std::span<EdgeCommand>)>& handle_commands);

  /// A running worker keeps `get_input_time` within this of the present, also while it is idle.
  static constexpr Duration max_input_delay = 100ms;
  /// Every worker has read its sockets since this time, and has queued the resulting commands.
  [[nodiscard]] TimePoint get_input_time() const;

  /// Buffers `event` until `flush_events`.
  void post_event(WorkerIndex worker, CoreEvent event);
  /// Hands the buffered events to the workers. Call once per event loop iteration.
  void flush_events();

  [[nodiscard]] size_t get_worker_count() const { return workers_.size(); }
  /// The commands and events since the start, nearly all of them frames.
  [[nodiscard]] uint64_t get_message_count() const { return message_count_; }
  [[nodiscard]] size_t get_connection_count() const;
  [[nodiscard]] size_t get_viewer_count() const;
  [[nodiscard]] size_t get_pending_reset_count() const;
  [[nodiscard]] size_t get_publisher_count() const;
  /// The workers' mean busy share, from 0 to 1.
  [[nodiscard]] double get_utilization() const;
  /// True while new viewers are refused because of load or limits.
  [[nodiscard]] bool is_full() const;
  /// True while a worker is at its share of that limit.
  [[nodiscard]] bool is_at_publisher_limit() const;
  [[nodiscard]] bool is_at_connection_limit() const;
  [[nodiscard]] LoopLoad get_worst_load() const;
  [[nodiscard]] double sum_cpu_wait_ratios() const;

  void collect_metrics(MetricsSink& sink) const;

 private:
  void dispatch_connection(Worker& accepting_worker, bool uses_tls, int descriptor,
                           const HandlerFactory& create_handler);
  /// Returns the workers in turn. `accepting_worker`, unless it is full, replaces one that has not
  /// read its sockets for `max_input_delay`.
  Worker& select_worker(Worker& accepting_worker);

  EdgeConfig config_;
  const Clock& clock_;
  SharedEdgeState shared_state_;
  SynchronizedValue<TlsContext> tls_context_{config_.tls_context};
  std::vector<std::unique_ptr<Worker>> workers_;
  std::vector<std::unique_ptr<Listener>> listeners_;
  std::vector<std::unique_ptr<EdgeService>> services_;
  std::vector<std::vector<CoreEvent>> buffered_events_;
  std::vector<EdgeCommand> command_batch_;
  uint64_t message_count_ = 0;
  bool is_inline_ = false;
  bool is_site_drained_ = false;
  uint64_t inline_iteration_count_ = 0;
  /// A pass over the inline workers starts where the previous one ended.
  size_t next_reader_ = 0;
  size_t next_writer_ = 0;
  std::atomic<size_t> next_worker_index_ = 0;
};

}  // namespace zephyr
