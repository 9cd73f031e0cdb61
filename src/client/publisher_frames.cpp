// A frame's way through a `Publisher`, from its checks to the uplinks.

#include <bit>
#include <cmath>

#include "client/publisher_session.h"

namespace zephyr {
namespace {

constexpr Duration min_keyframe_request_interval = 1s;
/// The live frames wait behind a repeated group of pictures for this long at most.
constexpr Duration max_repetition_duration = 350ms;
/// It also ends once the viewers have stalled for this long, which leaves the rest of the promised
/// second to a longer path and to the bytes that the uplink cannot recall.
constexpr Duration max_repetition_stall = 800ms;
/// The initial window of TCP, which doubles in each round trip.
constexpr double slow_start_bytes = 14'600;

/// Identifies a dropped frame; the `MessageTraits::tag`.
struct FrameTag {
  uint64_t segment_index : 32;
  uint64_t has_segment : 1;
  uint64_t starts_segment : 1;
  uint64_t has_configuration : 1;
  uint64_t is_repeated : 1;
  uint64_t keyframe_count : 28;
};

constexpr uint32_t keyframe_count_modulus = 1 << 28;

MediaFrame remove_lower_renditions(MediaFrame frame) {
  frame.lower_renditions.reset();
  return frame;
}

}  // namespace

Result<void> Publisher::send_frame(MediaFrame frame, TimePoint now, bool is_last_frame) {
  if (Result<void> result = check_frame(frame); !result || is_ending_ || is_finished_) {
    return result;
  }
  if (config_.has_timeline) {
    submit_frame({std::move(frame), now, is_last_frame}, now);
    return {};
  }
  timeline_.add_frame({std::move(frame), now});
  release_timeline_frames(now, is_last_frame ? TimelineRelease::last_frame : TimelineRelease::due);
  return {};
}

Result<void> Publisher::send_metadata(const MetadataItem& item, TimePoint now) {
  if (is_ending_ || is_finished_) {
    return make_error("the broadcast of {} has ended", name_.get_text());
  }
  if (configuration_ && !VideoUnitFormat::from_configuration(*configuration_).carries_metadata()) {
    return make_error("the stream has no H.264, HEVC or AV1 video to carry metadata");
  }
  return metadata_.add_item(item, now);
}

Result<void> Publisher::check_frame(MediaFrame frame) const {
  const size_t size_bytes = frame.count_payload_bytes();
  if (size_bytes > max_frame_payload_bytes) {
    return make_error("frame payload has {} bytes; the limit is {}", size_bytes,
                      max_frame_payload_bytes);
  }
  if (frame.lower_renditions && frame.lower_renditions->size() >= max_rendition_count) {
    return make_error("frame has {} lower renditions; the limit is {}",
                      frame.lower_renditions->size(), max_rendition_count - 1);
  }
  // Once the timeline has started, it removes a jump beyond the limit.
  frame.decode_time = timeline_.get_newest_time().value_or(frame.decode_time);
  return check_published_headers(frame);
}

void Publisher::release_timeline_frames(TimePoint now, TimelineRelease release) {
  const TimePoint release_time = release == TimelineRelease::due ? now : never;
  std::optional<TimelineFrame> frame = timeline_.take_frame(release_time);
  while (frame) {
    std::optional<TimelineFrame> next_frame = timeline_.take_frame(release_time);
    submit_frame({std::move(frame->media), frame->arrival_time,
                  release == TimelineRelease::last_frame && !next_frame},
                 now);
    frame = std::move(next_frame);
  }
  if (const std::optional<TimePoint> time = timeline_.get_release_time()) {
    timeline_timer_.set_expiry(*time);
  }
}

void Publisher::process_frame(InputFrame input, TimePoint now) {
  MediaFrame& frame = input.media;
  // Before the backlog, because a segment's live frames must equal its upload.
  if (was_accepted_) {
    metadata_.write_items(frame);
  }
  attach_configuration(frame);
  attach_rendition_count(frame);
  Session* const sending_session = find_sending_session();
  std::optional<SegmentPosition> position;
  if (is_recording_) {
    // A session that missed part of the open segment starts a new one as early as possible.
    const bool needs_cut = sending_session != nullptr && !sending_session->live_segment;
    MediaFrame recorded_frame = remove_lower_renditions(frame);
    position = backlog_.add_frame(recorded_frame, needs_cut);
    frame.configuration = recorded_frame.configuration;
  } else if (was_accepted_) {
    backlog_.observe_frame(frame);
  }
  if (position && input.is_last) {
    position->is_last_frame = true;
    backlog_.close_segment();
  }
  policy_.record_frame(frame, now);
  if (get_message_kind(frame) == MessageKind::keyframe) {
    keyframe_count_ = (keyframe_count_ + 1) % keyframe_count_modulus;
  }
  if (was_accepted_ && config_.changes_edge_at_keyframe && !config_.accepts_keyframe_requests) {
    group_.add_frame(frame, input.time);
  }
  if (was_accepted_) {
    TrackCounters& counters = frame.track == Track::audio ? status_.audio : status_.video;
    ++counters.frame_count;
    counters.dropped_frame_count += sending_session == nullptr ? 1 : 0;
  }
  for (const auto& session : sessions_) {
    if (session->epoch && !session->is_abandoned) {
      send_live_frame(*session, input, position, now);
    }
  }
  if (position && (position->is_first_frame || position->is_last_frame)) {
    while (const std::optional<uint32_t> index = backlog_.evict_segment()) {
      listener_.handle_segment_discarded(*index);
    }
    backfill_timer_.set_expiry(now);
  }
  if (sending_session != nullptr) {
    adapt_to_uplink(*sending_session, now);
  }
  update_state(now);
}

void Publisher::attach_configuration(MediaFrame& frame) {
  if (frame.configuration) {
    is_configuration_due_ |= !configuration_ || *configuration_ != *frame.configuration;
    configuration_ = frame.configuration;
  }
  if (frame.track == Track::audio && std::exchange(is_configuration_due_, false)) {
    frame.configuration = configuration_;
  }
}

void Publisher::attach_rendition_count(MediaFrame& frame) {
  if (frame.track == Track::video) {
    lower_rendition_count_ = frame.lower_renditions ? frame.lower_renditions->size() : 0;
  } else if (lower_rendition_count_ > 0) {
    frame.lower_renditions =
        std::make_shared<const std::vector<MediaFrame>>(lower_rendition_count_);
  }
}

void Publisher::send_live_frame(Session& session, const InputFrame& input,
                                std::optional<SegmentPosition> position, TimePoint now) {
  const MediaFrame& frame = input.media;
  if (position && position->is_first_frame) {
    complete_live_segment(session, now);
    session.live_segment = position->index;
    session.marks_every_frame = session.confirms_stored_segments;
  }
  if (position) {
    position->first_unstored_index = backlog_.get_first_index();
  }
  const MessageKind kind = get_message_kind(frame);
  session.is_video_suspended = session.is_video_suspended && kind != MessageKind::keyframe;
  Uplink& uplink = session.get_uplink(now);
  MessageTraits traits = policy_.create_traits(kind, uplink.estimate_path(now), now);
  traits.channel = std::to_underlying(session.channel.get_id());
  traits.tag =
      std::bit_cast<uint64_t>(FrameTag{.segment_index = position ? position->index : 0,
                                       .has_segment = position.has_value(),
                                       .starts_segment = position && position->is_first_frame,
                                       .has_configuration = frame.configuration != nullptr,
                                       .keyframe_count = keyframe_count_});
  PublishedFrame content{
      session.channel.get_clock().estimate_arrival_time(input.time) + config_.uplink_allowance,
      session.live_segment || session.marks_every_frame ? position : std::nullopt, frame};
  uplink.send_frame({std::move(content), traits}, now);
  session.last_frame_time = now;
  listener_.handle_frame_sent(session.attempt);
  if (position && position->is_last_frame) {
    complete_live_segment(session, now);
  }
}

void Publisher::repeat_group(Session& session, TimePoint now) {
  const EdgeClock& clock = session.channel.get_clock();
  const Duration stall = now - last_contact_time_ + clock.get_round_trip_time();
  const Duration duration = std::min(max_repetition_duration, max_repetition_stall - stall);
  const auto byte_count = static_cast<double>(group_.get_payload_bytes());
  // `status_` still has the estimate of the previous session.
  if (group_.get_entries().empty() ||
      clock.get_round_trip_time() * std::log2(1 + byte_count / slow_start_bytes) >= duration ||
      (status_.uplink.is_rate_limited &&
       8 * byte_count > status_.uplink.bits_per_second * to_seconds(duration))) {
    return;
  }
  // The previous session may have delivered them, so they are expired by any offset of the clock.
  const TimePoint latest_time = now - clock.get_round_trip_time() - frame_deadline;
  Uplink& uplink = session.get_uplink(now);
  for (const auto& [media, time] : group_.get_entries()) {
    const MessageTraits traits{.kind = get_message_kind(media),
                               .channel = std::to_underlying(session.channel.get_id()),
                               .deadline = now + clock.get_round_trip_time() / 2 + duration,
                               .tag = std::bit_cast<uint64_t>(FrameTag{
                                   .is_repeated = true, .keyframe_count = keyframe_count_})};
    uplink.send_frame(
        {{clock.estimate_arrival_time(std::min(time, latest_time)), std::nullopt, media}, traits},
        now);
  }
}

void Publisher::handle_frame_drop(Session& session, const MessageTraits& traits, TimePoint now) {
  const auto tag = std::bit_cast<FrameTag>(traits.tag);
  const auto index = static_cast<uint32_t>(tag.segment_index);
  if (tag.has_segment && session.live_segment == index) {
    session.live_segment.reset();
  }
  is_configuration_due_ |= tag.has_configuration && traits.kind == MessageKind::audio;
  if (tag.has_segment && &session == find_sending_session()) {
    backlog_.reset_upload_time(index);
    // The edge completes a segment at the first frame of the next one.
    if (tag.starts_segment) {
      backlog_.reset_upload_time(index - 1);
    }
    backfill_timer_.set_expiry(now);
  }
  if ((traits.kind == MessageKind::keyframe || traits.kind == MessageKind::reference_video) &&
      tag.keyframe_count == keyframe_count_) {
    session.is_video_suspended = true;
  }
  if (&session == find_sending_session() && !tag.is_repeated) {
    ++(traits.kind == MessageKind::audio ? status_.audio : status_.video).dropped_frame_count;
    last_drop_time_ = now;
    update_state(now);
  }
}

void Publisher::adapt_to_uplink(Session& session, TimePoint now) {
  Uplink& uplink = session.get_uplink(now);
  const PathEstimate& path = status_.uplink = uplink.estimate_path(now);
  UplinkAllocator& allocator = session.channel.get_connection().get_uplink_allocator();
  allocator.record_demand(session.channel.get_id(),
                          {config_.max_bitrate_bps, policy_.get_source_bitrate_bps(), now});
  const double share = allocator.compute_share(
      session.channel.get_id(), BitrateController::target_utilization * path.bits_per_second, now);
  PathEstimate allocated_path = path;
  allocated_path.bits_per_second *= share;
  if (const std::optional<uint64_t> target_bps = policy_.update_target(allocated_path, now)) {
    listener_.handle_target_bitrate(*target_bps);
  }
  if (const auto probe_bps =
          policy_.schedule_probe(allocated_path, session.is_video_suspended, now)) {
    uplink.probe_rate(*probe_bps / share, now);
  }
  if (session.is_video_suspended && now >= session.next_keyframe_request_time &&
      !session.channel.get_connection().is_suspected() && policy_.has_room_for_keyframe(path) &&
      policy_.permits_keyframe_request(path, now)) {
    session.next_keyframe_request_time = now + min_keyframe_request_interval;
    listener_.handle_keyframe_request();
  }
}

}  // namespace zephyr
