#pragma once

#include "last_mile/feedback_writer.h"
#include "last_mile/media_sender.h"
#include "last_mile/message_assembler.h"
#include "last_mile/parity_decoder.h"

namespace zephyr::last_mile {

/// One end of an ordered message stream in both directions, over any path that carries packets.
/// Each message arrives once and in order, or its drop notice does. See
/// docs/internals/last-mile.md.
class MediaSession {
 public:
  MediaSession(Duration initial_round_trip, ReceiverLimits limits, DropHandler handle_drop)
      : sender_(initial_round_trip, std::move(handle_drop)), assembler_(limits) {}

  /// `deliver_message` may add messages to the sender. An error ends the session.
  Result<void> handle_packet(ByteSpan packet, TimePoint arrival_time, MessageSink deliver_message);
  /// Call it after packets or messages were added, and again at the returned time.
  TimePoint send_packets(PacketSink send_packet, TimePoint now);

  void set_receiver_limits(ReceiverLimits limits) { assembler_.set_limits(limits); }
  [[nodiscard]] MediaSender& get_sender() { return sender_; }
  [[nodiscard]] const MediaSender& get_sender() const { return sender_; }

 private:
  Result<void> handle_data_packet(const DataPacket& packet, TimePoint arrival_time,
                                  MessageSink deliver_message);

  MediaSender sender_;
  FeedbackWriter feedback_writer_;
  ParityDecoder parity_decoder_;
  MessageAssembler assembler_;
};

}  // namespace zephyr::last_mile
