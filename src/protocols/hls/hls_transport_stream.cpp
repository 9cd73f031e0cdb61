#include "protocols/hls/hls_transport_stream.h"

#include <array>
#include <ranges>

#include "media/libav_codec.h"
#include "media/nal_units.h"
#include "media/opus_format.h"
#include "media/parameter_sets.h"

extern "C" {
#include <libavformat/avformat.h>
}

namespace zephyr {
namespace {

/// Keeps slightly negative decode times, as B-frames produce, positive in every segment alike.
constexpr Duration timestamp_offset = 10s;
constexpr int io_buffer_bytes = 64 << 10;
/// The muxer requires these, but the stream's own headers decide what a player uses.
constexpr int nominal_sample_rate = 48000;
constexpr int nominal_channel_count = 2;
constexpr int nominal_samples_per_frame = 1024;
/// Fixed, so that a track keeps its packet identifier when another one appears.
constexpr int first_packet_identifier = 0x100;
constexpr uint8_t h264_idr_slice = 5;

Result<void> check_libav_code(int code) {
  if (code >= 0) {
    return {};
  }
  std::array<char, AV_ERROR_MAX_STRING_SIZE> text{};
  av_strerror(code, text.data(), text.size());
  return make_error("cannot write the segment as MPEG-TS: {}", text.data());
}

/// The muxer takes a length field of 1 for a start code, and then converts no frame. Such a unit
/// ends the previous sequence or is filler, so the picture does not need it.
SharedBytes remove_leading_short_units(const SharedBytes& payload, ByteSpan record) {
  constexpr size_t short_unit_size = 5;
  constexpr uint8_t record_version = 1;
  size_t offset = 0;
  // Another record consists of units with start codes, and so do its frames.
  while (!record.empty() && record[0] == record_version &&
         payload.size() - offset >= short_unit_size &&
         ByteReader(payload.get_span().subspan(offset)).read_uint<4>() == 1) {
    offset += short_unit_size;
  }
  return payload.get_slice(offset);
}

/// Returns the payload of `frame` in the form that libavformat needs for MPEG-TS.
SharedBytes convert_payload(MediaFrame frame,
                            const std::shared_ptr<const CodecConfiguration>& configuration) {
  if (frame.track == Track::video) {
    frame.payload = remove_leading_short_units(frame.payload, configuration->video_record);
  }
  const ByteSpan payload = frame.payload.get_span();
  if (frame.track == Track::audio && payload.size() == 1) {
    // The muxer refuses such packets. No AAC frame of that size has samples.
    return SharedBytes(configuration->audio_codec == Codec::opus
                           ? to_bytes(encode_opus_frame_count(payload[0]))
                           : Bytes());
  }
  const auto is_idr_slice = [](ByteSpan unit) {
    return get_nal_unit_type(Codec::h264, unit[0]) == h264_idr_slice;
  };
  if (frame.track != Track::video || !frame.is_keyframe ||
      configuration->video_codec != Codec::h264 ||
      std::ranges::any_of(list_h264_units(configuration->video_record, frame), is_idr_slice)) {
    return frame.payload;
  }
  // The muxer inserts parameter sets before IDR pictures, but not before recovery points.
  frame.configuration = configuration;
  Bytes output = encode_missing_parameter_sets(frame);
  ByteWriter(output).write_bytes(payload);
  return SharedBytes(std::move(output));
}

/// Muxes frames of one codec configuration.
class TransportStreamMuxer {
 public:
  TransportStreamMuxer(const CodecConfiguration& configuration, Bytes& output)
      : configuration_(std::make_shared<const CodecConfiguration>(configuration)),
        context_(check_allocation(avformat_alloc_context())),
        packet_(check_allocation(av_packet_alloc())) {
    context_->oformat = av_guess_format("mpegts", nullptr, nullptr);
    context_->avoid_negative_ts = AVFMT_AVOID_NEG_TS_DISABLED;
    const auto append_output = [](void* opaque, uint8_t* data, int size) {
      auto& bytes = *static_cast<Bytes*>(opaque);
      if (bytes.size() > max_hls_segment_bytes) {
        return AVERROR(EFBIG);
      }
      bytes.insert(bytes.end(), data, data + size);
      return size;
    };
    context_->pb = check_allocation(
        avio_alloc_context(static_cast<uint8_t*>(check_allocation(av_malloc(io_buffer_bytes))),
                           io_buffer_bytes, 1, &output, nullptr, append_output, nullptr));
    add_track(Track::video, configuration.video_codec, configuration.video_record);
    add_track(Track::audio, configuration.audio_codec, configuration.audio_record);
  }

  TransportStreamMuxer(const TransportStreamMuxer&) = delete;
  TransportStreamMuxer& operator=(const TransportStreamMuxer&) = delete;

  ~TransportStreamMuxer() {
    AVIOContext* io_context = context_->pb;
    avformat_free_context(context_);
    av_free(io_context->buffer);
    avio_context_free(&io_context);
    av_packet_free(&packet_);
  }

  Result<void> write_frames(std::span<const MediaFrame> frames) {
    if (context_->nb_streams == 0) {
      return {};
    }
    // Continuity counters restart in each segment, which the flag announces.
    AVDictionary* options = nullptr;
    av_dict_set(&options, "mpegts_flags", "initial_discontinuity", 0);
    int code = avformat_write_header(context_, &options);
    av_dict_free(&options);
    for (auto frame = frames.begin(); code >= 0 && frame != frames.end(); ++frame) {
      code = write_frame(*frame);
    }
    return check_libav_code(code < 0 ? code : av_write_trailer(context_));
  }

 private:
  struct TrackState {
    AVStream* stream = nullptr;
    int64_t next_decode_time = INT64_MIN;
  };

  void add_track(Track track, Codec codec, const Bytes& record) {
    const AVCodecID codec_id = to_libav_codec(codec);
    const AVMediaType type = track == Track::video ? AVMEDIA_TYPE_VIDEO : AVMEDIA_TYPE_AUDIO;
    if (avcodec_get_type(codec_id) != type || codec == Codec::av1) {
      return;
    }
    AVStream* stream = check_allocation(avformat_new_stream(context_, nullptr));
    stream->id = first_packet_identifier + std::to_underlying(track);
    AVCodecParameters& parameters = *stream->codecpar;
    parameters.codec_type = type;
    parameters.codec_id = codec_id;
    // libavcodec allocates a start code for each unit that an hvcC declares, even beyond its end.
    const Bytes extradata = remove_truncated_hevc_arrays(codec, record);
    parameters.extradata = copy_to_libav_buffer(extradata);
    parameters.extradata_size = static_cast<int>(extradata.size());
    if (track == Track::audio) {
      parameters.sample_rate = nominal_sample_rate;
      parameters.frame_size = nominal_samples_per_frame;
      av_channel_layout_default(&parameters.ch_layout, codec == Codec::opus
                                                           ? get_opus_channel_count(record)
                                                           : nominal_channel_count);
    }
    tracks_[std::to_underlying(track)].stream = stream;
  }

  int write_frame(const MediaFrame& frame) {
    TrackState& track = tracks_[std::to_underlying(frame.track)];
    const SharedBytes payload = convert_payload(frame, configuration_);
    if (track.stream == nullptr || payload.empty()) {
      return 0;
    }
    if (const int code = av_new_packet(packet_, static_cast<int>(payload.size())); code < 0) {
      return code;
    }
    std::copy_n(payload.data(), payload.size(), packet_->data);
    const auto to_ticks = [&](Duration time) {
      return av_rescale_q(time.count(), {1, Duration::period::den}, track.stream->time_base);
    };
    // The muxer refuses a decode time that does not rise or that exceeds the presentation time.
    packet_->dts = std::max(to_ticks(frame.decode_time + timestamp_offset), track.next_decode_time);
    packet_->pts = packet_->dts + std::max<int64_t>(to_ticks(frame.composition_offset), 0);
    track.next_decode_time = packet_->dts + 1;
    packet_->stream_index = track.stream->index;
    packet_->flags = frame.is_keyframe || frame.track == Track::audio ? AV_PKT_FLAG_KEY : 0;
    const int code = av_write_frame(context_, packet_);
    av_packet_unref(packet_);
    // The muxer has omitted a damaged frame, and accepts the next one.
    return code == AVERROR_INVALIDDATA ? 0 : code;
  }

  std::shared_ptr<const CodecConfiguration> configuration_;
  AVFormatContext* context_;
  AVPacket* packet_;
  std::array<TrackState, 2> tracks_;
};

/// MPEG-TS has no negative composition offset, so such frames and those before them are decoded
/// earlier. Presentation times do not change.
void remove_negative_offsets(std::vector<MediaFrame>& frames) {
  Duration bound = Duration::max();
  for (MediaFrame& frame : std::views::reverse(frames)) {
    const Duration presentation_time = frame.decode_time + frame.composition_offset;
    frame.decode_time = std::min({frame.decode_time, presentation_time, bound});
    frame.composition_offset = presentation_time - frame.decode_time;
    bound = frame.decode_time - 1ms;
  }
}

/// Copies the configuration of the track of `frame`. Returns false if that changes nothing.
bool merge_configuration(const MediaFrame& frame, CodecConfiguration& merged) {
  const auto select_track = [&](auto& configuration) {
    return frame.track == Track::video
               ? std::tie(configuration.video_codec, configuration.video_record)
               : std::tie(configuration.audio_codec, configuration.audio_record);
  };
  if (select_track(merged) == select_track(*frame.configuration)) {
    return false;
  }
  select_track(merged) = select_track(*frame.configuration);
  return true;
}

}  // namespace

std::vector<MediaFrame> interleave_for_transport_stream(TrackMap<HlsTrack> tracks) {
  remove_negative_offsets(tracks.video.frames);
  std::vector<MediaFrame> frames;
  std::ranges::merge(tracks.video.frames, tracks.audio.frames, std::back_inserter(frames), {},
                     &MediaFrame::decode_time, &MediaFrame::decode_time);
  CodecConfiguration configuration;
  for (const Track track : all_tracks) {
    if (!tracks[track].frames.empty()) {
      merge_configuration(tracks[track].frames.front(), configuration);
    }
  }
  // Consecutive frames of a track share their configuration, so each record is compared once.
  TrackMap<const CodecConfiguration*> merged;
  for (MediaFrame& frame : frames) {
    const bool is_changed = std::exchange(merged[frame.track], frame.configuration.get()) !=
                                frame.configuration.get() &&
                            merge_configuration(frame, configuration);
    frame.configuration = is_changed || &frame == frames.data()
                              ? std::make_shared<const CodecConfiguration>(configuration)
                              : nullptr;
  }
  return frames;
}

Result<Bytes> mux_transport_stream(std::span<const MediaFrame> frames) {
  configure_libav();
  Bytes output;
  // Transport streams concatenate, so each run of frames with one configuration gets its own muxer.
  auto first = std::ranges::find_if(
      frames, [](const MediaFrame& frame) { return frame.configuration != nullptr; });
  while (first != frames.end()) {
    const CodecConfiguration& configuration = *first->configuration;
    const auto last = std::find_if(first, frames.end(), [&](const MediaFrame& frame) {
      return frame.configuration && *frame.configuration != configuration;
    });
    if (auto result = TransportStreamMuxer(configuration, output).write_frames({first, last});
        !result) {
      return output.size() > max_hls_segment_bytes
                 ? make_error("the segment exceeds {} bytes as MPEG-TS; use `zephyr replay`",
                              max_hls_segment_bytes)
                 : std::unexpected(result.error());
    }
    first = last;
  }
  if (output.empty()) {
    return make_error(
        "the segment has no H.264, HEVC, AAC, MP3 or Opus track, so HLS cannot carry it; "
        "use `zephyr replay`");
  }
  output.shrink_to_fit();
  return output;
}

}  // namespace zephyr
