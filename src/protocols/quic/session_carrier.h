#pragma once

#include "edge/downlink_estimate.h"
#include "edge/flow_monitor.h"
#include "last_mile/media_sender.h"
#include "protocols/native/native_carrier.h"
#include "wire/native_codec.h"

namespace zephyr {

/// Turns the output of a native session into the messages of a `MediaSender`.
class SessionCarrier final : public NativeCarrier {
 public:
  /// `queue_message` takes the messages from `send_message`.
  explicit SessionCarrier(std::function<void(last_mile::OutgoingMessage)> queue_message)
      : queue_message_(std::move(queue_message)) {}

  void send_message(Bytes message) override {
    queue_message_({.payload = SharedBytes(std::move(message))});
  }
  void write_envelope(size_t size, OutputBatch& output, const Frame* frame) override;

  /// Adds the messages that were encoded into `output`, which was empty before, to `sender`.
  void queue_output(const OutputBatch& output, last_mile::MediaSender& sender, TimePoint now);

 private:
  struct Envelope {
    size_t size = 0;
    const Frame* frame = nullptr;
  };

  std::function<void(last_mile::OutgoingMessage)> queue_message_;
  std::vector<Envelope> envelopes_;
};

/// A frame that `SessionCarrier` has queued, and the sender has dropped.
struct DroppedFrame {
  explicit DroppedFrame(const last_mile::OutgoingMessage& message);

  /// Returns the `GapReport` that replaces it.
  [[nodiscard]] Bytes create_gap_notice() const;

  ChannelId channel{};
  FramePosition position;
  bool is_disposable = false;
};

DownlinkEstimate estimate_downlink(const last_mile::MediaSender& sender, TimePoint now);

}  // namespace zephyr
