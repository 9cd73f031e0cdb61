#include "protocols/native/native_viewer_channel.h"

#include "wire/common_codec.h"

namespace zephyr {

using proto::native::EdgeMessage;

void NativeViewerChannel::write_frame(const StreamFrame& entry, OutputBatch& output) {
  write_media(NativeMessageType::frame, entry, output);
}

void NativeViewerChannel::write_decode_only_frame(const StreamFrame& entry, OutputBatch& output) {
  write_media(
      uses_catch_up_ ? NativeMessageType::catch_up_frame : NativeMessageType::decode_only_frame,
      entry, output);
}

void NativeViewerChannel::write_gap(const Gap& gap, OutputBatch& output) {
  EdgeMessage message;
  proto::native::GapReport& report = *message.mutable_gap();
  to_proto(gap.epoch, report.mutable_epoch());
  report.set_first(gap.first.value);
  report.set_last(gap.last.value);
  report.set_is_exact(true);
  report.set_is_disposable(gap.is_disposable);
  report.set_reason(std::to_underlying(gap.reason));
  write_control(message, output);
}

void NativeViewerChannel::write_unknown_gap(const UnknownGap& gap, OutputBatch& output) {
  EdgeMessage message;
  to_proto(gap.epoch, message.mutable_unknown_gap()->mutable_epoch());
  message.mutable_unknown_gap()->set_reason(std::to_underlying(gap.reason));
  write_control(message, output);
}

void NativeViewerChannel::write_padding(size_t byte_count, OutputBatch& output) {
  EdgeMessage message;
  message.mutable_padding()->resize(byte_count);
  Bytes bytes;
  append_control_message(bytes, channel_, message);
  carrier_.write_padding(std::move(bytes), output);
}

void NativeViewerChannel::write_flow_state(FlowState state, OutputBatch& output) {
  EdgeMessage message;
  message.mutable_flow_status()->set_state(std::to_underlying(state));
  write_control(message, output);
}

void NativeViewerChannel::write_stream_state(const Epoch& epoch, StreamState state,
                                             OutputBatch& output) {
  EdgeMessage message;
  to_proto(epoch, message.mutable_stream_status()->mutable_epoch());
  message.mutable_stream_status()->set_state(std::to_underlying(state));
  write_control(message, output);
}

void NativeViewerChannel::write_media(NativeMessageType type, const StreamFrame& entry,
                                      OutputBatch& output) {
  carrier_.write_frame(type, channel_, entry, output);
}

void NativeViewerChannel::write_control(const EdgeMessage& message, OutputBatch& output) {
  Bytes bytes;
  append_control_message(bytes, channel_, message);
  carrier_.write_control(std::move(bytes), output);
}

}  // namespace zephyr
