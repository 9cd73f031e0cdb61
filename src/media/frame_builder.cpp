#include "media/frame_builder.h"

#include <utility>

#include "media/parameter_sets.h"
#include "media/recovery_point.h"

namespace zephyr {

void FrameBuilder::announce_track(Track track, Codec codec) {
  if (tracks_[std::to_underlying(track)].announcement == Announcement::none) {
    set_record(track, codec, {});
  }
}

void FrameBuilder::update_announcements(const MediaFrame& frame) {
  tracks_[std::to_underlying(frame.track)].announcement = Announcement::settled;
  const bool is_video = frame.track == Track::video;
  const Track other_track = is_video ? Track::audio : Track::video;
  TrackState& other = tracks_[std::to_underlying(other_track)];
  if (other.announcement != Announcement::pending) {
    return;
  }
  other.announcement_time = other.announcement_time.value_or(frame.decode_time);
  if (std::chrono::abs(frame.decode_time - *other.announcement_time) >= track_start_timeout) {
    other = {
        .announcement = Announcement::withdrawn,
        .withdrawn_codec = is_video ? configuration_.audio_codec : configuration_.video_codec,
        .withdrawn_record = is_video ? configuration_.audio_record : configuration_.video_record};
    update_configuration(other_track, Codec::none, {});
  }
}

void FrameBuilder::restore_withdrawn_track(Track track) {
  if (TrackState& state = tracks_[std::to_underlying(track)];
      state.announcement == Announcement::withdrawn) {
    update_configuration(track, state.withdrawn_codec, state.withdrawn_record);
    state = {.announcement = Announcement::pending};
  }
}

void FrameBuilder::interrupt_video() {
  if (has_video_started_ || !was_video_interrupted_) {
    record_lost_frame();
  }
  has_video_started_ = false;
  was_video_interrupted_ = true;
}

ByteSpan FrameBuilder::get_video_record(Codec codec) const {
  return codec == configuration_.video_codec ? ByteSpan(configuration_.video_record) : ByteSpan();
}

std::optional<BuiltFrame> FrameBuilder::build_frame(Codec codec, MediaFrame frame) {
  restore_withdrawn_track(frame.track);
  if (frame.track == Track::video &&
      !unit_carrier_.complete_picture(codec, read_length_size(codec, get_video_record(codec)),
                                      frame.payload)) {
    return std::nullopt;
  }
  if (!(frame.track == Track::video ? prepare_video_frame(codec, frame)
                                    : prepare_audio_frame(codec))) {
    if (frame.track == Track::video && was_video_interrupted_) {
      record_lost_frame();
    }
    return std::nullopt;
  }
  update_announcements(frame);
  if (configuration_.video_codec == Codec::none &&
      (!audio_keyframe_time_ ||
       std::chrono::abs(frame.decode_time - *audio_keyframe_time_) >= audio_keyframe_interval)) {
    audio_keyframe_time_ = frame.decode_time;
    frame.is_keyframe = true;
  }
  if (is_configuration_changed_) {
    shared_configuration_ = std::make_shared<const CodecConfiguration>(configuration_);
  }
  if (std::exchange(is_configuration_changed_, false) || frame.is_keyframe) {
    frame.configuration = shared_configuration_;
  }
  return BuiltFrame{std::move(frame), std::exchange(lost_frame_count_, 0)};
}

bool FrameBuilder::prepare_video_frame(Codec codec, MediaFrame& frame) {
  const ByteSpan record = get_video_record(codec);
  // An encoder with intra refresh or open groups of pictures may send only one IDR picture.
  frame.is_keyframe =
      frame.is_keyframe || has_recovery_point(codec, record, frame.payload.get_span());
  frame.is_disposable =
      !frame.is_keyframe && is_unreferenced_picture(codec, record, frame.payload.get_span());
  if (frame.is_keyframe) {
    const auto updated_record = update_decoder_record(codec, record, frame.payload.get_span());
    if (updated_record && updated_record->size() <= max_record_bytes) {
      set_record(Track::video, codec, *updated_record);
    }
    has_video_started_ =
        codec == configuration_.video_codec && !configuration_.video_record.empty();
  }
  return has_video_started_ && codec == configuration_.video_codec;
}

bool FrameBuilder::prepare_audio_frame(Codec codec) {
  // Only AAC cannot be decoded without a record.
  if (codec == Codec::aac) {
    return codec == configuration_.audio_codec && !configuration_.audio_record.empty();
  }
  if (codec != configuration_.audio_codec) {
    set_record(Track::audio, codec, {});
  }
  return true;
}

void FrameBuilder::set_record(Track track, Codec codec, ByteSpan record) {
  TrackState& state = tracks_[std::to_underlying(track)];
  if (state.announcement == Announcement::withdrawn) {
    state.withdrawn_codec = codec;
    state.withdrawn_record = to_bytes(record);
    return;
  }
  if (state.announcement == Announcement::none) {
    state.announcement = Announcement::pending;
  }
  update_configuration(track, codec, record);
}

void FrameBuilder::update_configuration(Track track, Codec codec, ByteSpan record) {
  const bool is_video = track == Track::video;
  if (codec == (is_video ? configuration_.video_codec : configuration_.audio_codec) &&
      std::ranges::equal(record,
                         is_video ? configuration_.video_record : configuration_.audio_record)) {
    return;
  }
  (is_video ? configuration_.video_codec : configuration_.audio_codec) = codec;
  (is_video ? configuration_.video_record : configuration_.audio_record) = to_bytes(record);
  is_configuration_changed_ = true;
}

}  // namespace zephyr
