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
    queue_message_({.body = create_message_body(std::move(message))});
  }
  void write_frame(NativeMessageType type, ChannelId channel, const StreamFrame& entry,
                   OutputBatch& output) override;
  void write_control(Bytes message, OutputBatch& output) override;
  void write_padding(Bytes message, OutputBatch& output) override;

  /// Adds the messages that subscriptions write during `collect_output` to `sender`. They bypass
  /// the `OutputBatch`.
  static void queue_output(absl::FunctionRef<void(OutputBatch&)> collect_output,
                           last_mile::MediaSender& sender, TimePoint now);

 private:
  std::function<void(last_mile::OutgoingMessage)> queue_message_;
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
