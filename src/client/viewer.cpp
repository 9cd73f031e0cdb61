#include "client/viewer.h"

#include "wire/common_codec.h"

namespace zephyr {
namespace {

constexpr Duration keyframe_request_interval = 500ms;

}  // namespace

Viewer::Viewer(Client& client, StreamName name, EdgeList edges, ViewerListener& listener,
               ViewerConfig config)
    : client_(client),
      name_(std::move(name)),
      listener_(listener),
      config_(std::move(config)),
      selector_(client, std::move(edges), std::bind_front(&Viewer::subscribe_at_edge, this)) {}

void Viewer::subscribe_at_edge(const std::string& address, TimePoint now) {
  channel_.emplace(client_, address, static_cast<ChannelListener&>(*this), now);
  has_frame_from_edge_ = false;
  proto::native::ClientMessage message;
  proto::native::Subscribe& subscribe = *message.mutable_subscribe();
  subscribe.set_stream(name_.get_text());
  subscribe.set_token(config_.token);
  subscribe.set_prefers_low_delay(config_.prefers_low_delay);
  if (position_) {
    to_proto(position_->epoch, subscribe.mutable_resume_epoch());
    subscribe.set_resume_sequence((position_->sequence - 1).value);
  }
  channel_->send_control(message);
  listener_.handle_edge_change(address, now);
}

void Viewer::handle_control(const proto::native::EdgeMessage& message, TimePoint now) {
  if (message.has_gap()) {
    const proto::native::GapReport& gap = message.gap();
    const Epoch epoch = from_proto(gap.epoch());
    if (!position_) {
      position_ = Position{epoch, {gap.first()}};
    }
    if (enter_epoch(epoch)) {
      const bool is_known_reason = gap.reason() <= std::to_underlying(GapReason::failover);
      report_gap_before(FrameSequence{gap.last()} + 1,
                        is_known_reason ? static_cast<GapReason>(gap.reason()) : GapReason::expired,
                        now);
    }
  } else if (message.has_stream_status()) {
    const proto::native::StreamStatus& status = message.stream_status();
    if (status.state() <= std::to_underlying(StreamState::ended)) {
      listener_.handle_stream_state(from_proto(status.epoch()),
                                    static_cast<StreamState>(status.state()));
    }
  } else if (message.has_closed()) {
    handle_edge_failure({message.closed().detail()}, now);
  }
}

Result<void> Viewer::handle_data(const NativeMessage& message, TimePoint now) {
  if (message.type != NativeMessageType::frame) {
    return ChannelListener::handle_data(message, now);
  }
  Result<Frame> frame = parse_delivered_frame(SharedBytes(nullptr, message.body));
  if (!frame) {
    return std::unexpected(frame.error());
  }
  if (!position_) {
    position_ = Position{frame->epoch, frame->sequence};
  }
  if (!enter_epoch(frame->epoch) || frame->sequence < position_->sequence) {
    return {};
  }
  const bool is_first_from_edge = !std::exchange(has_frame_from_edge_, true);
  selector_.record_success();
  report_gap_before(frame->sequence, is_first_from_edge ? GapReason::failover : GapReason::expired,
                    now);

  const EdgeClock& clock = channel_->get_clock();
  if (now - clock.get_earliest_local_time(frame->ingest_time) > config_.max_frame_age) {
    report_gap_before(frame->sequence + 1, GapReason::expired, now);
    return {};
  }
  position_->sequence = frame->sequence + 1;
  frame->stream = name_.get_id();
  frame->ingest_time = clock.estimate_local_time(frame->ingest_time);
  is_decodable_ = is_decodable_ || frame->media.is_keyframe;
  if (!is_decodable_) {
    request_keyframe(now);
  }
  listener_.handle_frame(*frame, is_decodable_, now);
  return {};
}

void Viewer::handle_edge_failure(const Error& error, TimePoint now) {
  channel_.reset();
  listener_.handle_edge_error(error);
  selector_.connect_next_edge(now);
}

void Viewer::handle_edge_unavailable(TimePoint now) {
  if (selector_.has_healthy_alternative(now)) {
    handle_edge_failure({"the edge is isolated or draining"}, now);
  }
}

bool Viewer::enter_epoch(const Epoch& epoch) {
  if (epoch > position_->epoch) {
    position_ = Position{epoch, {}};
    is_decodable_ = false;
  }
  return epoch == position_->epoch;
}

void Viewer::report_gap_before(FrameSequence end, GapReason reason, TimePoint now) {
  if (position_->sequence < end) {
    const FrameSequence first = std::exchange(position_->sequence, end);
    is_decodable_ = false;
    listener_.handle_gap({name_.get_id(), position_->epoch, first, end - 1, reason}, now);
  }
}

void Viewer::request_keyframe(TimePoint now) {
  if (now >= next_keyframe_request_time_) {
    next_keyframe_request_time_ = now + keyframe_request_interval;
    proto::native::ClientMessage message;
    message.mutable_request_keyframe();
    channel_->send_control(message);
  }
}

}  // namespace zephyr
