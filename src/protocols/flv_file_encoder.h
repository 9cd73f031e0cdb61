#pragma once

#include "protocols/flv_viewer_encoder.h"

namespace zephyr {

/// Frames the tags as an FLV file, which is also the body of an HTTP-FLV response.
class FlvFileEncoder : public FlvViewerEncoder {
 private:
  void write_start(bool has_video, bool has_audio, OutputBatch& output) override;
  void write_tag(FlvTagType type, uint32_t timestamp_ms, ByteSpan body,
                 OutputBatch& output) override;
  void write_media_tag(const StreamFrame& frame, uint32_t timestamp_ms,
                       OutputBatch& output) override;
};

}  // namespace zephyr
