#pragma once

#include "edge/subscription.h"
#include "protocols/flv_tag.h"

namespace zephyr {

/// Decides which tags an RTMP or HTTP-FLV viewer gets; subclasses frame them. Codec configuration
/// precedes the first frame of each session and follows each change, and a gap is an `onGap`
/// script tag. Frames of codecs that FLV cannot carry are omitted.
class FlvViewerEncoder : public ViewerEncoder {
 public:
  void write_frame(const StreamFrame& frame, OutputBatch& output) final;
  void write_gap(const Gap& gap, OutputBatch& output) final;
  void write_unknown_gap(const UnknownGap& gap, OutputBatch& output) final;
  /// Writes an `onFlowState` script tag for `overdue`, and for an `idle` that ends it.
  void write_flow_state(FlowState state, OutputBatch& output) final;

 protected:
  /// Called once, before the first tag.
  virtual void write_start(bool /*has_video*/, bool /*has_audio*/, OutputBatch& /*output*/) {}
  virtual void write_tag(FlvTagType type, uint32_t timestamp_ms, ByteSpan body,
                         OutputBatch& output) = 0;
  /// Writes the tag whose body is `serialize_media_header(frame)` and the payload.
  virtual void write_media_tag(const StreamFrame& frame, uint32_t timestamp_ms,
                               OutputBatch& output) = 0;

  static Bytes serialize_media_header(const StreamFrame& frame);

 private:
  void write_configuration(const StreamFrame& frame, OutputBatch& output);

  std::shared_ptr<const CodecConfiguration> configuration_;
  Epoch epoch_;
  uint32_t timestamp_ms_ = 0;
  bool carries_video_ = false;
  bool carries_audio_ = false;
  bool is_overdue_ = false;
};

}  // namespace zephyr
