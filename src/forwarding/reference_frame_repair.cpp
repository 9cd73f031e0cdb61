#include "forwarding/reference_frame_repair.h"

#include <algorithm>

#include "base/arithmetic.h"
#include "wire/common_codec.h"
#include "wire/media_codec.h"

namespace zephyr {
namespace {

constexpr Duration budget_burst_duration = 2s;
constexpr size_t max_fragment_bytes = max_message_bytes / 2;

Bytes serialize_frames(std::span<const FramePtr> frames, const Frame& end_frame) {
  proto::reference_frames::FrameList list;
  for (const FramePtr& frame : frames) {
    Bytes media;
    ByteWriter writer(media);
    write_media_header(writer, frame->media);
    writer.write_bytes(frame->media.payload.get_span());
    proto::reference_frames::Frame& entry = *list.add_frames();
    entry.set_ingest_offset_us((frame->ingest_time - end_frame.ingest_time).count());
    entry.set_media(media.data(), media.size());
  }
  return serialize_message(list);
}

/// Returns no frame if `bytes` is malformed.
std::vector<FramePtr> parse_frames(ByteSpan bytes, const Frame& end_frame) {
  const auto list = parse_message<proto::reference_frames::FrameList>(bytes);
  if (!list || std::cmp_greater(list->frames_size(), end_frame.sequence.value)) {
    return {};
  }
  const FrameSequence first{end_frame.sequence.value - list->frames_size()};
  std::vector<FramePtr> frames;
  for (const proto::reference_frames::Frame& entry : list->frames()) {
    Result<MediaFrame> media =
        parse_media_frame(SharedBytes(to_bytes(to_byte_span(entry.media()))));
    if (!media) {
      return {};
    }
    frames.push_back(std::make_shared<const Frame>(
        Frame{end_frame.stream, end_frame.epoch, first + frames.size(),
              end_frame.ingest_time + Duration(entry.ingest_offset_us()), std::move(*media)}));
  }
  return frames;
}

}  // namespace

void ReferenceFrameRepair::start_session(StreamId stream, TimePoint now) {
  sessions_.erase(stream);
  if (sessions_.size() < max_session_count) {
    sessions_[stream].expiry_time = now + lifetime;
    expiry_timers_.add_timer(now + lifetime, stream);
  } else {
    ++refused_session_count_;
  }
}

void ReferenceFrameRepair::extend_session(StreamId stream, TimePoint now) {
  if (sessions_.size() < max_session_count / 2 + (sessions_.contains(stream) ? 1 : 0)) {
    sessions_[stream].expiry_time = now + lifetime;
    expiry_timers_.add_timer(now + lifetime, stream);
  }
}

void ReferenceFrameRepair::handle_ingested_frame(const FramePtr& frame) {
  if (const auto session = sessions_.find(frame->stream); session != sessions_.end()) {
    session->second.group_of_pictures.append_frame(frame);
  }
}

void ReferenceFrameRepair::start_fetch(StreamId stream, NodeId ingest_node, TimePoint now) {
  Fetch& fetch = fetches_.try_emplace(stream, Fetch{.expiry_time = now + lifetime}).first->second;
  fetch.ingest_node = ingest_node;
  expiry_timers_.add_timer(fetch.expiry_time, stream);
}

void ReferenceFrameRepair::handle_delivered_frame(const FramePtr& frame, TimePoint now) {
  const auto position = fetches_.find(frame->stream);
  if (position == fetches_.end()) {
    return;
  }
  Fetch& fetch = position->second;
  if (frame->media.is_keyframe) {
    fetches_.erase(position);
    return;
  }
  if (!is_next_frame(fetch.live_frames, *frame)) {
    fetch.live_frames.clear();
    fetch.reply = {};
  }
  fetch.live_frames.push_back(frame);
  if (now >= fetch.next_request_time) {
    fetch.next_request_time = now + request_interval;
    ++request_count_;
    Message request;
    request.set_stream(std::to_underlying(frame->stream));
    to_proto(frame->epoch, request.mutable_epoch());
    request.set_end(fetch.live_frames.front()->sequence.value);
    sender_.send_message(fetch.ingest_node, Service::reference_frames, serialize_message(request),
                         {}, now);
  }
}

std::vector<FramePtr> ReferenceFrameRepair::handle_message(NodeId source, ByteSpan payload,
                                                           TimePoint now) {
  std::optional<Message> message = parse_message<Message>(payload);
  if (!message) {
    return {};
  }
  if (message->has_fragment()) {
    return handle_reply(*message);
  }
  handle_request(source, *message, now);
  return {};
}

void ReferenceFrameRepair::handle_request(NodeId requester, Message& message, TimePoint now) {
  const auto session = sessions_.find(static_cast<StreamId>(message.stream()));
  if (session == sessions_.end()) {
    return;
  }
  const std::span<const FramePtr> frames = session->second.group_of_pictures.find_frames_through(
      from_proto(message.epoch()), {message.end()});
  if (frames.size() < 2) {
    return;
  }
  if (reply_budget_.get_debt(now) > budget_burst_duration) {
    ++refused_request_count_;
    return;
  }
  const Bytes content = serialize_frames(frames.first(frames.size() - 1), *frames.back());
  reply_budget_.consume_tokens(Duration(1s) * std::ssize(content) / int64_t{reply_bytes_per_second},
                               now);
  proto::reference_frames::Fragment& fragment = *message.mutable_fragment();
  fragment.set_count(divide_rounding_up(content.size(), max_fragment_bytes));
  for (size_t offset = 0; offset < content.size(); offset += max_fragment_bytes) {
    fragment.set_index(offset / max_fragment_bytes);
    fragment.set_data(&content[offset], std::min(max_fragment_bytes, content.size() - offset));
    // At the lowest priority, the burst delays no live frame.
    sender_.send_message(requester, Service::reference_frames, serialize_message(message),
                         {.traffic_class = TrafficClass::storage}, now);
  }
}

std::vector<FramePtr> ReferenceFrameRepair::handle_reply(const Message& message) {
  const auto position = fetches_.find(static_cast<StreamId>(message.stream()));
  if (position == fetches_.end()) {
    return {};
  }
  Fetch& fetch = position->second;
  const proto::reference_frames::Fragment& fragment = message.fragment();
  if (fetch.live_frames.empty() || fetch.live_frames.front()->sequence.value != message.end() ||
      fetch.live_frames.front()->epoch != from_proto(message.epoch()) ||
      fragment.index() >= fragment.count()) {
    return {};
  }
  fetch.reply.add_fragment(
      {fragment.index(), fragment.count(), SharedBytes(to_bytes(to_byte_span(fragment.data())))});
  if (!fetch.reply.is_complete()) {
    return {};
  }
  ++completed_fetch_count_;
  std::vector<FramePtr> frames =
      parse_frames(fetch.reply.take_content().get_span(), *fetch.live_frames.front());
  if (!frames.empty()) {
    frames.insert(frames.end(), fetch.live_frames.begin(), fetch.live_frames.end());
  }
  fetches_.erase(position);
  return frames;
}

void ReferenceFrameRepair::advance_time(TimePoint now) {
  const auto erase_expired_entry = [now](auto& entries, StreamId stream) {
    if (const auto entry = entries.find(stream);
        entry != entries.end() && entry->second.expiry_time <= now) {
      entries.erase(entry);
    }
  };
  while (const auto timer = expiry_timers_.pop_due_timer(now)) {
    erase_expired_entry(sessions_, timer->key);
    erase_expired_entry(fetches_, timer->key);
  }
}

void ReferenceFrameRepair::collect_metrics(MetricsSink& sink) const {
  sink.add_counter("reference_frame_requests_total",
                   "Requests for a new session's expired keyframe and the frames after it.",
                   request_count_);
  sink.add_counter("reference_frame_replies_total", "Complete replies to those requests.",
                   completed_fetch_count_);
  for (const auto& [limit, count] :
       {std::pair{"budget", refused_request_count_}, {"sessions", refused_session_count_}}) {
    sink.add_counter("reference_frame_refusals_total",
                     "Requests and new sessions beyond a limit of the ingest node.", count,
                     {{"limit", limit}});
  }
}

}  // namespace zephyr
