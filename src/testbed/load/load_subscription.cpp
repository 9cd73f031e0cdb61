#include "testbed/load/load_subscription.h"

#include <spdlog/spdlog.h>

#include "testbed/load/synthetic_payload.h"

namespace zephyr {
namespace {

ViewerConfig add_token(ViewerConfig config, std::string token) {
  config.token = std::move(token);
  return config;
}

}  // namespace

LoadSubscription::LoadSubscription(LoadThread& thread, Client& client, NodeId edge,
                                   ViewerHistory history, ViewerConfig config)
    : thread_(thread),
      context_(thread.get_context()),
      history_(std::move(history)),
      name_(context_.make_stream_name(history_.stream)),
      viewer_(client, name_, thread.select_edges(edge, name_), *this,
              add_token(std::move(config), context_.make_token(TokenScope::play, name_))) {}

void LoadSubscription::start_watching(TimePoint now) {
  history_.subscribe_time = context_.to_run_time(now);
  viewer_.start_watching(now);
  ++thread_.get_counters().subscription_count;
}

ViewerHistory LoadSubscription::take_history(Duration leave_time) {
  history_.leave_time = leave_time;
  --thread_.get_counters().subscription_count;
  return std::move(history_);
}

void LoadSubscription::handle_frame(const Frame& frame, bool is_decodable, TimePoint now) {
  history_.log.set_decodable(is_decodable);
  history_.log.set_rendition(frame.media.rendition);
  history_.log.record_frame(frame.epoch, frame.sequence, context_.to_run_time(now),
                            verify_synthetic_payload(history_.stream, frame),
                            history_.is_battle_viewer
                                ? std::optional(context_.to_run_time(frame.ingest_time))
                                : std::nullopt);
  ++thread_.get_counters().received_frame_count;
  thread_.get_counters().received_bytes += frame.media.payload.size();
}

void LoadSubscription::handle_decode_only_frame(const Frame& frame, TimePoint now) {
  history_.log.set_rendition(frame.media.rendition);
  history_.log.record_decode_only_frame(frame.epoch, frame.sequence, context_.to_run_time(now),
                                        verify_synthetic_payload(history_.stream, frame));
}

void LoadSubscription::handle_gap(const Gap& gap, TimePoint now) {
  spdlog::debug(
      "{:.3f} s: viewer {} at {} misses frames {} to {} of attempt {} of stream {}; reason {}",
      to_seconds(context_.to_run_time(now)), history_.viewer_id,
      context_.scenario.get_site(history_.site).name, gap.first.value, gap.last.value,
      gap.epoch.attempt, history_.stream, std::to_underlying(gap.reason));
  history_.log.record_gap(gap, context_.to_run_time(now));
  thread_.get_counters().gap_frame_count += gap.last - gap.first + 1;
}

void LoadSubscription::handle_unknown_gap(const UnknownGap& gap, TimePoint now) {
  history_.log.record_unknown_gap(gap, context_.to_run_time(now));
}

void LoadSubscription::handle_flow_state(FlowState state, TimePoint now) {
  history_.log.record_flow_state(state, context_.to_run_time(now));
}

void LoadSubscription::handle_edge_change(const std::string& address, TimePoint now) {
  history_.log.record_edge(context_.get_node(address), context_.to_run_time(now));
}

void LoadSubscription::handle_edge_error(const Error& error) {
  spdlog::debug("{:.3f} s: viewer {} fails over: {}", to_seconds(thread_.get_run_time()),
                history_.viewer_id, error.message);
}

void LoadSubscription::handle_rejection(const Error& error) {
  spdlog::warn("{}", error.message);
}

}  // namespace zephyr
