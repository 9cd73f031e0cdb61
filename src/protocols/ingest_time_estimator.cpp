#include "protocols/ingest_time_estimator.h"

#include <algorithm>
#include <utility>

namespace zephyr {
namespace {

/// A socket that was left unread for this long may have blocked its sender.
constexpr Duration min_blocking_read_delay = 300ms;
/// The sender has caught up once a frame is at most this late.
constexpr Duration max_arrival_jitter = 100ms;
/// A sender is catching up while its least delay falls by `min_catch_up_step` per
/// `catch_up_timeout`, which exceeds the usual keyframe interval. The 5% by which ffmpeg speeds up
/// its input after a block are no backlog, and would take 20 times the pause.
constexpr Duration min_catch_up_step = 200ms;
/// After a stall, a fall of this size counts however long it has taken.
constexpr Duration min_slow_catch_up_step = 300ms;
constexpr Duration catch_up_timeout = 3s;
/// One full segment in a few hundred ends with a frame by chance.
constexpr int min_idle_read_count = 4;

}  // namespace

TimePoint IngestTimeEstimator::estimate_ingest_time(TimePoint arrival_time, Track track,
                                                    Duration decode_time, TimePoint now) {
  TimePoint ingest_time = arrival_time;
  std::optional<TimePoint>& origin_time = origin_times_[std::to_underlying(track)];
  if (!origin_time) {
    origin_time = origin_times_[1 - std::to_underlying(track)].value_or(arrival_time - decode_time);
  }
  if (const Duration age = now - arrival_time; age >= min_blocking_read_delay) {
    // An encoder whose clock stops while it is blocked never catches up, so without progress
    // the backlog lasts only as long as the pause did.
    last_step_.reset();
    missing_idle_read_count_ = min_idle_read_count;
    backlog_end_time_ = std::max(backlog_end_time_, now + age);
  } else if ((now < backlog_end_time_ || missing_idle_read_count_ > 0) &&
             arrival_time - (*origin_time + decode_time) > max_arrival_jitter) {
    ingest_time = *origin_time + decode_time;
    const Duration delay = arrival_time - ingest_time;
    last_step_ = last_step_.value_or(CatchUpStep{now, delay});
    if (last_step_->delay - delay >=
        (now - last_step_->time <= catch_up_timeout ? min_catch_up_step : min_slow_catch_up_step)) {
      last_step_ = {now, delay};
      backlog_end_time_ = std::max(backlog_end_time_, now + catch_up_timeout);
    }
  } else {
    origin_time = arrival_time - decode_time;
    backlog_end_time_ = TimePoint::min();
    missing_idle_read_count_ = 0;
  }
  last_ingest_time_ = std::max(last_ingest_time_, ingest_time);
  return last_ingest_time_;
}

void IngestTimeEstimator::record_read_end(bool has_partial_frame) {
  if (!has_partial_frame) {
    missing_idle_read_count_ = std::max(missing_idle_read_count_ - 1, 0);
  } else if (missing_idle_read_count_ > 0) {
    missing_idle_read_count_ = min_idle_read_count;
  }
}

}  // namespace zephyr
