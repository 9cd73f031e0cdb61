#include "storage/spool/spooling_segmenter.h"

#include <algorithm>

namespace zephyr::storage {

SpoolingSegmenter::SpoolingSegmenter(const StorageConfig& config, TimerQueue& timers, Spool& spool,
                                     SpoolFile first_file, Sink sink, ProofSink proof_sink)
    : timers_(timers),
      spool_(spool),
      first_file_(std::move(first_file)),
      sink_(std::move(sink)),
      proof_sink_(std::move(proof_sink)),
      segmenter_(config, first_file_.key.id.index,
                 std::bind_front(&SpoolingSegmenter::handle_segment, this)) {}

SpoolKey SpoolingSegmenter::get_key(uint32_t index, bool is_context) const {
  SpoolKey key{first_file_.key.id, is_context};
  key.id.index = index;
  return key;
}

void SpoolingSegmenter::add_frame(const PublishFrame& frame, TimePoint now) {
  segmenter_.add_frame(frame, now);
  journal_open_segment(now);
}

void SpoolingSegmenter::journal_open_segment(TimePoint now) {
  if (const SegmentBuilder& segment = segmenter_.get_open_segment();
      !segment.get_frames().empty()) {
    spool_.get_journal().append_frames(first_file_, get_key(segmenter_.get_open_index()).id,
                                       segment, now);
  }
}

void SpoolingSegmenter::finish_session(TimePoint now) {
  timers_.cancel_timer(std::exchange(spool_timer_, {}));
  start_spooling(now);
  segmenter_.finish_session(now);
  is_spooling_ = false;
}

void SpoolingSegmenter::hold_frame(const PublishFrame& frame, TimePoint arrival_time,
                                   TimePoint now) {
  if (is_spooling_) {
    add_held_frame(frame, arrival_time, now);
  } else {
    delayed_frames_.emplace_back(frame, arrival_time);
  }
  if (spool_timer_ == TimerQueue::TimerId()) {
    spool_timer_ = timers_.schedule_timer(
        arrival_time + spool_delay, std::bind_front(&SpoolingSegmenter::save_open_segment, this));
  }
}

void SpoolingSegmenter::start_spooling(TimePoint now) {
  if (delayed_frames_.empty()) {
    return;
  }
  if (!segmenter_.get_open_segment().get_frames().empty()) {
    context_key_ = get_key(segmenter_.get_open_index(), /*is_context=*/true);
    save_segment(*context_key_, segmenter_.get_open_segment(), now);
    segmenter_.finish_session(now);
  }
  is_spooling_ = true;
  for (const auto& [frame, arrival_time] : std::exchange(delayed_frames_, {})) {
    add_held_frame(frame, arrival_time, now);
  }
}

void SpoolingSegmenter::add_held_frame(const PublishFrame& frame, TimePoint arrival_time,
                                       TimePoint now) {
  // A segment that the frame completes does not contain it.
  segmenter_.add_frame(frame, now);
  open_arrival_times_.push_back(arrival_time);
}

void SpoolingSegmenter::handle_segment(uint32_t index, const SegmentBuilder& segment,
                                       TimePoint now) {
  if (!is_spooling_) {
    sink_(index, segment, now);
    return;
  }
  held_segments_.push_back({index, std::exchange(open_arrival_times_, {})});
  save_segment(get_key(index), segment, now);
}

void SpoolingSegmenter::save_open_segment(TimePoint now) {
  spool_timer_ = {};
  start_spooling(now);
  save_segment(get_key(segmenter_.get_open_index()), segmenter_.get_open_segment(), now);
}

void SpoolingSegmenter::save_segment(const SpoolKey& key, const SegmentBuilder& segment,
                                     TimePoint now) {
  spool_.save_segment({key, first_file_.name, first_file_.epoch}, segment.encode_segment(key.id),
                      now);
}

void SpoolingSegmenter::restore_segment(const SpoolKey& key, TimePoint boot_time) {
  if (!key.is_context) {
    held_segments_.push_back({key.id.index, {boot_time}});
  } else if (const std::optional<SpoolKey> outdated_key = std::exchange(context_key_, key)) {
    spool_.remove_segment(*outdated_key, boot_time);
  }
}

void SpoolingSegmenter::resolve_held_frames(TimePoint end_time, TimePoint now, bool discards_rest) {
  timers_.cancel_timer(std::exchange(spool_timer_, {}));
  // The file of the open segment stays until a store has the complete one.
  is_spooling_ = false;
  open_arrival_times_ = {};
  journal_open_segment(now);
  for (const auto& [frame, arrival_time] : std::exchange(delayed_frames_, {})) {
    add_frame(frame, now);
  }
  if (const std::optional<SpoolKey> key = std::exchange(context_key_, std::nullopt)) {
    if (!discards_rest && !held_segments_.empty() &&
        held_segments_.front().arrival_times.back() >= end_time) {
      spool_.recover_segment(*key, now);
    } else {
      spool_.remove_segment(*key, now);
    }
  }
  for (const auto& [index, times] : std::exchange(held_segments_, {})) {
    const size_t proven_count = std::ranges::lower_bound(times, end_time) - times.begin();
    if (discards_rest && proven_count < times.size()) {
      spool_.forbid_recovery(get_key(index));
    }
    if (proven_count == 0) {
      spool_.recover_segment(get_key(index), now);
    } else {
      proof_sink_(index, proven_count < times.size() ? std::optional(proven_count) : std::nullopt,
                  now);
    }
  }
}

void SpoolingSegmenter::discard_held_frames(TimePoint now) {
  for (const HeldSegment& segment : std::exchange(held_segments_, {})) {
    spool_.remove_segment(get_key(segment.index), now);
  }
  spool_.remove_segment(get_key(segmenter_.get_open_index()), now);
}

}  // namespace zephyr::storage
