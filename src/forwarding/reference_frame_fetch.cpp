#include "forwarding/reference_frame_fetch.h"

#include <algorithm>

#include "base/arithmetic.h"
#include "base/group_of_pictures.h"
#include "base/message_sender.h"
#include "wire/common_codec.h"
#include "wire/media_codec.h"

namespace zephyr {
namespace {

using ReferenceMessage = proto::reference_frames::Message;

constexpr size_t max_reply_fragment_bytes = max_message_bytes / 2;
/// Twice the payload of the largest group leaves room for its headers.
constexpr size_t max_reply_fragment_count =
    2 * GroupOfPictures::max_payload_bytes / max_reply_fragment_bytes;
/// Keeps the sums of a peer's offsets from overflowing.
constexpr Duration max_ingest_offset = 24h;

Bytes serialize_frames(std::span<const FramePtr> frames, TimePoint base_time) {
  proto::reference_frames::FrameList list;
  Bytes header;
  for (const FramePtr& frame : frames) {
    header.clear();
    ByteWriter writer(header);
    write_media_header(writer, frame->media);
    proto::reference_frames::Frame& entry = *list.add_frames();
    entry.set_ingest_offset_us((frame->ingest_time - base_time).count());
    entry.set_may_be_older(frame->may_be_older);
    entry.mutable_media()->reserve(header.size() + frame->media.payload.size());
    entry.mutable_media()
        ->append(to_string_view(header))
        .append(to_string_view(frame->media.payload.get_span()));
  }
  return serialize_message(list);
}

/// Returns no frame if `bytes` is malformed.
std::vector<Frame> parse_frames(ByteSpan bytes, const ReferenceMessage& message) {
  const auto list = parse_message<proto::reference_frames::FrameList>(bytes);
  if (!list || std::cmp_greater(list->frames_size(), message.end()) ||
      std::cmp_greater(list->frames_size(), GroupOfPictures::max_frame_count)) {
    return {};
  }
  const FrameSequence first{message.end() - list->frames_size()};
  std::vector<Frame> frames;
  for (const proto::reference_frames::Frame& entry : list->frames()) {
    Result<MediaFrame> media =
        parse_media_frame(SharedBytes(to_bytes(to_byte_span(entry.media()))));
    if (!media) {
      return {};
    }
    const Duration offset =
        std::clamp(Duration(entry.ingest_offset_us()), -max_ingest_offset, max_ingest_offset);
    frames.push_back({StreamId{message.stream()}, from_proto(message.epoch()),
                      first + frames.size(), TimePoint(offset), std::move(*media),
                      entry.may_be_older()});
  }
  return frames;
}

/// Dates `frames` by `next_frame`, which follows them. If their base is their own last frame, the
/// interval up to `next_frame` is unknown.
void date_frames(std::span<Frame> frames, const Frame& next_frame) {
  const bool may_be_older = frames.back().ingest_time == TimePoint() || next_frame.may_be_older;
  for (Frame& frame : frames) {
    frame.ingest_time += next_frame.ingest_time.time_since_epoch();
    frame.may_be_older |= may_be_older;
  }
}

}  // namespace

std::vector<Bytes> create_reference_frame_reply(std::span<const FramePtr> group,
                                                const ReferenceMessage& request) {
  if (group.empty() || (request.has_epoch() && from_proto(request.epoch()) != group[0]->epoch)) {
    return {};
  }
  const uint64_t group_first = group.front()->sequence.value;
  const uint64_t first = std::max(request.first(), group_first);
  const uint64_t end =
      std::min(request.has_epoch() ? request.end() : UINT64_MAX, group_first + group.size());
  if (first >= end) {
    return {};
  }
  const Bytes content =
      serialize_frames(group.subspan(first - group_first, end - first),
                       group[std::min(end - group_first, group.size() - 1)]->ingest_time);
  ReferenceMessage reply;
  reply.set_stream(std::to_underlying(group[0]->stream));
  to_proto(group[0]->epoch, reply.mutable_epoch());
  reply.set_first(first);
  reply.set_end(end);
  proto::reference_frames::Fragment& fragment = *reply.mutable_fragment();
  fragment.set_count(divide_rounding_up(content.size(), max_reply_fragment_bytes));
  std::vector<Bytes> messages;
  for (size_t offset = 0; offset < content.size(); offset += max_reply_fragment_bytes) {
    fragment.set_index(messages.size());
    fragment.set_data(&content[offset],
                      std::min(max_reply_fragment_bytes, content.size() - offset));
    messages.push_back(serialize_message(reply));
  }
  return messages;
}

void ReferenceFrameFetch::add_live_frame(const FramePtr& frame) {
  if (!is_next_frame(live_frames_, *frame) ||
      live_frames_.size() == GroupOfPictures::max_frame_count) {
    live_frames_.clear();
  }
  live_frames_.push_back(frame);
}

void ReferenceFrameFetch::add_reply_fragment(NodeId source, const ReferenceMessage& message) {
  const proto::reference_frames::Fragment& fragment = message.fragment();
  if (fragment.index() >= fragment.count() || fragment.count() > max_reply_fragment_count) {
    return;
  }
  const ReplyKey key{source, from_proto(message.epoch()), message.first(), message.end()};
  if (std::exchange(reply_key_, key) != key) {
    reply_ = {};
  }
  reply_.add_fragment(
      {fragment.index(), fragment.count(), SharedBytes(to_bytes(to_byte_span(fragment.data())))});
  if (reply_.is_complete()) {
    const size_t previous_count = fetched_frames_.size();
    add_reply(parse_frames(reply_.take_content().get_span(), message));
    // A holder whose reply has added nothing is not asked again.
    holder_ = fetched_frames_.size() == previous_count ? std::nullopt : std::optional(source);
  }
}

void ReferenceFrameFetch::add_reply(std::vector<Frame> frames) {
  if (frames.empty()) {
    return;
  }
  if (frames.front().media.is_keyframe) {
    fetched_frames_ = std::move(frames);
    return;
  }
  if (fetched_frames_.empty() || frames.front().epoch != fetched_frames_.back().epoch ||
      frames.front().sequence != fetched_frames_.back().sequence + 1 ||
      fetched_frames_.size() + frames.size() > GroupOfPictures::max_frame_count) {
    return;
  }
  date_frames(fetched_frames_, frames.front());
  std::ranges::move(frames, std::back_inserter(fetched_frames_));
}

bool ReferenceFrameFetch::precedes_live_frames() const {
  return !fetched_frames_.empty() && !live_frames_.empty() &&
         fetched_frames_.front().epoch == live_frames_.front()->epoch &&
         fetched_frames_.front().sequence < live_frames_.front()->sequence;
}

FramePtr ReferenceFrameFetch::find_fetched_keyframe() const {
  if (fetched_frames_.empty()) {
    return nullptr;
  }
  auto keyframe = std::make_shared<Frame>(fetched_frames_.front());
  keyframe->may_be_older = true;
  return keyframe;
}

std::vector<FramePtr> ReferenceFrameFetch::take_group() {
  if (!precedes_live_frames()) {
    return {};
  }
  const Frame& first_live_frame = *live_frames_.front();
  const size_t count = first_live_frame.sequence - fetched_frames_.front().sequence;
  if (count > fetched_frames_.size()) {
    return {};
  }
  const std::span earlier_frames = std::span(fetched_frames_).first(count);
  if (count < fetched_frames_.size()) {
    for (Frame& frame : earlier_frames) {
      frame.ingest_time += first_live_frame.ingest_time - fetched_frames_[count].ingest_time;
    }
  } else {
    date_frames(earlier_frames, first_live_frame);
  }
  std::vector<FramePtr> frames;
  for (Frame& frame : earlier_frames) {
    frames.push_back(std::make_shared<const Frame>(std::move(frame)));
  }
  frames.insert(frames.end(), live_frames_.begin(), live_frames_.end());
  *this = {};
  return frames;
}

std::optional<NodeId> ReferenceFrameFetch::take_holder_of_missing_frames() {
  const bool has_hole = precedes_live_frames() &&
                        fetched_frames_.back().sequence + 1 < live_frames_.front()->sequence;
  return has_hole ? std::exchange(holder_, std::nullopt) : std::nullopt;
}

ReferenceMessage ReferenceFrameFetch::create_request() const {
  const Frame& first_live_frame = *live_frames_.front();
  ReferenceMessage request;
  request.set_stream(std::to_underlying(first_live_frame.stream));
  to_proto(first_live_frame.epoch, request.mutable_epoch());
  request.set_first(precedes_live_frames() ? fetched_frames_.back().sequence.value + 1 : 0);
  request.set_end(first_live_frame.sequence.value);
  return request;
}

}  // namespace zephyr
