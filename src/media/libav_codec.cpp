#include "media/libav_codec.h"

#include "media/nal_units.h"

extern "C" {
#include <libavcodec/avcodec.h>
}

namespace zephyr {
namespace {

/// Eight times the largest frame. A filter that inserts the parameter sets before each slice could
/// otherwise allocate 2 GiB for one packet.
constexpr size_t max_libav_allocation_bytes = 8 * max_frame_payload_bytes;
/// The picture's header follows at most 288 parameter sets and some metadata. A parser spends up to
/// 170 kB on each unit, however small that is.
constexpr size_t max_parsed_unit_count = 512;

/// AV1 specification, 5.3.1. The OBU's size is a LEB128 number.
void skip_av1_unit(ByteReader& reader) {
  constexpr uint64_t extension_flag = 4;
  constexpr uint64_t size_flag = 2;
  const uint64_t header = reader.read_uint<1>();
  reader.read_bytes((header & extension_flag) != 0 ? 1 : 0);
  reader.read_bytes((header & size_flag) != 0 ? reader.read_varint()
                                              : reader.get_remaining().size());
}

/// Returns the complete NAL units or OBUs that start `keyframe`, up to `max_parsed_unit_count`.
ByteSpan get_leading_units(const MediaFrame& keyframe) {
  const Codec codec = keyframe.configuration->video_codec;
  const size_t length_size = read_length_size(codec, keyframe.configuration->video_record);
  const ByteSpan payload = keyframe.payload.get_span();
  size_t size = 0;
  size_t unit_count = 0;
  for (ByteReader reader(payload); size < payload.size();) {
    ++unit_count;
    if (codec == Codec::av1) {
      skip_av1_unit(reader);
    } else {
      // The parsers also split a unit at start codes.
      unit_count += split_annex_b_units(read_length_prefixed_unit(reader, length_size)).size();
    }
    if (!reader.is_valid() || unit_count > max_parsed_unit_count) {
      break;
    }
    size = payload.size() - reader.get_remaining().size();
  }
  return payload.first(size);
}

}  // namespace

void configure_libav() {
  [[maybe_unused]] static const bool is_configured = [] {
    // libav would write to the standard error for each invalid unit; clients get the failures.
    av_log_set_level(AV_LOG_QUIET);
    av_max_alloc(max_libav_allocation_bytes);
    return true;
  }();
}

AVCodecID to_libav_codec(Codec codec) {
  switch (codec) {
    case Codec::h264:
      return AV_CODEC_ID_H264;
    case Codec::hevc:
      return AV_CODEC_ID_HEVC;
    case Codec::av1:
      return AV_CODEC_ID_AV1;
    case Codec::aac:
      return AV_CODEC_ID_AAC;
    case Codec::opus:
      return AV_CODEC_ID_OPUS;
    case Codec::mp3:
      return AV_CODEC_ID_MP3;
    default:
      return AV_CODEC_ID_NONE;
  }
}

uint8_t* copy_to_libav_buffer(ByteSpan bytes) {
  auto* buffer = static_cast<uint8_t*>(
      check_allocation(av_mallocz(bytes.size() + AV_INPUT_BUFFER_PADDING_SIZE)));
  std::ranges::copy(bytes, buffer);
  return buffer;
}

PictureSize parse_picture_size(const MediaFrame& keyframe) {
  configure_libav();
  const ByteSpan units = get_leading_units(keyframe);
  const CodecConfiguration& configuration = *keyframe.configuration;
  const AVCodecID codec = to_libav_codec(configuration.video_codec);
  const std::unique_ptr<AVCodecParserContext, decltype(&av_parser_close)> parser(
      check_allocation(av_parser_init(codec)), av_parser_close);
  const auto free_context = [](AVCodecContext* context) { avcodec_free_context(&context); };
  const std::unique_ptr<AVCodecContext, decltype(free_context)> context(
      check_allocation(avcodec_alloc_context3(nullptr)));
  const std::unique_ptr<uint8_t, decltype(&av_free)> payload(copy_to_libav_buffer(units), av_free);
  context->codec_id = codec;
  context->extradata = copy_to_libav_buffer(configuration.video_record);
  context->extradata_size = static_cast<int>(configuration.video_record.size());
  parser->flags |= PARSER_FLAG_COMPLETE_FRAMES;
  uint8_t* output = nullptr;
  int output_size = 0;
  av_parser_parse2(parser.get(), context.get(), &output, &output_size, payload.get(),
                   static_cast<int>(units.size()), AV_NOPTS_VALUE, AV_NOPTS_VALUE, 0);
  if (parser->width <= 0 || parser->height <= 0) {
    return {16, 16};
  }
  return {static_cast<uint16_t>(parser->width), static_cast<uint16_t>(parser->height),
          context->color_range == AVCOL_RANGE_JPEG};
}

}  // namespace zephyr
