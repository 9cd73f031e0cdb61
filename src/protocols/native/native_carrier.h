#pragma once

#include "base/frame.h"
#include "edge/output_batch.h"

namespace zephyr {

/// The transport under a native session: plain TCP, or one that wraps each message.
class NativeCarrier {
 public:
  virtual ~NativeCarrier() = default;

  /// Queues one whole message.
  virtual void send_message(Bytes message) = 0;
  /// Writes whatever must precede a message of `size` bytes that is encoded into `output`.
  /// `frame` is null unless the message ends with that frame's payload.
  virtual void write_envelope(size_t /*size*/, OutputBatch& /*output*/, const Frame* /*frame*/) {}
};

}  // namespace zephyr
