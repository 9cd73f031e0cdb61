#include <cmath>

#include "media/audio_format.h"
#include "media/display_orientation.h"
#include "media/libav_codec.h"
#include "media/opus_format.h"
#include "media/parameter_sets.h"
#include "media/video_usability.h"
#include "protocols/flv/flv_color_info.h"
#include "protocols/hls/hls_mp4.h"
#include "protocols/hls/mp4_box_writer.h"

namespace zephyr {
namespace {

/// ISO/IEC 14496-12, 6.2.2. The y axis points down, so a positive angle is clockwise.
void write_display_matrix(Mp4BoxWriter& writer, DisplayOrientation orientation) {
  constexpr std::array cosines{1 << 16, 0, -(1 << 16), 0};
  const int32_t cosine = cosines.at(orientation.quarter_turns);
  const int32_t sine = cosines.at((orientation.quarter_turns + 3) % 4);
  const int32_t sign = orientation.is_mirrored ? -1 : 1;
  for (const int32_t value : {sign * cosine, sign * sine, 0, -sine, cosine, 0, 0, 0, 1 << 30}) {
    writer.write_uint<4>(static_cast<uint32_t>(value));
  }
}

/// ISO/IEC 14496-12, 12.1.5 to 12.1.7.
void write_color_boxes(Mp4BoxWriter& writer, const ColorInfo& info, bool is_full_range) {
  writer.write_box("colr", [&] {
    writer.write_text("nclx");
    for (const uint16_t code_point : {info.primaries, info.transfer, info.matrix}) {
      writer.write_uint<2>(code_point);
    }
    writer.write_uint<1>(is_full_range ? 0x80 : 0);
  });
  if (const auto& levels = info.light_levels) {
    writer.write_box("clli", [&] {
      writer.write_uint<2>(levels->max_content_level);
      writer.write_uint<2>(levels->max_frame_average_level);
    });
  }
  if (const auto& display = info.mastering_display) {
    writer.write_box("mdcv", [&] {
      for (const uint16_t coordinate : display->chromaticities) {
        writer.write_uint<2>(coordinate);
      }
      writer.write_uint<4>(display->max_luminance);
      writer.write_uint<4>(display->min_luminance);
    });
  }
}

void write_video_sample_entry(Mp4BoxWriter& writer, const MediaFrame& keyframe, PictureSize size,
                              const VideoUsability& usability) {
  const CodecConfiguration& configuration = *keyframe.configuration;
  const Codec codec = configuration.video_codec;
  const auto [entry_type, record_type] = codec == Codec::h264   ? std::pair("avc1", "avcC")
                                         : codec == Codec::hevc ? std::pair("hvc1", "hvcC")
                                                                : std::pair("av01", "av1C");
  writer.write_box(entry_type, [&] {
    writer.write_uint<8>(1);  // Data reference index.
    writer.write_zeros(16);
    writer.write_uint<2>(size.width);
    writer.write_uint<2>(size.height);
    writer.write_uint<8>(0x0048'0000'0048'0000);  // 72 dpi.
    writer.write_uint<6>(1);                      // Frames per sample.
    writer.write_zeros(32);                       // Compressor name.
    writer.write_uint<4>(0x0018'ffff);            // Color without alpha.
    writer.write_box(record_type, [&] { writer.write_bytes(configuration.video_record); });
    if (const std::optional<ColorInfo> info = read_color_info(keyframe)) {
      write_color_boxes(writer, *info, size.is_full_range || usability.is_full_range);
    }
    if (usability.sample_width != usability.sample_height) {
      writer.write_box("pasp", [&] {
        writer.write_uint<4>(usability.sample_width);
        writer.write_uint<4>(usability.sample_height);
      });
    }
  });
}

/// ISO/IEC 14496-1, 8.3.3.
Bytes encode_descriptor(uint8_t tag, ByteSpan content) {
  Bytes descriptor = {tag};
  for (int shift = 21; shift >= 0; shift -= 7) {
    descriptor.push_back((content.size() >> shift & 0x7f) | (shift > 0 ? 0x80 : 0));
  }
  ByteWriter(descriptor).write_bytes(content);
  return descriptor;
}

/// ISO/IEC 14496-1, 7.2.6.5.
Bytes encode_stream_descriptor(const CodecConfiguration& configuration) {
  const bool is_aac = configuration.audio_codec == Codec::aac;
  // The object type, the audio stream type, and no buffer size or bit rates.
  Bytes decoder = {static_cast<uint8_t>(is_aac ? 0x40 : 0x6b), 0x15};
  decoder.resize(13);
  if (is_aac) {
    ByteWriter(decoder).write_bytes(encode_descriptor(5, configuration.audio_record));
  }
  Bytes stream(3);
  ByteWriter(stream).write_bytes(encode_descriptor(4, decoder));
  ByteWriter(stream).write_bytes(encode_descriptor(6, Bytes{2}));
  return encode_descriptor(3, stream);
}

/// The box has the fields of the identification header in big-endian order, with version 0.
Bytes convert_opus_record(ByteSpan record) {
  constexpr auto default_record = create_opus_record(2);
  constexpr size_t signature_size = 8;
  Bytes box = to_bytes((record.size() < default_record.size() ? ByteSpan(default_record) : record)
                           .subspan(signature_size));
  box[0] = 0;
  for (const auto& [offset, size] : {std::pair(2, 2), {8, 2}}) {
    std::reverse(box.begin() + offset, box.begin() + offset + size);
  }
  // The input sample rate only describes the source. Chromium requires that of the sample entry.
  std::ranges::copy(Bytes{0, 0, 48000 >> 8, 48000 & 0xff}, box.begin() + 4);
  return box;
}

void write_audio_sample_entry(Mp4BoxWriter& writer, const MediaFrame& frame) {
  const CodecConfiguration& configuration = *frame.configuration;
  const AudioFormat format = parse_audio_format(frame);
  const bool is_opus = configuration.audio_codec == Codec::opus;
  writer.write_box(is_opus ? "Opus" : "mp4a", [&] {
    writer.write_uint<8>(1);  // Data reference index.
    writer.write_zeros(8);
    writer.write_uint<2>(format.channel_count);
    writer.write_uint<2>(16);  // Bits per sample.
    writer.write_zeros(4);
    writer.write_uint<4>(format.sample_rate > UINT16_MAX ? 0 : format.sample_rate << 16);
    if (is_opus) {
      writer.write_box(
          "dOps", [&] { writer.write_bytes(convert_opus_record(configuration.audio_record)); });
    } else {
      writer.write_full_box("esds", 0, 0,
                            [&] { writer.write_bytes(encode_stream_descriptor(configuration)); });
    }
  });
}

void write_media_information(Mp4BoxWriter& writer, const MediaFrame& frame, PictureSize size,
                             const VideoUsability& usability) {
  const bool is_video = frame.track == Track::video;
  writer.write_full_box(is_video ? "vmhd" : "smhd", 0, is_video ? 1 : 0,
                        [&] { writer.write_zeros(is_video ? 8 : 4); });
  writer.write_box("dinf", [&] {
    writer.write_full_box("dref", 0, 0, [&] {
      writer.write_uint<4>(1);
      writer.write_full_box("url ", 0, 1, [] {});
    });
  });
  writer.write_box("stbl", [&] {
    writer.write_full_box("stsd", 0, 0, [&] {
      writer.write_uint<4>(1);
      if (is_video) {
        write_video_sample_entry(writer, frame, size, usability);
      } else {
        write_audio_sample_entry(writer, frame);
      }
    });
    for (const std::string_view type : {"stts", "stsc", "stsz", "stco"}) {
      writer.write_full_box(type, 0, 0, [&] { writer.write_zeros(type == "stsz" ? 8 : 4); });
    }
  });
}

void write_track(Mp4BoxWriter& writer, const MediaFrame& frame, bool is_chromium,
                 bool is_download) {
  constexpr uint32_t enabled_in_movie = 3;
  constexpr uint16_t undetermined_language = 0x55c4;
  const bool is_video = frame.track == Track::video;
  const PictureSize size = is_video ? parse_picture_size(frame) : PictureSize{};
  const DisplayOrientation orientation =
      is_video ? read_display_orientation(frame) : DisplayOrientation{};
  VideoUsability usability = is_video ? parse_video_usability(frame.configuration->video_codec,
                                                              find_sequence_parameter_set(frame))
                                      : VideoUsability{};
  if (is_download) {
    // The ratio can change within a file, whose players read it from the parameter sets.
    usability.sample_width = usability.sample_height;
  }
  // Chromium resizes its video element only if the size before the rotation changes. Without this
  // pixel, it stretches the pictures after a quarter turn; see journal/video-orientation.md.
  const double display_width =
      static_cast<double>(size.width) * usability.sample_width / usability.sample_height +
      (is_chromium ? orientation.quarter_turns % 2 : 0);
  if (is_chromium) {
    // It takes the ratio from `display_width` only in the absence of a `pasp` box.
    usability.sample_width = usability.sample_height;
  }
  writer.write_full_box("tkhd", 0, enabled_in_movie, [&] {
    writer.write_zeros(8);
    writer.write_uint<4>(get_mp4_track_id(frame.track));
    writer.write_zeros(20);
    writer.write_uint<4>(is_video ? 0 : 1 << 24);  // Volume.
    write_display_matrix(writer, orientation);
    writer.write_uint<4>(std::min<int64_t>(std::lround(display_width), UINT16_MAX) << 16);
    writer.write_uint<4>(uint32_t{size.height} << 16);
  });
  writer.write_box("mdia", [&] {
    writer.write_full_box("mdhd", 0, 0, [&] {
      writer.write_zeros(8);
      writer.write_uint<4>(mp4_timescale);
      writer.write_uint<6>(undetermined_language);
      writer.write_zeros(2);
    });
    writer.write_full_box("hdlr", 0, 0, [&] {
      writer.write_zeros(4);
      writer.write_text(is_video ? "vide" : "soun");
      writer.write_zeros(13);
    });
    writer.write_box("minf", [&] { write_media_information(writer, frame, size, usability); });
  });
}

}  // namespace

Bytes mux_mp4_initialization(std::span<const MediaFrame> source_frames, bool is_chromium,
                             Duration duration) {
  Bytes output;
  Mp4BoxWriter writer(output);
  writer.write_box("ftyp", [&] {
    writer.write_text("iso6");
    writer.write_zeros(4);
    writer.write_text("iso6mp41");
  });
  writer.write_box("moov", [&] {
    writer.write_full_box("mvhd", 0, 0, [&] {
      writer.write_zeros(8);
      writer.write_uint<4>(mp4_timescale);
      writer.write_zeros(4);
      writer.write_uint<6>(0x0001'0000'0100);  // Normal rate and volume.
      writer.write_zeros(10);
      write_display_matrix(writer, {});
      writer.write_zeros(24);
      writer.write_uint<4>(all_tracks.size() + 1);  // The next track id.
    });
    for (const MediaFrame& frame : source_frames) {
      writer.write_box("trak", [&] { write_track(writer, frame, is_chromium, duration != 0s); });
    }
    writer.write_box("mvex", [&] {
      if (duration != 0s) {
        writer.write_full_box("mehd", 1, 0,
                              [&] { writer.write_uint<8>(duration * mp4_timescale / 1s); });
      }
      for (const MediaFrame& frame : source_frames) {
        writer.write_full_box("trex", 0, 0, [&] {
          writer.write_uint<4>(get_mp4_track_id(frame.track));
          writer.write_uint<4>(1);  // Sample description index.
          writer.write_zeros(12);
        });
      }
    });
  });
  return output;
}

}  // namespace zephyr
