#include "protocols/webrtc/playback_checker.h"

#include <fmt/core.h>

#include "media/opus_format.h"

namespace zephyr {
namespace {

/// A composition offset alone proves nothing: some encoders add a constant one.
constexpr size_t reordering_probe_frame_count = 6;

std::string_view get_codec_name(Codec codec) {
  switch (codec) {
    case Codec::hevc:
      return "HEVC";
    case Codec::av1:
      return "AV1";
    case Codec::aac:
      return "AAC";
    case Codec::mp3:
      return "MP3";
    case Codec::opus:
      return "Opus with more than two channels";
    default:
      return "in an unknown format";
  }
}

}  // namespace

void PlaybackChecker::inspect_frame(const StreamFrame& frame) {
  if (frame.frame->epoch != epoch_) {
    *this = {};
    epoch_ = frame.frame->epoch;
  }
  if (frame.configuration != configuration_) {
    configuration_ = frame.configuration;
  }
  const MediaFrame& media = frame.frame->media;
  if (media.track == Track::video) {
    const Duration time = media.decode_time + media.composition_offset;
    has_composition_offsets_ |= media.composition_offset != Duration::zero();
    has_reordered_frames_ |= has_composition_offsets_ && time < presentation_time_;
    presentation_time_ = time;
    ++video_frame_count_;
  }
}

bool PlaybackChecker::is_conclusive() const {
  return has_reordered_frames_ ||
         (configuration_ &&
          (!has_composition_offsets_ || video_frame_count_ >= reordering_probe_frame_count));
}

bool PlaybackChecker::can_play(Track track) const {
  if (!configuration_) {
    return false;
  }
  return track == Track::video
             ? configuration_->video_codec == Codec::h264 && !has_reordered_frames_
             : configuration_->audio_codec == Codec::opus &&
                   get_opus_channel_count(configuration_->audio_record) <= 2;
}

std::string PlaybackChecker::describe_problem(Track track) const {
  const bool is_video = track == Track::video;
  const Codec codec = !configuration_ ? Codec::none
                      : is_video      ? configuration_->video_codec
                                      : configuration_->audio_codec;
  if (is_video && has_reordered_frames_ && (codec == Codec::none || codec == Codec::h264)) {
    return "the video has B-frames, which WebRTC cannot play; turn them off in the encoder, or "
           "watch over the native transport or HTTP-FLV";
  }
  if (codec == Codec::none || can_play(track)) {
    return {};
  }
  return fmt::format(
      "the {} is {}, but WHEP carries only {}; watch over the native transport or HTTP-FLV",
      get_track_name(track), get_codec_name(codec), is_video ? "H.264" : "mono or stereo Opus");
}

}  // namespace zephyr
