#include "protocols/native/native_carrier.h"

namespace zephyr {

void NativeCarrier::write_frame(NativeMessageType type, ChannelId channel, const StreamFrame& entry,
                                OutputBatch& output) {
  const MessageBody& body = *prepare_body(entry);
  const NativeHeader header = encode_native_header(type, channel, body.get_size());
  write_envelope(header.size() + body.get_size(), output);
  output.append_copy(header);
  output.append_copy(body.prefix);
  // `entry`, and so `body`, may be a temporary, but the frame is not.
  output.append_shared(entry.frame->media.payload);
}

void NativeCarrier::write_control(Bytes message, OutputBatch& output) {
  write_envelope(message.size(), output);
  output.append_copy(message);
}

const MessageBodyPtr& NativeCarrier::prepare_body(const StreamFrame& entry) {
  if (!entry.native_body) {
    thread_local Bytes prefix;
    prefix.clear();
    append_delivered_frame_prefix(prefix, *entry.frame);
    // The worker has the frame's reference count in its cache, unlike the payload's.
    entry.native_body =
        new MessageBody(prefix, SharedBytes(entry.frame, entry.frame->media.payload.get_span()));
  }
  return entry.native_body;
}

}  // namespace zephyr
