#include "protocols/webrtc/simulcast_merger.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace zephyr {

void SimulcastMerger::add_frame(size_t layer_index, MediaFrame frame, uint32_t pixel_count,
                                TimePoint now, std::vector<MediaFrame>& output) {
  Layer& layer = layers_.at(layer_index);
  if (layer.pending_frame) {
    output.push_back(merge_pending_frames());
  }
  layer = {std::move(frame), pixel_count, now};
  assign_layers(now);
  if (sources_[0] == layer_index) {
    output.push_back(merge_pending_frames());
  }
}

void SimulcastMerger::assign_layers(TimePoint now) {
  absl::InlinedVector<size_t, max_rendition_count> ranking;
  for (size_t index = 0; index < layers_.size(); ++index) {
    if (layers_[index].last_frame_time > now - layer_timeout) {
      ranking.push_back(index);
    }
  }
  std::ranges::stable_sort(ranking, std::greater(),
                           [&](size_t index) { return layers_[index].pixel_count; });
  needs_keyframe_ = false;
  for (size_t rendition = 0; rendition < layers_.size(); ++rendition) {
    const size_t index = ranking[std::min(rendition, ranking.size() - 1)];
    if (const auto& frame = layers_[index].pending_frame; frame && frame->is_keyframe) {
      sources_[rendition] = index;
    }
    needs_keyframe_ |= sources_[rendition] != index;
  }
}

MediaFrame SimulcastMerger::merge_pending_frames() {
  MediaFrame placeholder{.is_disposable = true};
  for (const Layer& layer : layers_) {
    if (layer.pending_frame) {
      placeholder.decode_time = layer.pending_frame->decode_time;
    }
  }
  const auto get_frame = [&](size_t rendition) {
    const std::optional<size_t>& source = sources_[rendition];
    return source ? layers_[*source].pending_frame.value_or(placeholder) : placeholder;
  };
  auto lower_frames = std::make_shared<std::vector<MediaFrame>>();
  for (size_t rendition = 1; rendition < layers_.size(); ++rendition) {
    lower_frames->push_back(get_frame(rendition));
  }
  MediaFrame frame = get_frame(0);
  // The ingest node would take the backlog of a delayed layer for a timestamp reset.
  frame.decode_time = last_decode_time_ = std::max(frame.decode_time, last_decode_time_);
  frame.lower_renditions = std::move(lower_frames);
  for (Layer& layer : layers_) {
    layer.pending_frame.reset();
  }
  return frame;
}

}  // namespace zephyr
