#pragma once

#include "protocols/flv/flv_viewer_encoder.h"

namespace zephyr {

/// Frames the tags as an FLV file, which is also the body of an HTTP-FLV response.
class FlvFileEncoder : public FlvViewerEncoder {
 public:
  using FlvViewerEncoder::FlvViewerEncoder;

 protected:
  void write_start(const Frame& first_frame, OutputBatch& output) override;
  void write_tag(FlvTagType type, uint32_t timestamp_ms, ByteSpan body,
                 OutputBatch& output) override;
  void write_media_tag(const StreamFrame& frame, uint32_t timestamp_ms,
                       OutputBatch& output) override;

  /// Returns bytes to insert before a frame's payload. Called once for all viewers of the frame.
  [[nodiscard]] virtual Bytes create_payload_prefix(const StreamFrame& /*frame*/) const {
    return {};
  }
};

}  // namespace zephyr
