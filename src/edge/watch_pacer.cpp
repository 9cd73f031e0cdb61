#include "edge/watch_pacer.h"

namespace zephyr {

WatchPacer::WatchPacer(std::atomic<TokenBucket>& edge_budget,
                       std::function<bool(const StreamName&)> has_player,
                       std::function<void(EdgeCommand)> send_command)
    : edge_budget_(edge_budget),
      has_player_(std::move(has_player)),
      send_command_(std::move(send_command)) {}

void WatchPacer::submit_command(EdgeCommand command) {
  if (auto* count = std::get_if<SetViewerCount>(&command)) {
    submit_viewer_count(std::move(*count));
    return;
  }
  if (auto* fetch = std::get_if<FetchReferenceFrames>(&command)) {
    if (Watch* const watch = watches_.find_by_name(fetch->name)) {
      watch->queued_fetch = std::move(*fetch);
      enqueue_watch(*watch);
    }
    return;
  }
  const auto* request = std::get_if<RequestKeyframe>(&command);
  Watch* const watch = request == nullptr ? nullptr : watches_.find_by_name(request->name);
  if (watch == nullptr) {
    send_command_(std::move(command));
    return;
  }
  watch->has_queued_keyframe_request = true;
  enqueue_watch(*watch);
}

void WatchPacer::submit_viewer_count(SetViewerCount command) {
  Watch* const existing_watch = watches_.find_by_name(command.name);
  Watch& watch = existing_watch != nullptr ? *existing_watch : watches_.add_value(command.name);
  if (command.viewer_count == 0) {
    if (watch.is_started) {
      send_command_(std::move(command));
    }
    watches_.erase_value(watch.name);
    return;
  }
  command.has_resumed_viewer |= watch.queued_count && watch.queued_count->has_resumed_viewer;
  watch.queued_count = std::move(command);
  enqueue_watch(watch);
}

void WatchPacer::enqueue_watch(Watch& watch) {
  if (watch.has_publisher) {
    send_queued_commands(watch);
  } else if (!watch.is_started && !watch.is_in_player_queue && has_player_(watch.name)) {
    watch.unlink();
    watch.is_in_player_queue = true;
    player_queue_.push_back(watch);
  } else if (!watch.is_linked()) {
    bulk_queue_.push_back(watch);
  }
}

void WatchPacer::handle_stream_state(const StreamName& name, StreamState state) {
  Watch* const entry = watches_.find_by_name(name);
  if (entry == nullptr) {
    return;
  }
  Watch& watch = *entry;
  watch.has_publisher = has_publisher(state);
  if (watch.has_publisher) {
    refund_count_ += std::exchange(watch.is_refundable, false) ? 1 : 0;
    send_queued_commands(watch);
  }
}

void WatchPacer::send_queued_commands(Watch& watch) {
  watch.unlink();
  watch.is_started = true;
  if (watch.queued_count) {
    send_command_(*std::exchange(watch.queued_count, std::nullopt));
  }
  if (watch.queued_fetch) {
    send_command_(*std::exchange(watch.queued_fetch, std::nullopt));
  }
  if (std::exchange(watch.has_queued_keyframe_request, false)) {
    send_command_(RequestKeyframe{watch.name});
  }
}

void WatchPacer::send_due_commands(TimePoint now) {
  if (refund_count_ > 0) {
    try_charge_budget(-std::exchange(refund_count_, 0), Duration::max(), now);
  }
  drain_queue(player_queue_, player_burst_count, now);
  drain_queue(bulk_queue_, bulk_burst_count, now);
}

void WatchPacer::drain_queue(WatchQueue& queue, int burst_count, TimePoint now) {
  while (!queue.empty() && try_charge_budget(1, burst_count * watch_interval, now)) {
    queue.front().is_refundable = true;
    send_queued_commands(queue.front());
  }
}

bool WatchPacer::try_charge_budget(int count, Duration max_debt, TimePoint now) {
  TokenBucket budget = edge_budget_.load();
  while (budget.get_debt(now) < max_debt) {
    TokenBucket charged_budget = budget;
    charged_budget.consume_tokens(count * watch_interval, now);
    if (edge_budget_.compare_exchange_weak(budget, charged_budget)) {
      return true;
    }
  }
  return false;
}

}  // namespace zephyr
