#include "relay/core/rendition_splitter.h"

#include <algorithm>

namespace zephyr {

std::span<MediaFrame> RenditionSplitter::split_frame(MediaFrame& top,
                                                     std::span<const MediaFrame> lower_frames) {
  rendition_count_ =
      std::clamp<size_t>(lower_frames.size() + 1, rendition_count_, max_rendition_count);
  top.rendition = 0;
  top.rendition_count = rendition_count_;
  if (top.configuration) {
    configurations_[0] = top.configuration;
  }
  for (RenditionIndex index = 1; index < rendition_count_; ++index) {
    const bool has_own_frame =
        top.track == Track::video && index <= lower_frames.size() &&
        (!lower_frames[index - 1].payload.empty() || lower_frames[index - 1].is_placeholder());
    MediaFrame& frame = output_[index - 1];
    frame = select_frame(index, index == 1 ? top : output_[index - 2],
                         has_own_frame ? &lower_frames[index - 1] : nullptr);
    frame.rendition = index;
    frame.rendition_count = rendition_count_;
  }
  return std::span(output_).first(rendition_count_ - 1);
}

MediaFrame RenditionSplitter::select_frame(RenditionIndex index, const MediaFrame& higher,
                                           const MediaFrame* own) {
  ConfigurationPtr& configuration = configurations_[index];
  if (own != nullptr && own->configuration && (own->is_keyframe || configuration)) {
    configuration = own->configuration;
  } else if (own == nullptr && higher.is_keyframe) {
    configuration = nullptr;
  }
  if (!configuration) {
    return higher;
  }
  MediaFrame frame{.is_disposable = true, .decode_time = higher.decode_time};
  if (higher.track == Track::audio) {
    frame = higher;
  } else if (own != nullptr) {
    frame.is_keyframe = own->is_keyframe && !own->is_placeholder();
    frame.is_disposable = own->is_disposable;
    frame.composition_offset = own->composition_offset;
    frame.payload = own->payload;
  }
  if (higher.configuration || frame.is_keyframe || (own != nullptr && own->configuration)) {
    CodecConfiguration merged = configurations_[0] ? *configurations_[0] : CodecConfiguration{};
    merged.video_codec = configuration->video_codec;
    merged.video_record = configuration->video_record;
    frame.configuration = std::make_shared<const CodecConfiguration>(std::move(merged));
  }
  return frame;
}

}  // namespace zephyr
