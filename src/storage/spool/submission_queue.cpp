#include "storage/spool/submission_queue.h"

#include <spdlog/spdlog.h>

#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

constexpr size_t max_loading_segment_count = 32;
/// No segment is loaded while this many, or this many bytes, wait for a store.
constexpr size_t max_loaded_segment_count = 512;
constexpr size_t max_loaded_bytes = size_t{64} << 20;
constexpr Duration resubmission_delay = 1s;
/// Shorter than the time that a stopping relay has for its last webhooks.
constexpr Duration stop_write_timeout = 500ms;

Result<SharedBytes> truncate_segment(const SharedBytes& bytes, size_t frame_count) {
  const Result<Segment> segment = parse_segment(bytes);
  if (!segment) {
    return std::unexpected(segment.error());
  }
  SegmentBuilder builder;
  for (const MediaFrame& frame :
       std::span(segment->frames).first(std::min(frame_count, segment->frames.size()))) {
    std::ignore = builder.try_add_frame(frame);
  }
  return builder.encode_segment(segment->header.id);
}

SpoolFile describe_proven_file(const SegmentId& id, const SubmissionQueue::Submission& submission) {
  return {{id}, submission.name, submission.epoch, SpoolState::proven};
}

}  // namespace

void SubmissionQueue::submit_segment(const SegmentId& id, SharedBytes bytes, Submission submission,
                                     TimePoint now) {
  if (spool_.is_deleted(submission.name, id)) {
    submission.callback(id.index, SegmentOutcome::deleted);
    return;
  }
  start_attempt(std::make_shared<Attempt>(Attempt{id, std::move(submission), std::move(bytes)}),
                now);
}

void SubmissionQueue::start_attempt(const std::shared_ptr<Attempt>& attempt, TimePoint now) {
  const auto report_outcome = [this, attempt, now](uint32_t index, SegmentOutcome outcome) {
    // The callback has no current time, which only a running queue needs.
    if (index == attempt->id.index && is_stopped_) {
      handle_outcome(*attempt, outcome, now);
    } else if (index == attempt->id.index && !attempt->bytes.empty()) {
      broadcasts_.add_pending_segment(attempt->id);
      timers_.schedule_timer(TimePoint::min(), [this, attempt, outcome](TimePoint time) {
        handle_outcome(*attempt, outcome, time);
        broadcasts_.remove_pending_segment(attempt->id, time);
      });
    }
    if (outcome != SegmentOutcome::lost && outcome != SegmentOutcome::conflict) {
      attempt->submission.callback(index, outcome);
    }
  };
  replicator_.replicate_segment({attempt->submission.name, attempt->id, attempt->bytes},
                                attempt->submission.placement, report_outcome, now);
}

void SubmissionQueue::handle_outcome(Attempt& attempt, SegmentOutcome outcome, TimePoint now) {
  if (attempt.bytes.empty()) {
    return;
  }
  if (outcome == SegmentOutcome::store_failed) {
    if (!std::exchange(attempt.is_spooled, true)) {
      spool_.save_segment(describe_proven_file(attempt.id, attempt.submission), attempt.bytes, now);
    }
    return;
  }
  if (outcome == SegmentOutcome::lost) {
    requeue_segment(attempt, now);
  } else {
    spool_.get_journal().release_segment(attempt.id);
    if (outcome == SegmentOutcome::conflict) {
      spool_.recover_segment({attempt.id}, now);
    } else {
      spool_.remove_segment({attempt.id}, now);
    }
  }
  attempt.bytes = {};
  if (const auto loaded = loaded_sizes_.extract(attempt.id)) {
    loaded_bytes_ -= loaded.mapped();
    load_segments(now);
  }
}

void SubmissionQueue::requeue_segment(const Attempt& attempt, TimePoint now) {
  const SegmentId& id = attempt.id;
  if (attempt.is_spooled && spool_.is_refused({id})) {
    abandon_segment(id, attempt.submission, now);
    return;
  }
  // Also while the write is in progress, so that a hung disk keeps no segment from the other
  // stores.
  if (waiting_.try_emplace(id, WaitingSegment{attempt.submission}).second) {
    loadable_ids_.insert(id);
    resume_time_ = now + resubmission_delay;
    timers_.schedule_timer(resume_time_, std::bind_front(&SubmissionQueue::load_segments, this));
  }
  if (attempt.is_spooled && (spool_.is_synced({id}) || (spool_.is_writing({id}) && !is_stopped_))) {
    return;
  }
  const auto timeout = std::make_shared<TimerQueue::TimerId>();
  if (is_stopped_) {
    // The process does not wait for a hung disk. A later success still keeps the segment. The first
    // timer supplies the current time, which `now` is not.
    *timeout = timers_.schedule_timer(now, [this, timeout, attempt](TimePoint time) {
      *timeout = timers_.schedule_timer(time + stop_write_timeout, [attempt](TimePoint) {
        attempt.submission.callback(attempt.id.index, SegmentOutcome::lost);
      });
    });
  }
  const auto handle_result = [this, id, submission = attempt.submission, timeout](bool is_synced,
                                                                                  TimePoint time) {
    timers_.cancel_timer(*timeout);
    if (!is_synced && loadable_ids_.erase(id) != 0) {
      waiting_.erase(id);
      abandon_segment(id, submission, time);
    }
  };
  spool_.save_segment(describe_proven_file(id, attempt.submission), attempt.bytes, now,
                      handle_result);
}

void SubmissionQueue::abandon_segment(const SegmentId& id, const Submission& submission,
                                      TimePoint now) {
  spool_.abandon_segment({id}, now);
  submission.callback(id.index, SegmentOutcome::lost);
}

void SubmissionQueue::submit_spooled_segment(const SegmentId& id,
                                             std::optional<size_t> proven_frame_count,
                                             Submission submission, TimePoint now) {
  if (!proven_frame_count) {
    spool_.prove_segment({id}, now);
  }
  if (waiting_.try_emplace(id, WaitingSegment{std::move(submission), proven_frame_count}).second) {
    loadable_ids_.insert(id);
    load_segments(now);
  }
}

void SubmissionQueue::load_segments(TimePoint now) {
  while (!is_stopped_ && now >= resume_time_ && !loadable_ids_.empty() &&
         loading_count_ < max_loading_segment_count &&
         loading_count_ + loaded_sizes_.size() < max_loaded_segment_count &&
         loaded_bytes_ < max_loaded_bytes) {
    const SegmentId id = loadable_ids_.extract(loadable_ids_.begin()).value();
    ++loading_count_;
    spool_.load_segment({id}, std::bind_front(&SubmissionQueue::handle_loaded_segment, this, id),
                        now);
  }
}

void SubmissionQueue::handle_loaded_segment(const SegmentId& id, Result<SharedBytes> bytes,
                                            TimePoint now) {
  --loading_count_;
  if (is_stopped_) {
    return;
  }
  if (!bytes && bytes.error().is_temporary) {
    if (unreadable_ids_.empty()) {
      spdlog::warn("spooled segments wait for another read: {}", bytes.error().message);
      timers_.schedule_timer(now + resubmission_delay, [this](TimePoint time) {
        loadable_ids_.merge(std::exchange(unreadable_ids_, {}));
        load_segments(time);
      });
    }
    unreadable_ids_.insert(id);
    load_segments(now);
    return;
  }
  auto [submission, proven_frame_count] = std::move(waiting_.extract(id).mapped());
  if (bytes && proven_frame_count) {
    bytes = truncate_segment(*bytes, *proven_frame_count);
  }
  if (spool_.is_deleted(submission.name, id)) {
    submission.callback(id.index, SegmentOutcome::deleted);
  } else if (bytes) {
    // Keeps the broadcast open between the spool and the `Replicator`.
    broadcasts_.add_pending_segment(id);
    if (proven_frame_count) {
      spool_.recover_segment({id}, now);
    }
    loaded_bytes_ += loaded_sizes_.try_emplace(id, bytes->size()).second ? bytes->size() : 0;
    start_attempt(std::make_shared<Attempt>(Attempt{id, std::move(submission), std::move(*bytes),
                                                    /*is_spooled=*/!proven_frame_count}),
                  now);
    broadcasts_.remove_pending_segment(id, now);
  } else if (spool_.contains({id})) {
    // Otherwise a repeated upload has stored the segment.
    spdlog::error("spooled segment {} of stream {} is lost: {}", format_segment_id(id),
                  submission.name.get_text(), bytes.error().message);
    abandon_segment(id, submission, now);
  }
  load_segments(now);
}

}  // namespace zephyr::storage
