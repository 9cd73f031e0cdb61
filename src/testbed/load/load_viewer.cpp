#include "testbed/load/load_viewer.h"

#include "testbed/load/watch_time.h"

namespace zephyr {
namespace {

/// The viewers of a stream of `first_group` swipe within this time of its end.
constexpr Duration max_end_reaction_time = 2s;

}  // namespace

LoadViewer::LoadViewer(LoadThread& thread, Client& client, ViewerPlan plan)
    : thread_(thread),
      context_(thread.get_context()),
      client_(client),
      plan_(std::move(plan)),
      group_(plan_.viewer_group_index ? context_.scenario.viewers[*plan_.viewer_group_index]
                                      : ViewerGroup{}) {
  thread.schedule_task(plan_.start_time, [this](TimePoint now) {
    next_subscriptions_ = create_subscriptions(plan_.stream);
    start_view(now);
  });
}

LoadViewer::SubscriptionList LoadViewer::create_subscriptions(StreamIndex stream) {
  const PublisherGroup& publishers = context_.scenario.get_stream_group(stream);
  const uint32_t first = (stream - publishers.first_stream) / group_.room_size * group_.room_size;
  SubscriptionList subscriptions;
  for (uint32_t index = first; index < std::min(first + group_.room_size, publishers.count);
       ++index) {
    subscriptions.push_back(std::make_unique<LoadSubscription>(
        thread_, client_, plan_.edge,
        ViewerHistory{
            .viewer_id = plan_.viewer_id,
            .stream = publishers.first_stream + index,
            .site = plan_.edge.site,
            .is_battle_viewer = plan_.role == ViewerRole::battle_audience || group_.room_size > 1,
            .read_pauses = plan_.read_pauses},
        ViewerConfig{.prefers_low_delay = plan_.role == ViewerRole::battle_host,
                     .uses_fast_start = group_.uses_fast_start,
                     .uses_catch_up = true}));
  }
  return subscriptions;
}

void LoadViewer::start_view(TimePoint now) {
  const Duration time = context_.to_run_time(now);
  end_view(time);
  subscriptions_ = std::exchange(next_subscriptions_, {});
  for (const auto& subscription : subscriptions_) {
    subscription->start_watching(now);
  }
  const Duration end_time = draw_end_time(time);
  if (end_time >= context_.scenario.duration) {
    thread_.schedule_task(context_.scenario.duration + viewer_drain_time,
                          [this](TimePoint task_time) {
                            end_view(context_.to_run_time(task_time));
                            --thread_.get_counters().unfinished_client_count;
                          });
    return;
  }
  const bool is_prefetched = group_.prefetch != PrefetchMode::none;
  thread_.schedule_task(
      is_prefetched ? std::max(time, end_time - group_.prefetch_lead) : end_time,
      [this, is_prefetched, end_time](TimePoint task_time) {
        next_subscriptions_ = create_subscriptions(
            context_.workload.draw_stream(*plan_.viewer_group_index, plan_.random));
        if (!is_prefetched) {
          start_view(task_time);
          return;
        }
        for (const auto& subscription : next_subscriptions_) {
          subscription->start_prefetch(group_.prefetch, task_time);
        }
        thread_.schedule_task(end_time, std::bind_front(&LoadViewer::start_view, this));
      });
}

Duration LoadViewer::draw_end_time(Duration start_time) {
  if (group_.first_group_index && histories_.empty()) {
    return std::max(start_time, context_.workload.get_publishers()[plan_.stream].stop_time) +
           plan_.random.draw_duration(max_end_reaction_time);
  }
  if (group_.has_measured_watch_time) {
    return start_time + compute_measured_watch_time(plan_.random.draw_real(0, 1));
  }
  if (group_.mean_watch) {
    std::exponential_distribution watch_time_s(1 / to_seconds(*group_.mean_watch));
    return start_time + from_seconds(watch_time_s(plan_.random));
  }
  return context_.scenario.duration;
}

void LoadViewer::end_view(Duration time) {
  for (const auto& subscription : std::exchange(subscriptions_, {})) {
    histories_.push_back(subscription->take_history(time));
  }
}

void LoadViewer::export_history(History& history) {
  end_view(thread_.get_run_time());
  next_subscriptions_.clear();
  std::ranges::move(histories_, std::back_inserter(history.viewers));
}

}  // namespace zephyr
