#include "client/frame_sequencer.h"

#include "base/late_join.h"

namespace zephyr {

void FrameSequencer::record_subscription(TimePoint now) {
  first_subscribe_time_ = std::min(first_subscribe_time_, now);
  is_subscription_late_ = now - first_subscribe_time_ > max_connect_delay;
}

void FrameSequencer::add_frame(const ReceivedFrame& received, GapReason skip_reason,
                               TimePoint now) {
  const Frame& frame = received.frame;
  if (!position_) {
    start_sequence({frame.epoch, frame.sequence}, frame.ingest_time, now);
  }
  if (!enter_epoch(frame.epoch) || frame.sequence < position_->sequence) {
    // The previous edge has reported this frame as lost, but the decoder needs it.
    if (position_ == decode_only_end_ && frame.media.track == Track::video) {
      add_decode_only_frame(frame, now);
    } else {
      add_catch_up_frame(frame, now);
    }
    return;
  }
  report_gap_before(frame.sequence, skip_reason, now);
  const MediaFrame& media = frame.media;
  if (media.track == Track::video && !media.is_keyframe && media.rendition != rendition_) {
    // The previous edge sent another rendition, or this one's keyframe was lost.
    report_gap_before(frame.sequence + 1, GapReason::failover, now);
    return;
  }
  if (now > received.expiry_time || media.is_placeholder()) {
    report_gap_before(frame.sequence + 1, GapReason::expired, now,
                      !media.is_keyframe && (media.is_disposable || media.track == Track::audio));
    add_catch_up_frame(frame, now);
    return;
  }
  rendition_ = media.is_keyframe ? media.rendition : rendition_;
  is_decodable_ = is_decodable_ || position_ == decode_only_end_ || media.is_keyframe ||
                  decoder_.accepts_frame(frame);
  if (is_decodable_) {
    decoder_.add_frame(frame);
  }
  position_->sequence = frame.sequence + 1;
  if (frame.media.is_keyframe || frame.media.track == Track::video) {
    lacks_first_keyframe_ = false;
  }
  flow_.record_delivery(frame.ingest_time, now);
  listener_.handle_frame(frame, is_decodable_, now);
}

void FrameSequencer::add_gap(const Epoch& epoch, FrameSequence first, FrameSequence last,
                             GapReason reason, bool is_disposable, TimePoint now) {
  if (!position_) {
    start_sequence({epoch, first}, now, now);
    lacks_first_keyframe_ = true;
  }
  if (enter_epoch(epoch)) {
    report_gap_before(last + 1, reason, now, is_disposable && first <= position_->sequence);
  }
}

void FrameSequencer::add_unknown_gap(const Epoch& epoch, GapReason reason, TimePoint now) {
  const Position position = position_.value_or(Position{});
  const bool is_repeated = last_unknown_gap_ && last_unknown_gap_->second == position &&
                           last_unknown_gap_->first.generation >= epoch.generation;
  if (epoch >= position.epoch && !is_repeated) {
    last_unknown_gap_ = {epoch, position};
    listener_.handle_unknown_gap({stream_, epoch, reason}, now);
  }
}

void FrameSequencer::record_broadcast_end(const Epoch& epoch, TimePoint now) {
  if (position_ || ended_epoch_ >= epoch) {
    return;
  }
  ended_epoch_ = epoch;
  if (is_subscription_late_ && now - first_subscribe_time_ > max_join_delay) {
    add_unknown_gap(epoch, GapReason::failover, now);
  }
  // The loss of the next broadcast is another gap.
  last_unknown_gap_.reset();
}

void FrameSequencer::add_decode_only_frame(const Frame& frame, TimePoint now) {
  if (!needs_decode_only_frame(frame)) {
    return;
  }
  if (position_ && enter_epoch(frame.epoch)) {
    report_gap_before(frame.sequence + 1, GapReason::failover, now);
  }
  decode_only_end_ = position_.value_or(Position{frame.epoch, frame.sequence + 1});
  rendition_ = frame.media.rendition;
  if (position_) {
    // These frames omit the audio, so only the live frame after them has a known position.
    decoder_ = {};
  } else {
    decoder_.add_frame(frame);
  }
  if (!frame.media.is_placeholder()) {
    listener_.handle_decode_only_frame(frame, now);
  }
}

void FrameSequencer::add_catch_up_frame(const Frame& frame, TimePoint now) {
  if (!needs_catch_up_frame(frame)) {
    return;
  }
  enter_epoch(frame.epoch);
  report_gap_before(frame.sequence + 1, GapReason::failover, now);
  decode_only_end_.reset();
  decoder_.add_frame(frame);
  rendition_ = frame.media.is_keyframe ? frame.media.rendition : rendition_;
  is_decodable_ = frame.sequence + 1 == position_->sequence;
  if (frame.media.track == Track::video && !frame.media.is_placeholder()) {
    listener_.handle_decode_only_frame(frame, now);
  }
}

bool FrameSequencer::needs_catch_up_frame(const Frame& frame) const {
  return uses_catch_up_ && frame.epoch >= position_->epoch && decoder_.accepts_frame(frame);
}

bool FrameSequencer::needs_decode_only_frame(const Frame& frame) const {
  if (!position_) {
    return frame.media.is_keyframe || decode_only_end_ == Position{frame.epoch, frame.sequence};
  }
  if (frame.epoch != position_->epoch) {
    return frame.epoch > position_->epoch && frame.media.is_keyframe;
  }
  // Unlike a fast start, these omit the audio, so their sequence numbers need not be consecutive.
  return lacks_first_keyframe_ && (frame.media.is_keyframe || decode_only_end_ == position_);
}

bool FrameSequencer::would_skip_frames(const Frame& frame) const {
  return position_ && Position{frame.epoch, frame.sequence} >
                          std::max(*position_, Position{frame.epoch, FrameSequence{}});
}

void FrameSequencer::start_sequence(const Position& first, TimePoint ingest_time, TimePoint now) {
  if (is_subscription_late_ && ingest_time - first_subscribe_time_ > max_join_delay &&
      first.sequence.value > 0) {
    add_unknown_gap(first.epoch, GapReason::failover, now);
  }
  position_ = first;
}

bool FrameSequencer::enter_epoch(const Epoch& epoch) {
  if (epoch > position_->epoch) {
    position_ = Position{epoch, {}};
    is_decodable_ = false;
    lacks_first_keyframe_ = true;
  }
  return epoch == position_->epoch;
}

void FrameSequencer::report_gap_before(FrameSequence end, GapReason reason, TimePoint now,
                                       bool is_disposable) {
  if (position_->sequence < end) {
    const FrameSequence first = std::exchange(position_->sequence, end);
    is_decodable_ = is_decodable_ && is_disposable;
    const Gap gap{stream_, position_->epoch, first, end - 1, reason, is_disposable};
    decoder_.add_gap(gap);
    listener_.handle_gap(gap, now);
  }
}

}  // namespace zephyr
