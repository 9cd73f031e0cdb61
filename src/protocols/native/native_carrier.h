#pragma once

#include "edge/output_batch.h"
#include "edge/stream_frame.h"
#include "wire/native_codec.h"

namespace zephyr {

/// The transport under a native session: plain TCP, one that wraps each message, or a UDP session.
class NativeCarrier {
 public:
  virtual ~NativeCarrier() = default;

  /// Queues one whole message.
  virtual void send_message(Bytes message) = 0;

  /// These encode a message of a subscription; see `ViewerEncoder`.
  virtual void write_frame(NativeMessageType type, ChannelId channel, const StreamFrame& entry,
                           OutputBatch& output);
  virtual void write_control(Bytes message, OutputBatch& output);
  virtual void write_padding(Bytes message, OutputBatch& output) {
    write_control(std::move(message), output);
  }

 protected:
  /// Returns what follows the header in a message of `entry`. Encodes it for the first viewer only.
  static const MessageBodyPtr& prepare_body(const StreamFrame& entry);

 private:
  /// Writes whatever must precede a message of `size` bytes that is encoded into `output`.
  virtual void write_envelope(size_t /*size*/, OutputBatch& /*output*/) {}
};

}  // namespace zephyr
