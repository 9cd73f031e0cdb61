#pragma once

#include "edge/connection.h"
#include "protocols/flv/flv_viewer_encoder.h"

namespace zephyr {

/// The playing state of an RTMP connection.
class RtmpViewer final : public FlvViewerEncoder {
 public:
  using FlvViewerEncoder::FlvViewerEncoder;

  /// Subscribes and confirms the `play` command.
  static Result<std::unique_ptr<RtmpViewer>> start_playback(Connection& connection,
                                                            const StreamName& name,
                                                            std::string_view token,
                                                            FlvPlayerCapabilities player);
  /// Tells the client that the broadcast is over, and closes the connection.
  void stop_playback();

 private:
  void write_tag(FlvTagType type, uint32_t timestamp_ms, ByteSpan body,
                 OutputBatch& output) override;
  void write_media_tag(const StreamFrame& frame, uint32_t timestamp_ms,
                       OutputBatch& output) override;

  std::unique_ptr<Subscription> subscription_;
};

}  // namespace zephyr
