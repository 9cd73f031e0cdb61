#include "forwarding/frame_orderer.h"

#include <limits>

#include "base/slab.h"
#include "wire/media_codec.h"

namespace zephyr {
namespace {

/// A first packet with a lower sequence number has most likely overtaken the session's first
/// keyframe, as a small audio frame does when a datagram of that keyframe is lost.
constexpr FrameSequence session_start_end{8};

/// Frames are not evenly spaced, so a missing one is taken to be at most this much older than its
/// successor.
constexpr Duration max_assumed_frame_interval = 200ms;
/// Once a hole's first frame is this old, its last frames do not justify a longer stall.
constexpr Duration max_hole_age = 700ms;

}  // namespace

FrameOrderer::FrameOrderer(StreamId stream, std::vector<MediaEvent>& output)
    : stream_(stream), output_(output) {}

bool FrameOrderer::add_fragment(FrameFragment fragment, TimePoint ingest_time, TimePoint now) {
  if (!admit_position(fragment.epoch, fragment.sequence, now)) {
    return false;
  }
  SharedBytes content;
  if (fragment.fragment.count == 1 && slots_.empty()) {
    content = std::move(fragment.fragment.data);
  } else {
    Slot& slot = slots_.try_emplace(fragment.sequence, Slot{ingest_time}).first->second;
    if (slot.count == 0) {
      slot = {ingest_time};
    }
    auto* const buffer = std::get_if<FragmentBuffer>(&slot.content);
    if (buffer == nullptr || !buffer->add_fragment(std::move(fragment.fragment))) {
      return false;
    }
    if (!buffer->is_complete()) {
      advance_time(now);
      return true;
    }
    content = buffer->take_content();
    ingest_time = slot.ingest_time;
  }
  if (Result<MediaFrame> media = parse_media_frame(content)) {
    store_frame(
        make_slab_shared(Frame{stream_, epoch_, fragment.sequence, ingest_time, std::move(*media)}),
        now);
  } else {
    slots_[fragment.sequence] = {.ingest_time = ingest_time, .content = GapReason::expired};
    advance_time(now);
  }
  return true;
}

void FrameOrderer::add_frame(FramePtr frame, TimePoint now) {
  if (admit_position(frame->epoch, frame->sequence, now)) {
    store_frame(std::move(frame), now);
  }
}

void FrameOrderer::add_watermark(const Watermark& watermark, TimePoint time, TimePoint now) {
  if (!admit_position(watermark.epoch, watermark.end, now)) {
    return;
  }
  const ReceivedWatermark received{stream_, watermark, time};
  if (watermark.end > *next_sequence_) {
    const FrameSequence first = std::max(watermark.first_skipped, *next_sequence_);
    const Slot skipped{received.get_last_frame_time(), watermark.end - first,
                       watermark.skip_reason};
    Slot& slot = slots_.try_emplace(first, skipped).first->second;
    // A full link has shed the rest of the frame.
    if (std::holds_alternative<FragmentBuffer>(slot.content) &&
        watermark.end > watermark.first_skipped && watermark.skip_reason == GapReason::overload) {
      slot = skipped;
    } else if (std::holds_alternative<GapReason>(slot.content)) {
      slot.count = std::max(slot.count, skipped.count);
    } else {
      slots_.try_emplace(watermark.end, Slot{skipped.ingest_time, 0, watermark.skip_reason});
    }
  }
  if (watermark.state != SessionState::sending &&
      (!pending_watermark_ || pending_watermark_->time <= time)) {
    pending_watermark_ = std::make_unique<ReceivedWatermark>(received);
  }
  advance_time(now);
}

void FrameOrderer::advance_time(TimePoint now) {
  emit_slots({}, now);
}

TimePoint FrameOrderer::get_next_wakeup() const {
  if (slots_.empty()) {
    return never;
  }
  const auto& [sequence, slot] = *slots_.begin();
  if (sequence > *next_sequence_) {
    return compute_hole_expiry();
  }
  const TimePoint deadline = slot.ingest_time + relay_frame_deadline;
  const auto second = std::next(slots_.begin());
  return second == slots_.end() ? deadline
                                : std::min(deadline, second->second.ingest_time + max_hold_age);
}

TimePoint FrameOrderer::compute_hole_expiry() const {
  const auto& [sequence, slot] = *slots_.begin();
  if (std::holds_alternative<GapReason>(slot.content)) {
    return slot.ingest_time + max_hold_age;
  }
  const Duration interval =
      std::min(frame_interval_.estimate_interval_before({sequence, slot.ingest_time}),
               max_assumed_frame_interval);
  const auto missing_count =
      static_cast<int>(std::min<uint64_t>(sequence - *next_sequence_, max_slot_count));
  return slot.ingest_time + std::min({max_hold_age, relay_frame_deadline - interval,
                                      max_hole_age - missing_count * interval});
}

template <typename Visitor>
void FrameOrderer::visit_missing_ranges(Visitor visitor) const {
  FrameSequence first = std::max(reported_end_, next_sequence_.value_or(FrameSequence{}));
  for (const auto& [sequence, slot] : slots_) {
    const FrameSequence end =
        sequence + (std::holds_alternative<FragmentBuffer>(slot.content) ? 1 : 0);
    if (end > first && !visitor(FrameRange{first, end - first}, slot.ingest_time)) {
      return;
    }
    first = std::max(first, sequence + slot.count);
  }
}

std::vector<FrameRange> FrameOrderer::take_missing_ranges(TimePoint ingest_limit) {
  std::vector<FrameRange> ranges;
  visit_missing_ranges([&](FrameRange range, TimePoint ingest_time) {
    if (ingest_time > ingest_limit) {
      return false;
    }
    ranges.push_back(range);
    return true;
  });
  if (!ranges.empty()) {
    reported_end_ = ranges.back().first + ranges.back().count;
  }
  return ranges;
}

TimePoint FrameOrderer::find_oldest_missing_time() const {
  TimePoint oldest = never;
  visit_missing_ranges([&](FrameRange /*range*/, TimePoint ingest_time) {
    oldest = ingest_time;
    return false;
  });
  return oldest;
}

bool FrameOrderer::admit_position(const Epoch& epoch, FrameSequence sequence, TimePoint now) {
  if (!next_sequence_) {
    epoch_ = epoch;
    next_sequence_ = sequence < session_start_end ? FrameSequence{} : sequence;
  } else if (epoch > epoch_) {
    emit_slots({std::numeric_limits<uint64_t>::max()}, now);
    epoch_ = epoch;
    next_sequence_ = reported_end_ = {};
    is_start_open_ = false;
    frame_interval_ = {};
    pending_watermark_.reset();
  } else if (epoch == epoch_ && is_start_open_) {
    next_sequence_ = std::min(*next_sequence_, sequence);
  }
  return epoch == epoch_ && sequence >= *next_sequence_;
}

void FrameOrderer::store_frame(FramePtr frame, TimePoint now) {
  const FrameSequence sequence = frame->sequence;
  const FrameSequence wait_from =
      is_joining_ && frame->media.is_keyframe ? sequence : FrameSequence{};
  if (sequence == *next_sequence_) {
    emit_frame(std::move(frame), now);
  } else {
    const TimePoint ingest_time = frame->ingest_time;
    slots_[sequence] = {.ingest_time = ingest_time, .content = std::move(frame)};
  }
  emit_slots(wait_from, now);
}

void FrameOrderer::emit_slots(FrameSequence wait_from, TimePoint now) {
  while (!slots_.empty()) {
    auto& [sequence, slot] = *slots_.begin();
    const FrameSequence end = sequence + slot.count;
    if (end <= *next_sequence_) {
      slots_.erase(slots_.begin());
      continue;
    }
    const bool follows_hole = sequence > *next_sequence_;
    const bool is_blocked = follows_hole || std::holds_alternative<FragmentBuffer>(slot.content);
    if (is_blocked && *next_sequence_ >= wait_from && slots_.size() <= max_slot_count &&
        now < get_next_wakeup()) {
      break;
    }
    if (follows_hole && is_start_open_) {
      next_sequence_ = sequence;  // The earlier frames may precede the join.
    } else if (follows_hole) {
      emit_gap(sequence, GapReason::expired);
    } else if (auto* const frame = std::get_if<FramePtr>(&slot.content)) {
      emit_frame(std::move(*frame), now);
    } else {
      const auto* const reason = std::get_if<GapReason>(&slot.content);
      emit_gap(end, reason != nullptr ? *reason : GapReason::expired);
    }
  }
  if (pending_watermark_) {
    release_watermark(now);
  }
}

void FrameOrderer::release_watermark(TimePoint now) {
  const FrameSequence end = pending_watermark_->watermark.end;
  if (*next_sequence_ < end) {
    return;
  }
  // A node that has just joined may yet get the last frames, as the history of a new destination.
  const bool awaits_history =
      is_start_open_ && end.value > 0 &&
      now <= pending_watermark_->get_last_frame_time() + relay_frame_deadline;
  if (*next_sequence_ == end && !awaits_history) {
    is_start_open_ = false;
    output_.emplace_back(*pending_watermark_);
  }
  pending_watermark_.reset();
}

void FrameOrderer::emit_frame(FramePtr frame, TimePoint now) {
  const FrameSequence end = frame->sequence + 1;
  frame_interval_.add_sample({frame->sequence, frame->ingest_time});
  if (now > frame->ingest_time + relay_frame_deadline) {
    emit_gap(end, GapReason::expired);
    return;
  }
  is_start_open_ = false;
  is_joining_ = is_joining_ && !frame->media.is_keyframe;
  next_sequence_ = end;
  output_.emplace_back(std::move(frame));
}

void FrameOrderer::emit_gap(FrameSequence end, GapReason reason) {
  is_start_open_ = false;
  output_.emplace_back(Gap{stream_, epoch_, *next_sequence_, end - 1, reason});
  next_sequence_ = end;
}

}  // namespace zephyr
