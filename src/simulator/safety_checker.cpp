#include "simulator/safety_checker.h"

#include "testbed/checker/stream_evidence.h"
#include "wire/segment_format.h"

namespace zephyr {

SharedBytes SafetyChecker::create_payload(StreamId stream, const Epoch& epoch,
                                          FrameSequence sequence, size_t filler_bytes,
                                          Duration time) {
  Bytes payload;
  ByteWriter(payload).write_varint(sent_frames_.size());
  std::generate_n(std::back_inserter(payload), filler_bytes,
                  [state = sent_frames_.size()]() mutable { return state = mix_bits(state + 1); });
  sent_frames_.push_back({stream, epoch, sequence, time, epoch < accepted_epochs_[stream],
                          SharedBytes(std::move(payload))});
  std::vector<Duration>& send_times = send_times_[{stream, epoch}];
  send_times.resize(std::max<size_t>(send_times.size(), sequence.value + 1), time);
  return sent_frames_.back().payload;
}

void SafetyChecker::check_acceptance(StreamId stream, const Epoch& epoch) {
  if (const Epoch previous = std::exchange(accepted_epochs_[stream], epoch); epoch <= previous) {
    throw_error("single_publisher: session {} was accepted after session {}", format_epoch(epoch),
                format_epoch(previous));
  }
}

const SafetyChecker::SentFrame& SafetyChecker::check_payload(StreamId stream,
                                                             const SharedBytes& payload) const {
  const uint64_t index = ByteReader(payload.get_span()).read_varint();
  if (index >= sent_frames_.size() || sent_frames_[index].payload != payload ||
      sent_frames_[index].stream != stream) {
    throw_error("order: a payload of {} bytes was never sent on its stream", payload.size());
  }
  const SentFrame& frame = sent_frames_[index];
  if (frame.is_superseded) {
    throw_error(
        "single_publisher: frame {} of session {}, sent at {} s after a higher session was "
        "accepted, was admitted",
        frame.sequence.value, format_epoch(frame.epoch), to_seconds(frame.send_time));
  }
  return frame;
}

void SafetyChecker::check_position(NodeId node, StreamId stream, const Epoch& epoch,
                                   FrameSequence first, FrameSequence last) {
  auto& [current_epoch, next] =
      next_positions_.try_emplace({node, stream}, epoch, first).first->second;
  const FrameSequence expected = epoch == current_epoch ? next : FrameSequence{};
  if (epoch < current_epoch || first != expected || last < first) {
    throw_error("order: a viewer received frames {} to {} of session {}; expected frame {} of {}",
                first.value, last.value, format_epoch(epoch), next.value,
                format_epoch(current_epoch));
  }
  current_epoch = epoch;
  next = last + 1;
}

void SafetyChecker::check_frame(NodeId node, const Frame& frame, Duration time) {
  const SentFrame& sent = check_payload(frame.stream, frame.media.payload);
  if (sent.epoch != frame.epoch || sent.sequence != frame.sequence) {
    throw_error("order: frame {} of session {} arrived as frame {} of session {}",
                sent.sequence.value, format_epoch(sent.epoch), frame.sequence.value,
                format_epoch(frame.epoch));
  }
  if (checks_deadlines_ && time - sent.send_time > frame_deadline) {
    throw_error("deadline: frame {} of session {} arrived after {} ms", frame.sequence.value,
                format_epoch(frame.epoch), to_milliseconds(time - sent.send_time));
  }
  check_position(node, frame.stream, frame.epoch, frame.sequence, frame.sequence);
}

std::span<const Duration> SafetyChecker::check_sent_count(StreamId stream, const Epoch& epoch,
                                                          FrameSequence end) const {
  const auto session = send_times_.find({stream, epoch});
  const auto times = session == send_times_.end() ? std::span<const Duration>() : session->second;
  if (end.value > times.size()) {
    throw_error("order: a report names frame {} of session {}, which sent only {} frames",
                end.value - 1, format_epoch(epoch), times.size());
  }
  return times;
}

void SafetyChecker::check_gap(NodeId node, const Gap& gap) {
  check_sent_count(gap.stream, gap.epoch, gap.last + 1);
  check_position(node, gap.stream, gap.epoch, gap.first, gap.last);
}

void SafetyChecker::check_watermark(NodeId node, const ReceivedWatermark& received,
                                    Duration issue_time) const {
  const Watermark& watermark = received.watermark;
  const std::span<const Duration> send_times =
      check_sent_count(received.stream, watermark.epoch, watermark.end);
  if (const auto position = next_positions_.find({node, received.stream});
      position != next_positions_.end()) {
    const auto& [epoch, next] = position->second;
    if (watermark.epoch < epoch ||
        watermark.end != (watermark.epoch == epoch ? next : FrameSequence{})) {
      throw_error("order: a watermark ends at frame {} of session {}; expected frame {} of {}",
                  watermark.end.value, format_epoch(watermark.epoch), next.value,
                  format_epoch(epoch));
    }
  }
  // The edge's timer allows for the same error of the clock translation as for a frame.
  if (checks_deadlines_ && watermark.state != SessionState::interrupted &&
      watermark.end.value < send_times.size() &&
      send_times[watermark.end.value] + frame_deadline < issue_time + relay_frame_deadline) {
    throw_error("deadline: a watermark of {} s hides frame {} of session {}, sent at {} s",
                to_seconds(issue_time), watermark.end.value, format_epoch(watermark.epoch),
                to_seconds(send_times[watermark.end.value]));
  }
}

void SafetyChecker::check_acknowledgement(const SegmentId& id, const SharedBytes& bytes,
                                          Duration time) {
  acknowledgements_.try_emplace(id, Acknowledgement{time});
  // The client does not know the frames of a segment that the edge has cut.
  Duration send_time = send_times_.lower_bound({id.stream, Epoch{id.generation}})->second.front();
  if (!bytes.empty()) {
    check_segment(id, bytes);
    send_time = check_payload(id.stream, parse_segment(bytes)->frames.back().payload).send_time;
  }
  get_listing_checker(id.stream).record_acknowledgement(id, bytes.size(), send_time, time);
}

ListingChecker& SafetyChecker::get_listing_checker(StreamId stream) {
  return listing_checkers_.try_emplace(stream, retention_age_).first->second;
}

void SafetyChecker::check_segment(const SegmentId& id, const SharedBytes& bytes) {
  const Result<Segment> segment = parse_segment(bytes);
  const bool has_expected_bytes = segment_bytes_.try_emplace(id, bytes).first->second == bytes;
  if (!segment || segment->header.id != id || !has_expected_bytes) {
    throw_error("durability: segment {} has wrong bytes", format_segment_id(id));
  }
  for (const MediaFrame& frame : segment->frames) {
    std::ignore = check_payload(id.stream, frame.payload);
  }
}

}  // namespace zephyr
