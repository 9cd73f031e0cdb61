#pragma once

#include "edge/revocation_monitor.h"
#include "edge/subscription.h"
#include "protocols/native/native_carrier.h"
#include "wire/native_codec.h"

namespace zephyr {

/// Serializes one subscription as messages on a channel of the native protocol.
class NativeViewerChannel final : public ViewerEncoder {
 public:
  NativeViewerChannel(NativeCarrier& carrier, ChannelId channel, bool uses_catch_up = false)
      : carrier_(carrier), channel_(channel), uses_catch_up_(uses_catch_up) {}

  void write_frame(const StreamFrame& entry, OutputBatch& output) override;
  void write_decode_only_frame(const StreamFrame& entry, OutputBatch& output) override;
  void write_gap(const Gap& gap, OutputBatch& output) override;
  void write_unknown_gap(const UnknownGap& gap, OutputBatch& output) override;
  void write_padding(size_t byte_count, OutputBatch& output) override;
  void write_flow_state(FlowState state, OutputBatch& output) override;
  void write_stream_state(const Epoch& epoch, StreamState state, OutputBatch& output) override;

  std::unique_ptr<Subscription> subscription;
  RevocationWatch revocation_watch;

 private:
  void write_media(NativeMessageType type, const StreamFrame& entry, OutputBatch& output);
  void write_control(const proto::native::EdgeMessage& message, OutputBatch& output);

  NativeCarrier& carrier_;
  ChannelId channel_;
  bool uses_catch_up_;
};

}  // namespace zephyr
