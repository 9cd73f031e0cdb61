#include "testbed/load/load_generator.h"

#include "base/core_count.h"
#include "testbed/load/load_publisher.h"
#include "testbed/load/load_replay.h"
#include "testbed/load/load_viewer.h"

namespace zephyr {
namespace {

constexpr Duration max_finish_delay = 60s;
constexpr size_t max_replays_per_connection = 8;

/// About a third of what one thread can receive and verify.
constexpr double frames_per_second_per_thread = 50'000;
constexpr double kbps_per_thread = 2'000'000;
constexpr double phones_per_thread = 500;

/// With this many publishers or phones on each thread, wake-ups and system calls for single frames
/// would dominate its cost. On loopback, the relays would pay for those wake-ups too.
constexpr size_t min_batching_client_count = 200;

/// Beyond this the load generator, and not the cluster, may have caused a missed deadline.
constexpr Duration max_task_delay = 100ms;

size_t compute_thread_count(const LoadContext& context, const std::vector<StreamIndex>& streams) {
  double thread_count = 0;
  for (const StreamIndex stream : streams) {
    thread_count += context.scenario.get_stream_group(stream).fps / frames_per_second_per_thread +
                    context.workload.get_publishers()[stream].bitrate_kbps / kbps_per_thread +
                    (context.scenario.has_shared_connections ? 0 : 1 / phones_per_thread);
  }
  return std::clamp<size_t>(static_cast<size_t>(std::ceil(thread_count)), 1,
                            std::max(1U, count_usable_cores() / 2));
}

/// A thread of publishers and viewers. They use separate connections, as separate devices would.
class MediaThread {
 public:
  MediaThread(const LoadContext& context, size_t index, bool is_batching)
      : thread(context, index, is_batching) {}

  void add_publisher(const PublisherPlan& plan) {
    const PublisherGroup& group = thread.get_context().scenario.get_stream_group(plan.stream);
    thread.add_client(std::make_unique<LoadPublisher>(
        thread,
        acquire_pool(ClientRole::publisher, group.connection, group.profile_index.has_value(), {}),
        plan));
  }

  void add_viewer(ViewerPlan plan) {
    const ViewerGroup battle_group;
    const ViewerGroup& group = plan.viewer_group_index
                                   ? thread.get_context().scenario.viewers[*plan.viewer_group_index]
                                   : battle_group;
    Client& pool = acquire_pool(ClientRole::viewer, group.connection,
                                group.profile_index.has_value(), plan.read_pauses);
    thread.add_client(std::make_unique<LoadViewer>(thread, pool, std::move(plan)));
  }

  LoadThread thread;

 private:
  /// Clients that share connections share a pool if their arguments are equal. A phone knows
  /// nothing that another one has learned of the edges. With `pauses`, each has its own socket.
  Client& acquire_pool(ClientRole role, const ConnectionOverrides& overrides, bool has_profile,
                       const std::vector<TimeRange>& pauses) {
    const bool has_connection_per_client = overrides.has_connection_per_client.value_or(
        !thread.get_context().scenario.has_shared_connections);
    // A shared connection stands for many clients, on a path that TCP serves best.
    const TransportChoice transport = overrides.transport.value_or(
        has_connection_per_client || has_profile ? TransportChoice::automatic
                                                 : TransportChoice::tcp);
    Client* own_pool = nullptr;
    Client*& pool = has_connection_per_client ? own_pool : pools_[{role, transport, pauses}];
    if (pool == nullptr) {
      // A phone's subscriptions share its connection.
      const bool is_multiplexed =
          pauses.empty() && (!has_connection_per_client || role == ClientRole::viewer);
      pool = &thread.add_connection_pool(
          is_multiplexed ? thread.get_context().options.clients_per_connection : 1, transport);
      for (const TimeRange& pause : pauses) {
        thread.schedule_task(pause.begin, std::bind_front(&Client::set_reading_paused, pool, true));
        thread.schedule_task(pause.end, std::bind_front(&Client::set_reading_paused, pool, false));
      }
    }
    return *pool;
  }

  std::map<std::tuple<ClientRole, TransportChoice, std::vector<TimeRange>>, Client*> pools_;
};

}  // namespace

struct LoadGenerator::State {
  State(const Scenario& scenario, const ClusterLayout& layout, LoadOptions options)
      : context(scenario, layout, std::move(options)) {}

  void add_media_clients(const ClusterLayout& layout);
  /// Returns a thread for one client, since a network namespace belongs to a thread.
  MediaThread& add_last_mile_thread(const LastMileHistory& link);
  void add_replays(const ClusterLayout& layout);

  LoadContext context;
  std::list<MediaThread> media_threads;
  /// Replays are bulk transfers without a deadline, so their lag is not judged.
  LoadThread replay_thread{context};
  std::vector<LoadThread*> all_threads{&replay_thread};
};

MediaThread& LoadGenerator::State::add_last_mile_thread(const LastMileHistory& link) {
  MediaThread& entry = media_threads.emplace_back(context, media_threads.size(), false);
  entry.thread.set_last_mile(link);
  all_threads.push_back(&entry.thread);
  return entry;
}

void LoadGenerator::State::add_media_clients(const ClusterLayout& layout) {
  const auto find_viewer_profile = [&](const ViewerPlan& plan) {
    return plan.viewer_group_index
               ? context.scenario.viewers[*plan.viewer_group_index].profile_index
               : std::nullopt;
  };
  std::vector<ViewerPlan> viewers = context.workload.plan_viewers([&](NodeId node) {
    return layout.local_last_mile_index || layout.local_client_host_index ||
           layout.local_nodes.contains(node);
  });
  std::erase_if(viewers, [&](const ViewerPlan& plan) {
    if (!plan.viewer_group_index) {
      return !layout.has_client(plan.edge, plan.viewer_id, false, {plan.edge.site});
    }
    const ViewerGroup& group = context.scenario.viewers[*plan.viewer_group_index];
    return !layout.has_client(plan.edge, plan.viewer_id, group.profile_index.has_value(),
                              group.sites);
  });
  std::vector<const PublisherPlan*> publishers;
  std::vector<StreamIndex> client_streams;
  for (const PublisherPlan& plan : context.workload.get_publishers()) {
    const PublisherGroup& group = context.scenario.get_stream_group(plan.stream);
    if (layout.has_client(plan.edge, plan.stream, group.profile_index.has_value(), group.sites) &&
        plan.start_time < plan.stop_time) {
      publishers.push_back(&plan);
      client_streams.push_back(plan.stream);
    }
  }
  std::ranges::transform(viewers, std::back_inserter(client_streams), &ViewerPlan::stream);

  std::vector<MediaThread*> threads(context.options.thread_count > 0
                                        ? context.options.thread_count
                                        : compute_thread_count(context, client_streams));
  const size_t client_count =
      context.scenario.has_shared_connections ? publishers.size() : client_streams.size();
  const bool is_batching = client_count >= min_batching_client_count * threads.size();
  for (MediaThread*& entry : threads) {
    entry = &media_threads.emplace_back(context, media_threads.size(), is_batching);
    all_threads.push_back(&entry->thread);
  }
  for (const PublisherPlan* plan : publishers) {
    const std::optional<size_t> profile =
        context.scenario.get_stream_group(plan->stream).profile_index;
    MediaThread& thread =
        profile
            ? add_last_mile_thread({ClientRole::publisher, plan->stream, *profile, plan->edge.site})
            : *threads[plan->stream % threads.size()];
    thread.add_publisher(*plan);
  }
  for (ViewerPlan& plan : viewers) {
    const std::optional<size_t> profile = find_viewer_profile(plan);
    MediaThread& thread =
        profile
            ? add_last_mile_thread({ClientRole::viewer, plan.viewer_id, *profile, plan.edge.site})
            : *threads[plan.viewer_id % threads.size()];
    thread.add_viewer(std::move(plan));
  }
}

void LoadGenerator::State::add_replays(const ClusterLayout& layout) {
  Client& pool = replay_thread.add_connection_pool(
      context.scenario.has_shared_connections ? max_replays_per_connection : 1);
  for (const ScenarioEvent& event : context.scenario.events) {
    for (const SiteId site : event.sites) {
      if (event.type == EventType::replay &&
          layout.has_client({site}, event.group_index, false, event.sites)) {
        replay_thread.add_client(
            std::make_unique<LoadReplay>(replay_thread, pool, event, NodeId{site}));
      }
    }
  }
}

LoadGenerator::LoadGenerator(const Scenario& scenario, const ClusterLayout& layout,
                             LoadOptions options)
    : state_(std::make_unique<State>(scenario, layout, std::move(options))) {
  state_->add_media_clients(layout);
  state_->add_replays(layout);
  for (LoadThread* thread : state_->all_threads) {
    thread->start_thread();
  }
}

LoadGenerator::~LoadGenerator() = default;

LoadProgress LoadGenerator::get_progress() const {
  LoadProgress progress;
  for (LoadThread* thread : state_->all_threads) {
    const LoadCounters& counters = thread->get_counters();
    progress.publisher_count += counters.publisher_count;
    progress.subscription_count += counters.subscription_count;
    progress.sent_frame_count += counters.sent_frame_count;
    progress.received_frame_count += counters.received_frame_count;
    progress.received_bytes += counters.received_bytes;
    progress.gap_frame_count += counters.gap_frame_count;
    progress.acknowledged_segment_count += counters.acknowledged_segment_count;
  }
  return progress;
}

bool LoadGenerator::is_finished() const {
  const Duration overtime =
      state_->replay_thread.get_run_time() - state_->context.scenario.duration;
  return overtime >= max_finish_delay ||
         (overtime >= viewer_drain_time &&
          std::ranges::all_of(state_->all_threads, [](LoadThread* thread) {
            return thread->get_counters().unfinished_client_count == 0;
          }));
}

History LoadGenerator::take_history() {
  History history{.streams = state_->context.workload.list_streams()};
  std::ranges::for_each(state_->all_threads, &LoadThread::request_stop);
  for (LoadThread* thread : state_->all_threads) {
    thread->stop_thread();
    thread->export_history(history);
  }
  Duration delay{};
  for (const MediaThread& entry : state_->media_threads) {
    delay = std::max(delay, entry.thread.get_max_task_delay());
  }
  if (delay > max_task_delay) {
    history.saturation_reasons.push_back(
        fmt::format("a load generator thread was late by {:.0f} ms; the limit is {:.0f} ms",
                    to_milliseconds(delay), to_milliseconds(max_task_delay)));
  }
  return history;
}

}  // namespace zephyr
