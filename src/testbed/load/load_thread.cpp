#include "testbed/load/load_thread.h"

#include <pthread.h>

namespace zephyr {
namespace {

/// The frames that fall due within one interval share a write.
constexpr Duration task_interval = 2ms;
/// For a thread with one viewer, whose only tasks are the start and the end of subscriptions.
constexpr Duration lone_viewer_task_interval = 20ms;

}  // namespace

Client& LoadThread::add_connection_pool(size_t max_channels_per_connection,
                                        TransportChoice transport) {
  const ClientConfig config{.transport = transport,
                            .max_channels_per_connection = max_channels_per_connection};
  return connection_pools_
      .emplace_back(std::make_unique<TcpClient>(io_context_, config, context_.options.tls_context))
      ->get_client();
}

void LoadThread::add_client(std::unique_ptr<LoadClient> client) {
  clients_.push_back(std::move(client));
  ++counters_.unfinished_client_count;
}

void LoadThread::start_thread() {
  if (last_mile_ && context_.shapes_last_mile) {
    std::promise<void> is_ready;
    std::future<void> result = is_ready.get_future();
    thread_ =
        std::jthread(std::bind_front(&LoadThread::run_behind_last_mile, this), std::move(is_ready));
    result.get();
  } else {
    thread_ = std::jthread([this] { run_event_loop(); });
  }
  pthread_setname_np(thread_.native_handle(), "load");
}

void LoadThread::stop_thread() {
  request_stop();
  thread_ = {};
}

void LoadThread::run_behind_last_mile(std::promise<void> is_ready) {
  const uint64_t seed = mix_bits(context_.scenario.seed) ^ (uint64_t{last_mile_->client_id} << 8 |
                                                            std::to_underlying(last_mile_->role));
  TunPair devices;
  try {
    devices = enter_client_namespace();
  } catch (const std::runtime_error&) {
    is_ready.set_exception(std::current_exception());
    return;
  }
  LastMileShaper shaper(
      io_context_, std::move(devices),
      {context_.scenario.profiles[last_mile_->profile_index], seed, context_.options.start_time});
  is_ready.set_value();
  run_event_loop();
  last_mile_->counters = shaper.get_counters();
}

void LoadThread::run_event_loop() {
  run_due_tasks();
  if (!is_batching_) {
    io_context_.run();
  }
  while (!io_context_.stopped()) {
    io_context_.poll();
    std::this_thread::sleep_until(task_timer_.expiry());
  }
}

void LoadThread::run_due_tasks() {
  const Duration run_time = get_run_time();
  run_queue_detector_.record_iteration(run_time, scheduler_clock_.read_times().waiting);
  while (!tasks_.empty() && tasks_.begin()->first <= run_time) {
    const auto entry = tasks_.extract(tasks_.begin());
    const TimePoint now = clock_.get_time();
    max_task_delay_ = std::max(max_task_delay_, context_.to_run_time(now) - entry.key());
    entry.mapped()(now);
  }
  const bool is_lone_viewer = last_mile_ && last_mile_->role == ClientRole::viewer;
  task_timer_.expires_after(is_lone_viewer ? lone_viewer_task_interval : task_interval);
  task_timer_.async_wait([this](const boost::system::error_code&) { run_due_tasks(); });
}

void LoadThread::export_history(History& history) {
  for (const auto& client : clients_) {
    client->export_history(history);
  }
  std::ranges::copy(run_queue_detector_.get_stalls(), std::back_inserter(history.load_stalls));
  if (last_mile_) {
    history.last_miles.push_back(*last_mile_);
  }
  for (const auto& pool : connection_pools_) {
    const ClientStatistics& statistics = pool->get_client().get_statistics();
    history.connection_count += statistics.opened_connection_count;
    history.max_subscriptions_per_connection = std::max<uint32_t>(
        history.max_subscriptions_per_connection, statistics.max_channels_per_connection);
  }
}

}  // namespace zephyr
