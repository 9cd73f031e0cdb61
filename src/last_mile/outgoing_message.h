#pragma once

#include <array>

#include "base/message_body.h"
#include "base/time.h"

namespace zephyr {

/// Decides whether and when a message may be dropped.
enum class MessageKind : uint8_t {
  /// Never dropped.
  control,
  /// Dropped only if it cannot arrive by its deadline.
  audio,
  /// Video is also dropped if it would delay audio, or if a frame that it depends on was dropped.
  keyframe,
  reference_video,
  /// No other frame depends on it.
  discardable_video,
  /// Never dropped, and sent only while no other message waits. Ordered among its kind only.
  bulk,
};

struct MessageTraits {
  MessageKind kind = MessageKind::control;
  /// Video depends on the earlier video of its channel, back to a keyframe.
  uint32_t channel = 0;
  /// The latest useful arrival time of audio or video, on the sender's clock.
  TimePoint deadline = never;
  /// Identifies a dropped message to the caller.
  uint64_t tag = 0;
  /// Extends `deadline` once the transmission of the message has started.
  Duration repair_allowance{};
  /// The source and the usual parity exceed the path's rate, so parity displaces video.
  bool is_overloaded = false;
  /// The caller has queued every dropped frame that this message depends on again.
  bool resumes_video = false;
};

namespace last_mile {

/// The start of a message, which differs between its receivers.
struct MessageHead {
  [[nodiscard]] ByteSpan get_span() const { return {bytes.data(), size}; }

  std::array<uint8_t, 9> bytes{};
  uint8_t size = 0;
};

/// One message of the native protocol: `head` followed by `body`, which is not null.
struct OutgoingMessage {
  MessageTraits traits;
  MessageHead head;
  MessageBodyPtr body;

  [[nodiscard]] size_t get_size() const { return head.size + body->get_size(); }
};

}  // namespace last_mile
}  // namespace zephyr
