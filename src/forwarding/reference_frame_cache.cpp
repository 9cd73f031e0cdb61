#include "forwarding/reference_frame_cache.h"

#include <algorithm>

#include "wire/common_codec.h"

namespace zephyr {
namespace {

constexpr Duration budget_burst_duration = 2s;

/// True if `request` names frames that `group` has yet to get.
bool is_ahead_of_group(const proto::reference_frames::Message& request,
                       const GroupOfPictures& group) {
  const std::vector<FramePtr>& frames = group.get_frames();
  return request.has_epoch() && !frames.empty() &&
         frames.back()->epoch == from_proto(request.epoch()) &&
         request.end() > frames.back()->sequence.value + 1;
}

}  // namespace

void ReferenceFrameCache::append_frame(GroupOfPictures& group, const FramePtr& frame) {
  payload_bytes_ -= group.get_payload_bytes();
  group.append_frame(frame);
  payload_bytes_ += group.get_payload_bytes();
  if (payload_bytes_ > max_payload_bytes_) {
    ++released_group_count_;
    release_frames(group);
  }
}

void ReferenceFrameCache::release_frames(GroupOfPictures& group) {
  payload_bytes_ -= std::exchange(group, {}).get_payload_bytes();
}

void ReferenceFrameCache::prefetch_ingested_groups(std::span<const StreamId> streams) const {
  for (const GroupOfPictures* group : find_group_values(ingested_groups_, streams)) {
    prefetch_object(*group);
    group->prefetch_end();
  }
}

void ReferenceFrameCache::prefetch_received_groups(std::span<const StreamId> streams) const {
  for (const ReceivedStream* stream : received_streams_.prefetch_values(streams)) {
    stream->group.prefetch_end();
  }
}

void ReferenceFrameCache::handle_ingested_frame(const FramePtr& frame) {
  append_frame(ingested_groups_[frame->stream], frame);
  if (frame->media.is_keyframe) {
    ingested_keyframes_[frame->stream] = frame;
  }
}

void ReferenceFrameCache::finish_session(StreamId stream, const Epoch& epoch) {
  if (const auto keyframe = ingested_keyframes_.find(stream);
      keyframe != ingested_keyframes_.end() && keyframe->second->epoch == epoch) {
    ingested_keyframes_.erase(keyframe);
  }
  const auto entry = ingested_groups_.find(stream);
  if (entry == ingested_groups_.end()) {
    return;
  }
  if (const std::vector<FramePtr>& frames = entry->second.get_frames();
      frames.empty() || frames.front()->epoch == epoch) {
    release_frames(entry->second);
    ingested_groups_.erase(entry);
  }
}

void ReferenceFrameCache::stop_receiving(const StreamName& name) {
  if (ReceivedStream* const stream = received_streams_.find_by_name(name)) {
    release_frames(stream->group);
    received_streams_.erase_value(name);
  }
}

void ReferenceFrameCache::handle_delivered_frame(const FramePtr& frame, TimePoint now) {
  ReceivedStream* const stream = received_streams_.find_by_session(frame->stream, frame->epoch);
  if (stream == nullptr) {
    return;
  }
  append_frame(stream->group, frame);
  if (frame->media.is_keyframe) {
    stream->keyframe_fetch.reset();
  }
  if (!stream->deferred_requests.empty()) {
    answer_deferred_requests(*stream, now);
  }
  if (!stream->fetch) {
    return;
  }
  Fetch& fetch = *stream->fetch;
  // The waiting nodes get the same keyframe as a live frame.
  if (frame->media.is_keyframe || now >= fetch.expiry_time) {
    stream->fetch.reset();
    return;
  }
  fetch.content.add_live_frame(frame);
  fetch.next_request_time = std::min(fetch.next_request_time, now + request_interval);
  advance_fetch(*stream, now);
}

void ReferenceFrameCache::handle_delivered_gap(const Gap& gap) {
  if (ReceivedStream* const stream = received_streams_.find_by_session(gap.stream, gap.epoch);
      stream != nullptr && !stream->group.get_frames().empty() &&
      stream->group.get_frames().front()->epoch < gap.epoch) {
    release_frames(stream->group);
  }
}

std::span<const FramePtr> ReferenceFrameCache::request_frames(const StreamName& name,
                                                              bool is_urgent, TimePoint now) {
  ReceivedStream* const stream = received_streams_.find_by_name(name);
  if (stream == nullptr) {
    return {};
  }
  if (stream->group.get_frames().empty()) {
    Fetch& fetch = start_fetch(*stream, is_urgent, now);
    // At a low frame rate, the reply then precedes the first live frame.
    if (const std::optional<NodeId> ingest_node = ingested_groups_.contains(name.get_id())
                                                      ? local_node_
                                                      : host_.find_ingest_node(name.get_id());
        is_urgent && ingest_node && !fetch.content.has_live_frame() &&
        now >= fetch.next_request_time) {
      fetch.next_request_time = now + request_interval;
      Message request;
      request.set_stream(std::to_underlying(name.get_id()));
      send_request(*ingest_node, request, now);
    }
  }
  return stream->group.get_frames();
}

FramePtr ReferenceFrameCache::request_latest_keyframe(const StreamName& name, TimePoint now) {
  ReceivedStream* const stream = received_streams_.find_by_name(name);
  if (stream == nullptr) {
    return nullptr;
  }
  if (const auto entry = ingested_keyframes_.find(name.get_id());
      entry != ingested_keyframes_.end()) {
    return entry->second;
  }
  if (stream->keyframe_fetch && now < stream->keyframe_fetch->expiry_time) {
    return stream->keyframe_fetch->content.find_fetched_keyframe();
  }
  if (const std::optional<NodeId> ingest_node = host_.find_ingest_node(name.get_id())) {
    stream->keyframe_fetch = std::make_unique<KeyframeFetch>(
        KeyframeFetch{*ingest_node, now + keyframe_fetch_lifetime, {}});
    Message request;
    request.set_stream(std::to_underlying(name.get_id()));
    request.set_is_keyframe_only(true);
    send_request(*ingest_node, request, now);
  }
  return nullptr;
}

ReferenceFrameCache::Fetch& ReferenceFrameCache::start_fetch(ReceivedStream& stream, bool is_urgent,
                                                             TimePoint now) {
  if (!stream.fetch || now >= stream.fetch->expiry_time) {
    ++fetch_count_;
    stream.fetch = std::make_unique<Fetch>();
    if (is_urgent || ingested_groups_.contains(stream.name.get_id())) {
      stream.fetch->next_request_time = now;
    } else {
      host_.request_reference_frames(stream.name, now);
    }
  }
  stream.fetch->expiry_time = now + fetch_lifetime;
  return *stream.fetch;
}

void ReferenceFrameCache::advance_fetch(ReceivedStream& stream, TimePoint now) {
  Fetch& fetch = *stream.fetch;
  if (std::vector<FramePtr> frames = fetch.content.take_group(); !frames.empty()) {
    ++completed_fetch_count_;
    for (const FramePtr& frame : frames) {
      append_frame(stream.group, frame);
    }
    for (const NodeId node : fetch.waiting_nodes) {
      try_send_reply(stream.group.get_frames(), {}, node, now);
    }
    stream.fetch.reset();
    host_.handle_reference_frames(std::move(frames));
  } else if (const std::optional<NodeId> holder = fetch.content.take_holder_of_missing_frames()) {
    fetch.next_request_time = now + request_interval;
    send_request(*holder, fetch.content.create_request(), now);
  } else if (const std::optional<NodeId> ingest_node =
                 ingested_groups_.contains(stream.name.get_id())
                     ? local_node_
                     : host_.find_ingest_node(stream.name.get_id());
             ingest_node && now >= fetch.next_request_time && fetch.content.has_live_frame()) {
    fetch.next_request_time = now + request_interval;
    send_request(*ingest_node, fetch.content.create_request(), now);
  }
}

void ReferenceFrameCache::send_request(NodeId holder, const Message& request, TimePoint now) {
  ++request_count_;
  sender_.send_message(holder, Service::reference_frames, serialize_message(request), {}, now);
}

void ReferenceFrameCache::delegate_request(StreamId stream, NodeId holder, NodeId requester,
                                           TimePoint now) {
  Message request;
  request.set_stream(std::to_underlying(stream));
  request.mutable_requester()->set_node(pack_node_id(requester));
  sender_.send_message(holder, Service::reference_frames, serialize_message(request), {}, now);
}

bool ReferenceFrameCache::try_send_ingested_frames(StreamId stream, NodeId requester,
                                                   TimePoint now) {
  const auto group = ingested_groups_.find(stream);
  return group != ingested_groups_.end() &&
         try_send_reply(group->second.get_frames(), {}, requester, now);
}

void ReferenceFrameCache::handle_message(NodeId source, ByteSpan payload, TimePoint now) {
  const std::optional<Message> message = parse_message<Message>(payload);
  if (!message) {
    return;
  }
  if (!message->has_fragment()) {
    handle_request(message->has_requester() ? unpack_node_id(message->requester().node()) : source,
                   *message, now);
    return;
  }
  ReceivedStream* const stream =
      received_streams_.find_by_session(StreamId{message->stream()}, from_proto(message->epoch()));
  if (stream != nullptr && stream->keyframe_fetch &&
      stream->keyframe_fetch->ingest_node == source) {
    stream->keyframe_fetch->content.add_reply_fragment(source, *message);
  }
  if (stream != nullptr && stream->fetch) {
    stream->fetch->content.add_reply_fragment(source, *message);
    advance_fetch(*stream, now);
  }
}

void ReferenceFrameCache::handle_request(NodeId requester, const Message& request, TimePoint now) {
  const StreamId id{request.stream()};
  if (request.is_keyframe_only()) {
    if (const auto keyframe = ingested_keyframes_.find(id); keyframe != ingested_keyframes_.end()) {
      try_send_reply({&keyframe->second, 1}, request, requester, now);
    }
    return;
  }
  if (const auto group = ingested_groups_.find(id); group != ingested_groups_.end()) {
    try_send_reply(group->second.get_frames(), request, requester, now);
    return;
  }
  ReceivedStream* const stream = received_streams_.find_first(id);
  if (stream == nullptr) {
    return;
  }
  if (is_ahead_of_group(request, stream->group)) {
    if (stream->deferred_requests.size() == max_waiting_node_count) {
      ++refused_node_count_;
    } else {
      stream->deferred_requests.emplace_back(requester, request);
    }
  } else if (!stream->group.get_frames().empty()) {
    try_send_reply(stream->group.get_frames(), request, requester, now);
  } else if (request.has_requester()) {
    std::vector<NodeId>& nodes = start_fetch(*stream, /*is_urgent=*/false, now).waiting_nodes;
    if (nodes.size() == max_waiting_node_count) {
      ++refused_node_count_;
    } else if (std::ranges::count(nodes, requester) == 0) {
      nodes.push_back(requester);
    }
  }
}

void ReferenceFrameCache::answer_deferred_requests(ReceivedStream& stream, TimePoint now) {
  for (auto& [requester, request] : std::exchange(stream.deferred_requests, {})) {
    if (is_ahead_of_group(request, stream.group)) {
      stream.deferred_requests.emplace_back(requester, std::move(request));
    } else {
      try_send_reply(stream.group.get_frames(), request, requester, now);
    }
  }
}

bool ReferenceFrameCache::try_send_reply(std::span<const FramePtr> group, const Message& request,
                                         NodeId requester, TimePoint now) {
  if (reply_budget_.get_debt(now) > budget_burst_duration) {
    ++refused_request_count_;
    return false;
  }
  std::vector<Bytes> messages = create_reference_frame_reply(group, request);
  for (Bytes& message : messages) {
    sent_bytes_ += message.size();
    reply_budget_.consume_tokens(
        Duration(1s) * std::ssize(message) / int64_t{reply_bytes_per_second}, now);
    // Below the priority of media, the burst delays no live frame.
    sender_.send_message(requester, Service::reference_frames, std::move(message),
                         {.traffic_class = TrafficClass::storage}, now);
  }
  return !messages.empty();
}

void ReferenceFrameCache::collect_metrics(MetricsSink& sink) const {
  sink.add_gauge("reference_frame_cache_bytes", "Payload of the kept groups of pictures.",
                 payload_bytes_);
  sink.add_counter("reference_frame_fetches_total", "Fetches of a group of pictures.",
                   fetch_count_);
  sink.add_counter("reference_frame_requests_total",
                   "Requests of those fetches that were not part of a watch.", request_count_);
  sink.add_counter("reference_frame_replies_total", "Fetches that replies have completed.",
                   completed_fetch_count_);
  sink.add_counter("reference_frame_sent_bytes_total", "Replies to the fetches of nodes.",
                   sent_bytes_);
  for (const auto& [limit, count] : {std::pair{"budget", refused_request_count_},
                                     {"nodes", refused_node_count_},
                                     {"memory", released_group_count_}}) {
    sink.add_counter("reference_frame_refusals_total",
                     "Requests and groups of pictures beyond a limit of the node.", count,
                     {{"limit", limit}});
  }
}

}  // namespace zephyr
