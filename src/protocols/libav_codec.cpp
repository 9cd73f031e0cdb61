#include "protocols/libav_codec.h"

extern "C" {
#include <libavcodec/avcodec.h>
}

namespace zephyr {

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
  const CodecConfiguration& configuration = *keyframe.configuration;
  const AVCodecID codec = to_libav_codec(configuration.video_codec);
  const std::unique_ptr<AVCodecParserContext, decltype(&av_parser_close)> parser(
      check_allocation(av_parser_init(codec)), av_parser_close);
  const auto free_context = [](AVCodecContext* context) { avcodec_free_context(&context); };
  const std::unique_ptr<AVCodecContext, decltype(free_context)> context(
      check_allocation(avcodec_alloc_context3(nullptr)));
  const std::unique_ptr<uint8_t, decltype(&av_free)> payload(
      copy_to_libav_buffer(keyframe.payload.get_span()), av_free);
  context->codec_id = codec;
  context->extradata = copy_to_libav_buffer(configuration.video_record);
  context->extradata_size = static_cast<int>(configuration.video_record.size());
  parser->flags |= PARSER_FLAG_COMPLETE_FRAMES;
  uint8_t* output = nullptr;
  int output_size = 0;
  av_parser_parse2(parser.get(), context.get(), &output, &output_size, payload.get(),
                   static_cast<int>(keyframe.payload.size()), AV_NOPTS_VALUE, AV_NOPTS_VALUE, 0);
  if (parser->width <= 0 || parser->height <= 0) {
    return {16, 16};
  }
  return {static_cast<uint16_t>(parser->width), static_cast<uint16_t>(parser->height)};
}

}  // namespace zephyr
