#include "forwarding/receiver_replicas.h"

#include "wire/common_codec.h"
#include "wire/media_repair.pb.h"

namespace zephyr {
namespace {

constexpr Duration replica_refresh_interval = 2s;
/// A replica lasts one to two of these intervals, so it outlives one lost refresh.
constexpr Duration replica_rotation_interval = 2 * replica_refresh_interval + 1s;
/// Keeps a message below `max_message_bytes`.
constexpr int max_replicas_per_message = 1024;

}  // namespace

void ReceiverReplicas::set_receivers(StreamId stream, NodeList receivers) {
  const auto [entry, is_new] = originals_.try_emplace(stream);
  Original& original = entry->second;
  if (original.receivers != receivers) {
    if (is_new) {
      original.successors = context_.routes->list_successors(context_.local_node.index, stream);
    }
    original.receivers = std::move(receivers);
    queue_update(stream, original);
  }
  if (original.receivers.empty()) {
    originals_.erase(entry);
  }
}

void ReceiverReplicas::update_successors() {
  const std::span<const NodeIndex> owners = context_.routes->get_site_owners();
  if (std::ranges::equal(owners, owners_)) {
    return;
  }
  owners_.assign(owners.begin(), owners.end());
  for (auto& [stream, original] : originals_) {
    const Successors previous = std::exchange(
        original.successors, context_.routes->list_successors(context_.local_node.index, stream));
    for (const NodeIndex successor : original.successors) {
      if (std::ranges::count(previous, successor) == 0) {
        updates_[successor][stream] = original.receivers;
      }
    }
  }
}

void ReceiverReplicas::queue_update(StreamId stream, const Original& original) {
  for (const NodeIndex successor : original.successors) {
    updates_[successor][stream] = original.receivers;
  }
}

void ReceiverReplicas::send_updates() {
  for (const auto& [successor, lists] : std::exchange(updates_, {})) {
    for (auto list = lists.begin(); list != lists.end();) {
      proto::media_repair::RepairRequest request;
      for (; list != lists.end() && request.replicas_size() < max_replicas_per_message; ++list) {
        proto::media_repair::SiteReceivers& replica = *request.add_replicas();
        replica.set_stream(std::to_underlying(list->first));
        replica.mutable_nodes()->assign(list->second.begin(), list->second.end());
      }
      context_.outbox.post_to_control(OutgoingMessage{NodeId{context_.local_node.site, successor},
                                                      Service::media_repair,
                                                      serialize_message(request)});
    }
  }
}

void ReceiverReplicas::store_replica(StreamId stream, NodeList receivers, TimePoint now) {
  previous_replicas_.erase(stream);
  if (receivers.empty()) {
    replicas_.erase(stream);
    return;
  }
  replicas_[stream] = std::move(receivers);
  rotation_time_ = std::min(rotation_time_, now + replica_rotation_interval);
}

std::span<const NodeIndex> ReceiverReplicas::get_replica(StreamId stream) const {
  for (const auto* replicas : {&replicas_, &previous_replicas_}) {
    if (const auto entry = replicas->find(stream); entry != replicas->end()) {
      return entry->second;
    }
  }
  return {};
}

void ReceiverReplicas::advance_time(TimePoint now) {
  if (now >= rotation_time_) {
    previous_replicas_ = std::exchange(replicas_, {});
    rotation_time_ = previous_replicas_.empty() ? never : now + replica_rotation_interval;
  }
  if (now >= refresh_time_) {
    refresh_time_ = never;
    for (const auto& [stream, original] : originals_) {
      queue_update(stream, original);
    }
  }
  if (!originals_.empty()) {
    refresh_time_ = std::min(refresh_time_, now + replica_refresh_interval);
  }
  if (!updates_.empty()) {
    send_updates();
  }
}

TimePoint ReceiverReplicas::get_next_wakeup() const {
  return updates_.empty() ? std::min(refresh_time_, rotation_time_) : TimePoint::min();
}

}  // namespace zephyr
