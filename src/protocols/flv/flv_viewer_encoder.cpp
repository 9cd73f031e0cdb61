#include "protocols/flv/flv_viewer_encoder.h"

#include "base/stop_epoch.h"
#include "edge/connection.h"
#include "media/audio_record.h"
#include "protocols/flv/flv_color_info.h"
#include "protocols/flv/flv_metadata.h"

namespace zephyr {
namespace {

std::string get_reason_name(GapReason reason) {
  return gap_reason_names.at(std::to_underlying(reason));
}

Bytes serialize_record(Codec codec, ByteSpan record) {
  Bytes body;
  ByteWriter writer(body);
  write_flv_media_header(writer, {.codec = codec, .is_configuration = true});
  writer.write_bytes(record);
  return body;
}

}  // namespace

void FlvViewerEncoder::write_frame(const StreamFrame& frame, OutputBatch& output) {
  if (!frame.configuration || frame.frame->media.is_placeholder()) {
    return;
  }
  is_overdue_ = false;
  timestamp_ms_ = static_cast<uint32_t>(frame.continuous_decode_time / 1ms);
  if (frame.configuration != configuration_ || frame.frame->epoch != epoch_) {
    write_configuration(frame, output);
  }
  const MediaFrame& media = frame.frame->media;
  if (media.track == Track::video) {
    write_metadata(frame, output);
  }
  if (media.is_keyframe) {
    interruption_reason_.reset();
    if (media.track == Track::video && tracks_.has_video && player_.reads_color_info) {
      write_color_info(frame, output);
    }
  }
  if (media.track == Track::video && interruption_reason_) {
    write_gap({.epoch = epoch_,
               .first = frame.frame->sequence,
               .last = frame.frame->sequence,
               .reason = *interruption_reason_},
              output);
  } else if (media.track == Track::video ? tracks_.has_video : tracks_.has_audio) {
    write_media_tag(frame, timestamp_ms_, output);
  }
}

void FlvViewerEncoder::write_metadata(const StreamFrame& frame, OutputBatch& output) {
  const MediaFrame& media = frame.frame->media;
  if (!frame.metadata_tags) {
    frame.metadata_tags = create_metadata_tags(*frame.configuration, media.payload.get_span());
  }
  metadata_selector_.start_frame(media.is_keyframe);
  if (*frame.metadata_tags == nullptr) {
    return;
  }
  for (const FlvMetadataTags::Tag& tag : (*frame.metadata_tags)->tags) {
    if (!metadata_selector_.select_record(tag.record)) {
      continue;
    }
    if (player_.reads_metadata_tags) {
      write_tag(FlvTagType::script, timestamp_ms_, tag.body, output);
    } else {
      write_cue_point({{"name", tag.name}}, 0, output);
    }
  }
}

void FlvViewerEncoder::write_color_info(const StreamFrame& keyframe, OutputBatch& output) {
  const CodecConfiguration& configuration = *keyframe.configuration;
  const std::string_view line =
      find_color_info_line(configuration, keyframe.frame->media.payload.get_span());
  if (line == color_info_line_) {
    return;
  }
  const Bytes packet = decode_color_info_line(line);
  color_info_line_ = packet.empty() ? std::string_view() : line;
  if (const Bytes body = serialize_flv_video_metadata(configuration.video_codec, packet);
      !packet.empty() && !body.empty()) {
    write_tag(FlvTagType::video, timestamp_ms_, body, output);
  }
}

void FlvViewerEncoder::write_configuration(const StreamFrame& frame, OutputBatch& output) {
  const CodecConfiguration& current = *frame.configuration;
  tracks_.has_video = is_flv_codec(Track::video, current.video_codec);
  tracks_.has_audio = is_flv_codec(Track::audio, current.audio_codec) &&
                      (player_.plays_opus || current.audio_codec != Codec::opus);
  if (!configuration_) {
    if (connection_ != nullptr) {
      connection_->enable_outage_reset();
    }
    write_start(*frame.frame, output);
    AmfObject metadata;
    if (tracks_.has_video) {
      metadata.push_back(
          {"videocodecid", static_cast<double>(get_flv_codec_id(current.video_codec))});
    }
    if (tracks_.has_audio) {
      metadata.push_back(
          {"audiocodecid", static_cast<double>(get_flv_codec_id(current.audio_codec))});
    }
    write_tag(FlvTagType::script, 0, serialize_amf_values({"onMetaData", metadata}), output);
  }

  static const CodecConfiguration empty_configuration;
  const CodecConfiguration& previous =
      configuration_ && frame.frame->epoch == epoch_ ? *configuration_ : empty_configuration;
  if (tracks_.has_video && current.video_record != previous.video_record) {
    write_tag(FlvTagType::video, timestamp_ms_,
              serialize_record(current.video_codec, current.video_record), output);
    color_info_line_.clear();
  }
  if (tracks_.has_audio && (current.audio_codec == Codec::mp3 || !current.audio_record.empty())) {
    // A repeated AAC record makes ffmpeg's Matroska muxer corrupt the header of its output.
    const bool is_repeated =
        audio_configuration_ && has_same_audio_format(*audio_configuration_, current);
    if (!is_repeated && current.audio_codec != Codec::mp3) {
      prepare_audio_record(frame, output);
      write_tag(FlvTagType::audio, timestamp_ms_,
                serialize_record(current.audio_codec, current.audio_record), output);
    }
    audio_configuration_ = frame.configuration;
  }
  if (connection_ != nullptr && frame.frame->epoch > ended_epoch_) {
    connection_->cancel_timer();
  }
  configuration_ = frame.configuration;
  epoch_ = frame.frame->epoch;
  if (const std::optional<UnknownGap> gap = std::exchange(initial_gap_, std::nullopt)) {
    write_unknown_gap_tag(*gap, output);
  }
}

void FlvViewerEncoder::write_gap(const Gap& gap, OutputBatch& output) {
  if (!gap.is_disposable) {
    interruption_reason_ = gap.reason;
  }
  if (!configuration_) {
    write_unknown_gap({gap.stream, gap.epoch, gap.reason}, output);
    return;
  }
  const AmfObject properties = {{"generation", static_cast<double>(gap.epoch.generation)},
                                {"attempt", static_cast<double>(gap.epoch.attempt)},
                                {"first", static_cast<double>(gap.first.value)},
                                {"last", static_cast<double>(gap.last.value)},
                                {"reason", get_reason_name(gap.reason)}};
  write_event("onGap", properties, output);
}

void FlvViewerEncoder::write_unknown_gap(const UnknownGap& gap, OutputBatch& output) {
  if (configuration_) {
    write_unknown_gap_tag(gap, output);
  } else if (!initial_gap_) {
    initial_gap_ = gap;
  }
}

void FlvViewerEncoder::write_unknown_gap_tag(const UnknownGap& gap, OutputBatch& output) {
  const AmfObject properties = {{"generation", static_cast<double>(gap.epoch.generation)},
                                {"attempt", static_cast<double>(gap.epoch.attempt)},
                                {"reason", get_reason_name(gap.reason)}};
  write_event("onGap", properties, output);
}

void FlvViewerEncoder::write_padding(size_t byte_count, OutputBatch& output) {
  // The size of a short AMF string has 16 bits.
  constexpr size_t max_tag_padding_bytes = 60'000;
  for (size_t size = 0; configuration_ && byte_count > 0; byte_count -= size) {
    size = std::min(byte_count, max_tag_padding_bytes);
    write_cue_point({{"name", "onPadding"}}, size, output);
  }
}

void FlvViewerEncoder::write_flow_state(FlowState state, OutputBatch& output) {
  const bool was_overdue = std::exchange(is_overdue_, state == FlowState::overdue);
  if (configuration_ && was_overdue != is_overdue_) {
    const AmfObject properties = {{"state", std::string(get_flow_state_name(state))}};
    write_event("onFlowState", properties, output);
  }
}

void FlvViewerEncoder::write_stream_state(const Epoch& epoch, StreamState state,
                                          OutputBatch& output) {
  has_seen_broadcast_ |= configuration_ || state == StreamState::live;
  // A viewer that arrives after one broadcast waits for the next.
  if (!has_seen_broadcast_ || connection_ == nullptr || (epoch < epoch_ && !is_stop_epoch(epoch))) {
    return;
  }
  if (state != StreamState::ended) {
    connection_->cancel_timer();
    return;
  }
  ended_epoch_ = epoch;
  // It stays pending, because HTTP-FLV discards these tags if a republish follows.
  if (initial_gap_) {
    write_unknown_gap_tag(*initial_gap_, output);
  }
  AmfObject properties{{"name", "onBroadcastEnd"}};
  if (is_stop_epoch(epoch)) {
    properties.push_back({"reason", "stopped"});
  }
  write_cue_point(std::move(properties), 0, output);
  // Frames of the next broadcast can overtake a stop.
  if (epoch >= epoch_) {
    connection_->set_timer(republish_timeout);
  }
}

void FlvViewerEncoder::write_event(const std::string& name, const AmfObject& properties,
                                   OutputBatch& output) {
  if (player_.reads_report_tags) {
    write_tag(FlvTagType::script, timestamp_ms_, serialize_amf_values({name, properties}), output);
  } else {
    write_cue_point({{"name", name}}, 0, output);
  }
}

void FlvViewerEncoder::write_cue_point(AmfObject properties, size_t padding_bytes,
                                       OutputBatch& output) {
  std::vector<AmfValue> values{"onCuePoint", std::move(properties)};
  // Players read only two values, and ffmpeg logs an error for a long string among those.
  if (padding_bytes > 0) {
    values.emplace_back(std::string(padding_bytes, ' '));
  }
  // ffmpeg opens a further stream for a script tag with another name or a later timestamp, and
  // ffprobe 5.1 crashes on a stream that opens after the start.
  write_tag(FlvTagType::script, 0, serialize_amf_values(values), output);
}

Bytes FlvViewerEncoder::serialize_media_header(const StreamFrame& frame) {
  const MediaFrame& media = frame.frame->media;
  const Codec codec = media.track == Track::video ? frame.configuration->video_codec
                                                  : frame.configuration->audio_codec;
  Bytes header;
  header.reserve(8);
  ByteWriter writer(header);
  write_flv_media_header(writer, {.codec = codec,
                                  .is_keyframe = media.is_keyframe,
                                  .composition_offset = media.composition_offset});
  return header;
}

}  // namespace zephyr
