#include "protocols/quic/session_carrier.h"

#include <absl/cleanup/cleanup.h>

#include "base/prefetch.h"
#include "last_mile/feedback_writer.h"
#include "wire/common_codec.h"
#include "wire/media_codec.h"
#include "wire/native_codec.h"

namespace zephyr {
namespace {

/// Clients discard older frames. They know the edge's clock only to half the round trip, and
/// assume the worst.
constexpr Duration client_frame_deadline = 490ms;
/// A path with less loss than this reserves no time for a repair.
constexpr double negligible_loss_ratio = 1e-4;

MessageKind classify_frame(const MediaFrame& frame) {
  if (frame.track == Track::audio) {
    return MessageKind::audio;
  }
  if (frame.is_keyframe) {
    return MessageKind::keyframe;
  }
  return frame.is_disposable ? MessageKind::discardable_video : MessageKind::reference_video;
}

/// What the subscriptions have written in the current `SessionCarrier::queue_output`. The sender
/// takes it afterwards, so that its drop handler never runs inside a subscription.
struct SessionOutput {
  std::vector<last_mile::OutgoingMessage> messages;
  size_t padding_bytes = 0;
};

thread_local SessionOutput session_output;

}  // namespace

void SessionCarrier::write_frame(NativeMessageType type, ChannelId channel,
                                 const StreamFrame& entry, OutputBatch& /*output*/) {
  const MessageBodyPtr& body = prepare_body(entry);
  const Frame& frame = *entry.frame;
  last_mile::OutgoingMessage& message = session_output.messages.emplace_back();
  message.traits.kind = classify_frame(frame.media);
  message.traits.channel = std::to_underlying(channel);
  message.traits.resumes_video = type == NativeMessageType::catch_up_frame;
  if (type == NativeMessageType::frame) {
    message.traits.deadline = frame.ingest_time + client_frame_deadline;
  }
  message.head = {encode_native_header(type, channel, body->get_size()), sizeof(NativeHeader)};
  message.body = body;
  if (body->is_likely_uncached()) {
    prefetch_buffer(body->payload.data(), body->payload.size());
  }
}

void SessionCarrier::write_control(Bytes message, OutputBatch& /*output*/) {
  session_output.messages.push_back({.body = create_message_body(std::move(message))});
}

void SessionCarrier::write_padding(Bytes message, OutputBatch& /*output*/) {
  session_output.padding_bytes += message.size();
}

void SessionCarrier::queue_output(absl::FunctionRef<void(OutputBatch&)> collect_output,
                                  last_mile::MediaSender& sender, TimePoint now) {
  const absl::Cleanup clear_output = [] {
    session_output.messages.clear();
    session_output.padding_bytes = 0;
  };
  OutputBatch unused_batch;
  collect_output(unused_batch);
  const Duration clock_error = sender.get_round_trip() / 2;
  for (last_mile::OutgoingMessage& message : session_output.messages) {
    if (message.traits.deadline != never) {
      message.traits.deadline -= clock_error;
    }
    sender.add_message(std::move(message), now);
  }
  if (session_output.padding_bytes > 0) {
    sender.add_padding(session_output.padding_bytes);
  }
}

DroppedFrame::DroppedFrame(const last_mile::OutgoingMessage& message)
    : channel(ChannelId{message.traits.channel}),
      is_disposable(message.traits.kind == MessageKind::discardable_video ||
                    message.traits.kind == MessageKind::audio) {
  ByteReader reader(message.body->prefix);
  position.epoch = read_epoch(reader);
  position.sequence = {reader.read_varint()};
}

Bytes DroppedFrame::create_gap_notice() const {
  proto::native::EdgeMessage message;
  proto::native::GapReport& report = *message.mutable_gap();
  to_proto(position.epoch, report.mutable_epoch());
  report.set_first(position.sequence.value);
  report.set_last(report.first());
  report.set_is_exact(true);
  report.set_is_disposable(is_disposable);
  report.set_reason(std::to_underlying(GapReason::slow_viewer));
  Bytes notice;
  append_control_message(notice, channel, message);
  return notice;
}

DownlinkEstimate estimate_downlink(const last_mile::MediaSender& sender, TimePoint now) {
  const PathEstimate path = sender.estimate_path(now);
  // A queue that does not drain delays each frame as distance would; withholding video cannot
  // shorten it.
  const Duration standing_delay = sender.get_standing_delay();
  const Duration feedback_delay = path.round_trip_time + last_mile::FeedbackWriter::max_delay;
  const TimePoint unanswered_time = std::min(sender.get_unanswered_time(), now);
  const double bytes_per_second = path.bits_per_second / 8;
  return {
      .bytes_per_second = bytes_per_second,
      .is_lower_bound = !path.is_rate_limited,
      .is_rate_proven = !sender.is_rate_guessed(),
      .min_round_trip = path.round_trip_time + 2 * standing_delay,
      .repair_delay = path.loss_ratio > negligible_loss_ratio ? feedback_delay : Duration(),
      .stall_duration =
          std::max(now - unanswered_time - standing_delay - 2 * feedback_delay, Duration()),
      .unacknowledged_bytes = static_cast<size_t>(
          bytes_per_second * to_seconds(path.queue_delay + path.round_trip_time + standing_delay)),
      .drops_late_frames = true};
}

}  // namespace zephyr
