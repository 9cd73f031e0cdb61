#include "protocols/quic/session_carrier.h"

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

bool is_padding(ByteSpan control_message) {
  const auto message =
      parse_message<proto::native::EdgeMessage>(split_native_message(control_message).body);
  return message && message->has_padding();
}

}  // namespace

void SessionCarrier::write_envelope(size_t size, OutputBatch& /*output*/, const Frame* frame) {
  envelopes_.push_back({size, frame});
}

void SessionCarrier::queue_output(const OutputBatch& output, last_mile::MediaSender& sender,
                                  TimePoint now) {
  auto segment = output.get_segments().begin();
  ByteSpan bytes;
  // Consumes `count` bytes of `output`, and appends them to `copy` unless that is null.
  const auto read_output = [&](size_t count, decltype(last_mile::OutgoingMessage::head)* copy) {
    while (count > 0) {
      bytes = bytes.empty() ? output.get_span(*segment++) : bytes;
      const ByteSpan part = take_front(bytes, count);
      count -= part.size();
      if (copy != nullptr) {
        copy->resize(copy->size() + part.size());
        std::copy_n(part.data(), part.size(), copy->data() + copy->size() - part.size());
      }
    }
  };
  for (const auto& [size, frame] : envelopes_) {
    last_mile::OutgoingMessage message;
    if (frame != nullptr) {
      message.payload = frame->media.payload;
    }
    read_output(size - message.payload.size(), &message.head);
    read_output(message.payload.size(), nullptr);
    if (frame != nullptr) {
      const NativeMessage header = split_native_message(message.head);
      message.traits = {
          classify_frame(frame->media), std::to_underlying(header.channel),
          header.type == NativeMessageType::frame
              ? frame->ingest_time + client_frame_deadline - sender.get_round_trip() / 2
              : never};
      message.traits.resumes_video = header.type == NativeMessageType::catch_up_frame;
    } else if (is_padding(message.head)) {
      sender.add_padding(size);
      continue;
    }
    sender.add_message(std::move(message), now);
  }
  envelopes_.clear();
}

DroppedFrame::DroppedFrame(const last_mile::OutgoingMessage& message)
    : is_disposable(message.traits.kind == MessageKind::discardable_video ||
                    message.traits.kind == MessageKind::audio) {
  const NativeMessage header = split_native_message(message.head);
  ByteReader reader(header.body);
  channel = header.channel;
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
