#include "client/send_policy.h"

namespace zephyr {
namespace {

/// Under overload the queue stays at the limit of the video, and the audio waits in it. That limit
/// is this much below `max_send_backlog`, which leaves time for a repair in the backbone, but this
/// much above the transmission time of a keyframe, without which there is no video.
constexpr Duration overload_margin = 65ms;
/// Under overload, more frequent keyframes displace more video than they restore.
constexpr Duration overload_keyframe_interval = 3s;
/// Backfill and probes pause this long before an expected keyframe, which then finds no queue.
/// Each pause is limited to a fraction of the keyframe interval, so that neither starves.
constexpr Duration backfill_pause = 100ms;
constexpr Duration probe_pause = 350ms;

}  // namespace

MessageKind get_message_kind(const MediaFrame& frame) {
  if (frame.track == Track::audio) {
    return MessageKind::audio;
  }
  if (frame.is_keyframe) {
    return MessageKind::keyframe;
  }
  const bool is_disposable =
      frame.is_disposable &&
      (!frame.lower_renditions ||
       std::ranges::all_of(*frame.lower_renditions, &MediaFrame::is_disposable));
  return is_disposable ? MessageKind::discardable_video : MessageKind::reference_video;
}

void SendPolicy::record_frame(const MediaFrame& frame, TimePoint now) {
  bitrate_.record_frame(frame.count_payload_bytes(), now);
  if (get_message_kind(frame) == MessageKind::keyframe) {
    keyframe_bytes_ = frame.count_payload_bytes();
    keyframe_schedule_.record_keyframe(now);
  }
}

MessageTraits SendPolicy::create_traits(MessageKind kind, const PathEstimate& path,
                                        TimePoint now) const {
  // Audio is sent as long as a relay would forward it.
  const Duration expiry_wait = config_.uplink_allowance + relay_frame_deadline;
  Duration max_wait = kind == MessageKind::audio
                          ? expiry_wait
                          : config_.uplink_allowance + config_.max_send_backlog;
  if (kind != MessageKind::audio && bitrate_.is_overloaded(path)) {
    const Duration keyframe_time = from_seconds(8.0 * keyframe_bytes_ / path.bits_per_second);
    max_wait = std::min(max_wait, std::max(config_.max_send_backlog - overload_margin,
                                           keyframe_time + overload_margin));
    // Some video must be dropped, and the end of a group of pictures has the fewest dependents.
    max_wait = std::min(now + max_wait, keyframe_schedule_.predict_next_keyframe(now)) - now;
  }
  return {.kind = kind,
          .deadline = now + path.round_trip_time / 2 + max_wait,
          .repair_allowance = std::max(expiry_wait - max_wait, Duration::zero()),
          .is_overloaded = bitrate_.lacks_headroom(path)};
}

bool SendPolicy::is_backfill_paused(TimePoint now) const {
  const Duration pause = std::min(backfill_pause, get_keyframe_interval() / 4);
  return now + pause >= keyframe_schedule_.predict_next_keyframe(now);
}

bool SendPolicy::has_room_for_keyframe(const PathEstimate& path) const {
  return path.estimate_delivery_delay(keyframe_bytes_) <=
         path.round_trip_time / 2 + config_.max_send_backlog;
}

bool SendPolicy::permits_keyframe_request(const PathEstimate& path, TimePoint now) const {
  return !bitrate_.is_overloaded(path) ||
         !keyframe_schedule_.has_keyframe_since(now - overload_keyframe_interval);
}

std::optional<double> SendPolicy::schedule_probe(const PathEstimate& path, bool is_video_suspended,
                                                 TimePoint now) {
  const Duration pause = std::min(probe_pause, get_keyframe_interval() * 3 / 4);
  if (now + pause >= keyframe_schedule_.predict_next_keyframe(now)) {
    return std::nullopt;
  }
  return bitrate_.schedule_probe(path, is_video_suspended, now);
}

}  // namespace zephyr
