#include "protocols/native/native_carrier.h"

namespace zephyr {
namespace {

/// Encodes it for the first viewer only.
ByteSpan prepare_prefix(const StreamFrame& entry) {
  if (entry.native_prefix.empty()) {
    thread_local Bytes prefix;
    prefix.clear();
    append_delivered_frame_prefix(prefix, *entry.frame);
    entry.native_prefix.assign(prefix.begin(), prefix.end());
  }
  return entry.native_prefix;
}

}  // namespace

void NativeCarrier::write_frame(NativeMessageType type, ChannelId channel, const StreamFrame& entry,
                                OutputBatch& output) {
  const ByteSpan prefix = prepare_prefix(entry);
  // `entry` may be a temporary, but the frame is not.
  const SharedBytes& payload = entry.frame->media.payload;
  const NativeHeader header = encode_native_header(type, channel, prefix.size() + payload.size());
  write_envelope(header.size() + prefix.size() + payload.size(), output);
  output.append_copy(header);
  output.append_copy(prefix);
  output.append_shared(payload);
}

void NativeCarrier::write_control(Bytes message, OutputBatch& output) {
  write_envelope(message.size(), output);
  output.append_copy(message);
}

const MessageBodyPtr& NativeCarrier::prepare_body(const StreamFrame& entry) {
  if (!entry.native_body) {
    // The worker has the frame's reference count in its cache, unlike the payload's.
    entry.native_body = new MessageBody(
        prepare_prefix(entry), SharedBytes(entry.frame, entry.frame->media.payload.get_span()));
  }
  return entry.native_body;
}

}  // namespace zephyr
