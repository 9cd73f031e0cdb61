#include "testbed/load/load_viewer.h"

#include <spdlog/spdlog.h>

#include "testbed/load/synthetic_payload.h"

namespace zephyr {

LoadViewer::LoadViewer(LoadThread& thread, Client& client, ViewerPlan plan)
    : thread_(thread), context_(thread.get_context()), client_(client), plan_(std::move(plan)) {
  thread.schedule_task(plan_.start_time,
                       [this](TimePoint now) { start_subscription(plan_.stream, now); });
}

void LoadViewer::start_subscription(StreamIndex stream, TimePoint now) {
  const Duration time = context_.to_run_time(now);
  subscriptions_.push_back({.viewer_id = plan_.viewer_id,
                            .stream = stream,
                            .site = plan_.edge.site,
                            .subscribe_time = time,
                            .is_battle_viewer = plan_.role == ViewerRole::battle_audience,
                            .read_pauses = plan_.read_pauses});
  const Scenario& scenario = context_.scenario;
  const ViewerGroup* group =
      plan_.viewer_group_index ? &scenario.viewers[*plan_.viewer_group_index] : nullptr;
  const StreamName name = context_.make_stream_name(stream);
  viewer_.emplace(client_, name, thread_.select_edges(plan_.edge, name),
                  static_cast<ViewerListener&>(*this),
                  ViewerConfig{.token = context_.make_token(TokenScope::play, name),
                               .prefers_low_delay = plan_.role == ViewerRole::battle_host,
                               .uses_fast_start = group != nullptr && group->uses_fast_start});
  viewer_->start_watching(now);
  ++thread_.get_counters().subscription_count;

  Duration change_time = scenario.duration;
  if (group != nullptr && group->mean_watch) {
    std::exponential_distribution watch_time_s(1 / to_seconds(*group->mean_watch));
    change_time = time + from_seconds(watch_time_s(plan_.random));
  }
  if (change_time < scenario.duration) {
    thread_.schedule_task(change_time, [this](TimePoint task_time) {
      end_subscription(context_.to_run_time(task_time));
      start_subscription(context_.workload.draw_stream(*plan_.viewer_group_index, plan_.random),
                         task_time);
    });
  } else {
    thread_.schedule_task(scenario.duration + viewer_drain_time, [this](TimePoint task_time) {
      end_subscription(context_.to_run_time(task_time));
      --thread_.get_counters().unfinished_client_count;
    });
  }
}

void LoadViewer::end_subscription(Duration time) {
  viewer_.reset();
  subscriptions_.back().leave_time = time;
  --thread_.get_counters().subscription_count;
}

void LoadViewer::handle_frame(const Frame& frame, bool /*is_decodable*/, TimePoint now) {
  ViewerHistory& subscription = subscriptions_.back();
  subscription.log.set_rendition(frame.media.rendition);
  subscription.log.record_frame(frame.epoch, frame.sequence, context_.to_run_time(now),
                                verify_synthetic_payload(subscription.stream, frame),
                                subscription.is_battle_viewer
                                    ? std::optional(context_.to_run_time(frame.ingest_time))
                                    : std::nullopt);
  ++thread_.get_counters().received_frame_count;
  thread_.get_counters().received_bytes += frame.media.payload.size();
}

void LoadViewer::handle_decode_only_frame(const Frame& frame, TimePoint now) {
  ViewerHistory& subscription = subscriptions_.back();
  subscription.log.set_rendition(frame.media.rendition);
  subscription.log.record_decode_only_frame(frame.epoch, frame.sequence, context_.to_run_time(now),
                                            verify_synthetic_payload(subscription.stream, frame));
}

void LoadViewer::handle_gap(const Gap& gap, TimePoint now) {
  spdlog::debug(
      "{:.3f} s: viewer {} at {} misses frames {} to {} of attempt {} of stream {}; reason {}",
      to_seconds(context_.to_run_time(now)), plan_.viewer_id,
      context_.scenario.get_site(plan_.edge.site).name, gap.first.value, gap.last.value,
      gap.epoch.attempt, subscriptions_.back().stream, std::to_underlying(gap.reason));
  subscriptions_.back().log.record_gap(gap, context_.to_run_time(now));
  thread_.get_counters().gap_frame_count += gap.last - gap.first + 1;
}

void LoadViewer::handle_unknown_gap(const UnknownGap& gap, TimePoint now) {
  subscriptions_.back().log.record_unknown_gap(gap, context_.to_run_time(now));
}

void LoadViewer::handle_flow_state(FlowState state, TimePoint now) {
  subscriptions_.back().log.record_flow_state(state, context_.to_run_time(now));
}

void LoadViewer::handle_edge_change(const std::string& address, TimePoint now) {
  subscriptions_.back().log.record_edge(context_.get_node(address), context_.to_run_time(now));
}

void LoadViewer::handle_edge_error(const Error& error) {
  spdlog::debug("{:.3f} s: viewer {} fails over: {}", to_seconds(thread_.get_run_time()),
                plan_.viewer_id, error.message);
}

void LoadViewer::handle_rejection(const Error& error) {
  spdlog::warn("{}", error.message);
}

void LoadViewer::export_history(History& history) {
  if (viewer_) {
    end_subscription(thread_.get_run_time());
  }
  std::ranges::move(subscriptions_, std::back_inserter(history.viewers));
}

}  // namespace zephyr
