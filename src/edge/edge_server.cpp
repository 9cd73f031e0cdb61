#include "edge/edge_server.h"

#include <algorithm>
#include <cassert>

#include "base/prefetch.h"
#include "edge/listener.h"
#include "edge/pipe_signal.h"
#include "edge/worker.h"

namespace zephyr {
namespace {

/// After this time in one pass over the inline workers, the control thread returns to the backbone.
constexpr Duration max_inline_pass_time = 2ms;

size_t sum_statistic(const std::vector<std::unique_ptr<Worker>>& workers,
                     Statistic EdgeStatistics::* member) {
  size_t sum = 0;
  for (const auto& worker : workers) {
    sum += (worker->get_statistics().*member).get();
  }
  return sum;
}

}  // namespace

EdgeServer::EdgeServer(EdgeConfig config, const Clock& clock,
                       const std::function<void()>& notify_core)
    : config_(std::move(config)), clock_(clock), buffered_events_(config_.worker_count) {
  assert(config_.worker_count > 0);
  for (size_t index = 0; index < config_.worker_count; ++index) {
    workers_.push_back(std::make_unique<Worker>(static_cast<WorkerIndex>(index), config_,
                                                shared_state_, clock, notify_core));
  }
}

EdgeServer::~EdgeServer() {
  stop_workers();
}

uint16_t EdgeServer::add_listener(const std::string& key, const std::string& address,
                                  HandlerFactory create_handler, bool uses_tls) {
  assert(!uses_tls || config_.tls_context);
  const auto make_dispatcher = [&](Worker& worker) {
    return std::bind_front(&EdgeServer::dispatch_connection, this, std::ref(worker), uses_tls);
  };
  const Listener& first_listener = *listeners_.emplace_back(
      std::make_unique<Listener>(workers_.front()->get_io_context(), key, address, config_,
                                 std::move(create_handler), make_dispatcher(*workers_.front())));
  for (const auto& worker : std::span(workers_).subspan(1)) {
    listeners_.push_back(std::make_unique<Listener>(worker->get_io_context(), first_listener,
                                                    config_, make_dispatcher(*worker)));
  }
  return first_listener.get_port();
}

void EdgeServer::dispatch_connection(Worker& accepting_worker, bool uses_tls, int descriptor,
                                     const HandlerFactory& create_handler) {
  select_worker(accepting_worker)
      .post_connection(descriptor, create_handler, uses_tls ? tls_context_.get_value() : nullptr);
}

Worker& EdgeServer::select_worker(Worker& accepting_worker) {
  // Each worker has an equal share of every limit, and the kernel's hash is uneven.
  Worker& next_worker = *workers_[next_worker_index_++ % workers_.size()];
  const bool is_stalled = next_worker.input_time_.load(std::memory_order_relaxed) <
                          accepting_worker.get_time() - max_input_delay;
  return is_stalled && accepting_worker.get_statistics().is_full.get() == 0 ? accepting_worker
                                                                            : next_worker;
}

void EdgeServer::start_workers() {
  for (const auto& worker : workers_) {
    worker->start_thread();
  }
}

void EdgeServer::stop_workers() {
  for (const auto& worker : workers_) {
    worker->stop_thread();
  }
  listeners_.clear();
  services_.clear();
}

void EdgeServer::start_drain(Duration timeout) {
  for (const auto& worker : workers_) {
    worker->post_drain(timeout);
  }
}

void EdgeServer::set_site_drained(bool is_drained) {
  if (std::exchange(is_site_drained_, is_drained) == is_drained) {
    return;
  }
  for (const auto& worker : workers_) {
    boost::asio::post(worker->get_io_context(), [&target = *worker, is_drained] {
      target.status_.is_site_drained = is_drained;
      target.notify_status_change();
    });
  }
}

void EdgeServer::set_inline(bool is_inline) {
  if (std::exchange(is_inline_, is_inline) == is_inline) {
    return;
  }
  block_pipe_signal();
  for (const auto& worker : workers_) {
    worker->set_inline(is_inline);
  }
}

void EdgeServer::read_inline_input() {
  if (!is_inline_) {
    return;
  }
  ++inline_iteration_count_;
  const TimePoint end_time = clock_.get_time() + max_inline_pass_time;
  for (size_t count = 0; count < workers_.size() && clock_.get_time() < end_time; ++count) {
    if (Worker& worker = *workers_[next_reader_++ % workers_.size()];
        worker.handover_.is_suspended()) {
      worker.read_input();
    }
  }
}

bool EdgeServer::write_inline_output() {
  if (!is_inline_) {
    return true;
  }
  const TimePoint end_time = clock_.get_time() + max_inline_pass_time;
  bool is_complete = true;
  for (size_t count = 0; count < workers_.size(); ++count) {
    if (clock_.get_time() >= end_time) {
      return false;
    }
    if (Worker& worker = *workers_[next_writer_++ % workers_.size()];
        worker.handover_.is_suspended()) {
      is_complete &= worker.write_output();
    }
  }
  return is_complete;
}

void EdgeServer::set_core_shedding(bool is_shedding) {
  for (const auto& worker : workers_) {
    worker->is_core_shedding_ = is_shedding;
  }
}

void EdgeServer::set_core_saturated(bool is_saturated) {
  for (const auto& worker : workers_) {
    worker->is_core_saturated_ = is_saturated;
  }
}

void EdgeServer::consume_commands(
    const std::function<void(WorkerIndex, std::span<EdgeCommand>)>& handle_commands) {
  for (const auto& worker : workers_) {
    worker->commands_.pop_all(command_batch_);
    message_count_ += command_batch_.size();
    visit_prefetch_groups(std::span(command_batch_), [&](std::span<EdgeCommand> commands) {
      handle_commands(worker->index_, commands);
    });
    command_batch_.clear();
  }
}

TimePoint EdgeServer::get_input_time() const {
  TimePoint time = never;
  for (const auto& worker : workers_) {
    time = std::min(time, worker->input_time_.load(std::memory_order_acquire));
  }
  return time;
}

void EdgeServer::post_event(WorkerIndex worker, CoreEvent event) {
  ++message_count_;
  buffered_events_[worker].push_back(std::move(event));
}

void EdgeServer::flush_events() {
  for (size_t index = 0; index < workers_.size(); ++index) {
    if (!buffered_events_[index].empty()) {
      workers_[index]->post_events(buffered_events_[index]);
    }
  }
}

size_t EdgeServer::get_connection_count() const {
  return sum_statistic(workers_, &EdgeStatistics::connections);
}

size_t EdgeServer::get_viewer_count() const {
  return sum_statistic(workers_, &EdgeStatistics::viewers);
}

size_t EdgeServer::get_pending_reset_count() const {
  return sum_statistic(workers_, &EdgeStatistics::pending_resets);
}

size_t EdgeServer::get_publisher_count() const {
  return sum_statistic(workers_, &EdgeStatistics::publishers);
}

double EdgeServer::get_utilization() const {
  const size_t sum = sum_statistic(workers_, &EdgeStatistics::utilization_permille);
  return std::min(static_cast<double>(sum) / 1000 / static_cast<double>(workers_.size()), 1.0);
}

double EdgeServer::sum_cpu_wait_ratios() const {
  double sum = 0;
  for (const auto& worker : workers_) {
    sum += worker->monitor_.get_load().cpu_wait_ratio;
  }
  return sum;
}

LoopLoad EdgeServer::get_worst_load() const {
  LoopLoad load;
  for (const auto& worker : workers_) {
    load.merge_worst(worker->monitor_.get_load());
  }
  return load;
}

bool EdgeServer::is_full() const {
  return sum_statistic(workers_, &EdgeStatistics::is_full) > 0;
}

bool EdgeServer::is_at_publisher_limit() const {
  return sum_statistic(workers_, &EdgeStatistics::is_at_publisher_limit) > 0;
}

bool EdgeServer::is_at_connection_limit() const {
  return sum_statistic(workers_, &EdgeStatistics::is_at_connection_limit) > 0;
}

void EdgeServer::collect_metrics(MetricsSink& sink) const {
  std::vector<const EdgeStatistics*> statistics;
  statistics.reserve(workers_.size());
  for (const auto& worker : workers_) {
    statistics.push_back(&worker->get_statistics());
  }
  collect_edge_metrics(statistics, sink);
  sink.add_counter("edge_inline_iterations_total",
                   "Iterations in which the control thread ran the workers.",
                   inline_iteration_count_);
  for (const auto& service : services_) {
    service->collect_metrics(sink);
  }
}

}  // namespace zephyr
