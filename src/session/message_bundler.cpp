#include "session/message_bundler.h"

#include <ranges>

#include "session/session_context.h"

namespace zephyr {
namespace {

/// Nodes share aggregators by ranges of this many indexes, which bounds an aggregator's work.
constexpr size_t max_bundle_group_size = 16;
/// A smaller group would send no fewer packets with bundles.
constexpr size_t min_bundle_group_size = 4;
/// Keeps a bundle below `max_message_bytes`, also after a pause of the aggregator.
constexpr size_t max_bundle_item_count = 256;
/// Covers the spread of a group's heartbeats.
constexpr Duration heartbeat_hold_time = 10ms;
/// An edge's renewals arrive after different round trips. The backup's copies matter only while
/// the primary has failed.
constexpr Duration primary_renewal_hold_time = 20ms;
constexpr Duration backup_renewal_hold_time = 50ms;
/// A delayed bundle yields too late a phase, so a later phase is adopted by this fraction.
constexpr int phase_increase_divisor = 8;

/// In the range from 0 to `interval`, also for a negative `time`.
Duration compute_phase(Duration time, Duration interval) {
  return (time % interval + interval) % interval;
}

}  // namespace

const std::optional<MessageBundler::Aggregators>& MessageBundler::find_aggregators(NodeId edge) {
  if (std::exchange(view_version_, view_.get_version()) != view_.get_version()) {
    aggregators_.clear();
  }
  const size_t group = edge.index / max_bundle_group_size;
  const auto [entry, is_new] =
      aggregators_.try_emplace({edge.site, static_cast<NodeIndex>(group * max_bundle_group_size)});
  if (!is_new) {
    return entry->second;
  }
  std::vector<NodeId> candidates;
  // The lowest indexes are the advertiser and the registrars.
  for (const NodeIndex index : std::views::reverse(view_.get_live_nodes(edge.site))) {
    const NodeId node{edge.site, index};
    if (index / max_bundle_group_size == group &&
        view_.supports_protocol_version(node, ProtocolVersion::release_0_5) &&
        !view_.find_node_status(node).transform(&NodeStatus::is_bypassed).value_or(true)) {
      candidates.push_back(node);
    }
  }
  if (candidates.size() >= min_bundle_group_size) {
    entry->second = {candidates[0], candidates[1]};
  }
  return entry->second;
}

bool MessageBundler::try_add_message(NodeId edge, NodeId destination, ByteSpan payload,
                                     TimePoint now) {
  const std::optional<Aggregators>& aggregators = find_aggregators(edge);
  if (!aggregators || destination == view_.get_local_node() ||
      !view_.supports_protocol_version(destination, ProtocolVersion::release_0_5)) {
    return false;
  }
  session_proto::Bundle::Item item;
  item.set_source(pack_node_id(view_.get_local_node()));
  item.set_destination(pack_node_id(destination));
  item.set_is_renewal(destination == edge);
  item.set_payload(to_string_view(payload).data(), payload.size());
  add_item(Stage::to_aggregator, /*is_backup=*/false, aggregators->front(), item, now);
  add_item(Stage::to_aggregator, /*is_backup=*/true, aggregators->back(), std::move(item), now);
  return true;
}

void MessageBundler::add_item(Stage stage, bool is_backup, NodeId receiver,
                              session_proto::Bundle::Item item, TimePoint now) {
  Duration hold_time = stage == Stage::to_registrar ? heartbeat_hold_time : 0ms;
  if (stage == Stage::to_edge) {
    hold_time = is_backup ? backup_renewal_hold_time : primary_renewal_hold_time;
  }
  Queue& queue = queues_[{stage, is_backup}];
  queue.flush_time = std::min(queue.flush_time, now + hold_time);
  queue.items_by_receiver[receiver].push_back({std::move(item), now});
}

void MessageBundler::handle_bundle(NodeId sender, const session_proto::Bundle& bundle,
                                   TimePoint receive_time, MessageHandler handle_message) {
  const NodeId local_node = view_.get_local_node();
  if (const auto& aggregators = find_aggregators(local_node);
      aggregators && aggregators->front() == sender) {
    update_heartbeat_phase(Duration(bundle.phase_us()), receive_time);
  }
  for (const session_proto::Bundle::Item& item : bundle.items()) {
    const NodeId source = unpack_node_id(item.source());
    const NodeId destination = unpack_node_id(item.destination());
    if (destination == local_node) {
      handle_message(source, to_byte_span(item.payload()), Duration(item.hold_time_us()));
    } else if (source == sender) {
      add_item(item.is_renewal() ? Stage::to_edge : Stage::to_registrar, bundle.is_backup(),
               destination, item, receive_time);
    }
  }
}

void MessageBundler::update_heartbeat_phase(Duration aggregator_phase, TimePoint now) {
  const Duration half_interval = heartbeat_interval_ / 2;
  const Duration sample = now.time_since_epoch() - aggregator_phase;
  const Duration error =
      compute_phase(sample - heartbeat_phase_ + half_interval, heartbeat_interval_) - half_interval;
  heartbeat_phase_ =
      compute_phase(heartbeat_phase_ + (error < 0us ? error : error / phase_increase_divisor),
                    heartbeat_interval_);
}

TimePoint MessageBundler::get_next_heartbeat_time(TimePoint now) {
  if (!find_aggregators(view_.get_local_node())) {
    return now + heartbeat_interval_;
  }
  // Without this offset, a slightly later phase would cause a second heartbeat at once.
  const TimePoint latest_time = now + heartbeat_interval_ + heartbeat_hold_time / 2;
  return latest_time -
         compute_phase(latest_time.time_since_epoch() - heartbeat_phase_, heartbeat_interval_);
}

void MessageBundler::send_bundle(NodeId receiver, bool is_backup, std::span<QueuedItem> items,
                                 TimePoint now) {
  session_proto::Message message;
  message.set_protocol_version(session_protocol_version);
  session_proto::Bundle& bundle = *message.mutable_bundle();
  bundle.set_is_backup(is_backup);
  bundle.set_phase_us(compute_phase(now.time_since_epoch(), heartbeat_interval_).count());
  for (auto& [item, arrival_time] : items) {
    item.set_hold_time_us(std::clamp<Duration>(now - arrival_time, 0us, lifetime_).count());
    *bundle.add_items() = std::move(item);
  }
  // The primary's second path covers a failed link, and the backup a failed primary.
  sender_.send_message(receiver, Service::session, serialize_message(message),
                       {.lifetime = lifetime_, .use_two_paths = !is_backup}, now);
}

void MessageBundler::advance_time(TimePoint now) {
  for (auto& [key, queue] : queues_) {
    if (queue.flush_time > now) {
      continue;
    }
    queue.flush_time = never;
    for (auto& [receiver, items] : std::exchange(queue.items_by_receiver, {})) {
      for (size_t offset = 0; offset < items.size(); offset += max_bundle_item_count) {
        const size_t count = std::min(max_bundle_item_count, items.size() - offset);
        send_bundle(receiver, key.second, std::span(items).subspan(offset, count), now);
      }
    }
  }
}

TimePoint MessageBundler::get_next_wakeup() const {
  TimePoint wakeup = never;
  for (const auto& [key, queue] : queues_) {
    wakeup = std::min(wakeup, queue.flush_time);
  }
  return wakeup;
}

}  // namespace zephyr
