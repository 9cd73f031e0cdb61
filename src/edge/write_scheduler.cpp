#include "edge/write_scheduler.h"

#include <algorithm>
#include <ranges>

#include "base/prefetch_group.h"
#include "edge/exception_guard.h"
#include "edge/live_stream.h"

namespace zephyr {
namespace {

/// The adaptive delay rises above the first utilization and falls below the second.
constexpr double high_utilization = 0.5;
constexpr double low_utilization = 0.3;
constexpr Duration min_delay = 1ms;

/// A worker that coalesces writes also runs only this many times per delay. Each wake-up, its own
/// and the core's, then serves many sockets with warm caches.
constexpr int iterations_per_delay = 25;
constexpr Duration min_batch_interval = 250us;
constexpr Duration max_batch_interval = 4ms;

/// From this rate on, waking for single frames costs the worker and the control thread more than
/// the frames do, so the worker coalesces at any utilization.
constexpr double high_frames_per_second = 8000;
/// The state of fewer streams stays in the cache, so their latency matters more than the saving.
constexpr size_t min_batched_stream_count = 1000;
constexpr Duration high_frame_rate_delay = 15ms;
constexpr int high_frame_rate_iterations_per_delay = 5;

/// A session's write and its feedback cost as much as 25 KB of media, and wake a phone's radio. So
/// an edge makes this many per second at most, until their interval is the maximum delay. See
/// journal/phone-cost.md.
constexpr int64_t session_writes_per_second = 3000;
/// Frames with audio are further apart than this, so a shorter interval would save few writes.
constexpr Duration min_session_interval = 15ms;

/// Coalescing ends this long before a frame expires, which covers a busy worker's lateness.
constexpr Duration coalescing_margin = 75ms;

/// A worker completes about this many writes in one slot.
constexpr Duration slot_duration = 1ms;
constexpr size_t max_slot_target_count = 100;
/// An earlier write coalesces less, so under overload the advance must not grow further.
constexpr int max_advance_divisor = 4;

/// Of a `Connection`.
constexpr size_t typical_target_bytes = 1024;

}  // namespace

void WriteTarget::add_ready_subscription(Subscription& subscription, TimePoint time) {
  if (subscription_count > 1 && ready_addresses_.size() < subscription_count) {
    ready_addresses_.push_back(&subscription);
  }
  ready_subscriptions_.push_back(subscription);
  schedule_flush(time);
}

void WriteTarget::add_paced_subscription(Subscription& subscription, TimePoint time) {
  paced_subscriptions_.push_back(subscription);
  schedule_flush(time);
}

TimePoint WriteTarget::compute_write_time(LiveStream& stream, TimePoint ingest_time,
                                          TimePoint last_delivery_time, TimePoint now) {
  if (reservation && last_delivery_time != TimePoint::min()) {
    reservation->mark_active();
  }
  if (!is_session_) {
    return scheduler_.compute_flush_time(ingest_time, now, downlink_delay_);
  }
  const Duration keyframe_delay = from_seconds(stream.get_rate_meter().get_keyframe_bytes() /
                                               std::max(downlink_bytes_per_second_, 1.0));
  const Duration slack = ingest_time + relay_frame_deadline - coalescing_margin - downlink_delay_ -
                         keyframe_delay - now;
  // The other half of the slack absorbs a stall of the radio, and a loss at the end of a write,
  // which only the next write reveals.
  const TimePoint time = std::max(
      now, std::min(last_delivery_time + scheduler_.get_session_interval(), now + slack / 2));
  write_interval_ = time == now ? Duration::zero() : time - last_delivery_time;
  // A session with several streams would be written with each of their groups.
  return time > now && subscription_count == 1 ? stream.align_write_time(time, write_interval_, now)
                                               : time;
}

void WriteTarget::collect_output(OutputBatch& output, size_t max_byte_count,
                                 const DownlinkEstimate& downlink, TimePoint now) {
  // A transport that writes ahead of its flush may have cancelled that.
  resume_paced_subscriptions();
  DownlinkBudget budget(downlink, now);
  for (size_t count = 0; !ready_subscriptions_.empty() && output.get_byte_count() < max_byte_count;
       ++count) {
    if (count % prefetch_group_size == 0 && count < std::max<size_t>(ready_addresses_.size(), 1)) {
      prefetch_ready_subscriptions(std::span(ready_addresses_).subspan(count));
    }
    Subscription& subscription = ready_subscriptions_.front();
    ready_subscriptions_.pop_front();
    if (!subscription.write_pending(output, max_byte_count, budget)) {
      ready_subscriptions_.push_back(subscription);
    }
  }
  ready_addresses_.clear();
  is_pacing_ = budget.has_paced_frames();
  downlink_delay_ = budget.predict_delay(0) + downlink.repair_delay + downlink.min_round_trip;
  downlink_bytes_per_second_ = downlink.bytes_per_second;
}

void WriteTarget::prefetch_ready_subscriptions(std::span<const void* const> addresses) const {
  for (const void* address : addresses | std::views::take(prefetch_group_size)) {
    prefetch_bytes(address, sizeof(Subscription));
  }
  PrefetchGroup<const Subscription*> subscriptions;
  for (auto subscription = ready_subscriptions_.begin();
       subscription != ready_subscriptions_.end() && subscriptions.size() < prefetch_group_size;
       ++subscription) {
    subscriptions.push_back(&*subscription);
  }
  Subscription::prefetch_writes(subscriptions);
}

void WriteTarget::schedule_flush(TimePoint time) {
  if (is_linked()) {
    if (flush_time_ <= time) {
      return;
    }
    unlink();
  }
  flush_time_ = time;
  scheduler_.add_target(*this);
}

bool WriteTarget::try_flush_by(TimePoint time, TimePoint now) {
  // A flush may be early by the batch interval, so a shorter timer would fire repeatedly.
  if (const Duration interval = scheduler_.get_session_interval();
      interval >= min_session_interval && time >= now + interval && subscription_count > 0) {
    schedule_flush(time);
  }
  return is_linked() && flush_time_ <= time;
}

WriteScheduler::WriteScheduler(const EdgeConfig& config)
    : is_adaptive_(!config.write_delay),
      max_delay_(config.max_write_delay),
      delay_(config.write_delay.value_or(Duration::zero())) {}

void WriteScheduler::record_utilization(double utilization, double frames_per_second,
                                        size_t stream_count) {
  if (!is_adaptive_) {
    return;
  }
  if (utilization > high_utilization) {
    delay_ = std::min(delay_ + delay_ / 2 + min_delay, max_delay_);
  } else if (utilization < low_utilization) {
    delay_ = delay_ > min_delay ? delay_ - delay_ / 8 : Duration::zero();
  }
  has_high_frame_rate_ =
      frames_per_second >= high_frames_per_second && stream_count >= min_batched_stream_count;
  if (has_high_frame_rate_) {
    delay_ = std::min(std::max(delay_, high_frame_rate_delay), max_delay_);
  }
}

void WriteScheduler::record_session_count(size_t viewer_count) {
  const Duration interval =
      Duration(1s) * static_cast<int64_t>(viewer_count) / session_writes_per_second;
  session_interval_ = is_adaptive_ && interval >= min_session_interval
                          ? std::min(interval, max_delay_)
                          : Duration::zero();
}

Duration WriteScheduler::get_batch_interval() const {
  const Duration interval = std::max(
      delay_ / (has_high_frame_rate_ ? high_frame_rate_iterations_per_delay : iterations_per_delay),
      session_interval_ / iterations_per_delay);
  return interval < min_batch_interval ? Duration::zero() : std::min(interval, max_batch_interval);
}

TimePoint WriteScheduler::compute_flush_time(TimePoint ingest_time, TimePoint now,
                                             Duration downlink_delay) const {
  // An older frame has crossed the backbone, so its age is not this worker's doing.
  const bool was_read_late = now - ingest_time < read_interval_ * 3 / 2;
  const TimePoint time = (was_read_late ? std::min(ingest_time, now) : now) + delay_;
  return std::max(
      now, std::min(time, ingest_time + relay_frame_deadline - coalescing_margin - downlink_delay));
}

void WriteScheduler::add_target(WriteTarget& target) {
  // The bound keeps the arithmetic on `TimePoint::min()` from overflowing.
  const TimePoint time = std::max(target.flush_time_, TimePoint::min() + 1h);
  const TimePoint latest_slot = std::chrono::floor<std::chrono::milliseconds>(time);
  const auto latest = slots_.try_emplace(latest_slot).first;
  // A large audience starts early, so that its last viewer is served on time.
  auto slot = latest;
  while (slot->second.added_count >= max_slot_target_count) {
    if (latest_slot - slot->first >= delay_ / max_advance_divisor) {
      slot = latest;
      break;
    }
    slot = slots_.try_emplace(slot, slot->first - slot_duration);
  }
  ++slot->second.added_count;
  slot->second.targets.push_back(target);
}

bool WriteScheduler::flush_next(TimePoint now, Duration lookahead) {
  while (get_next_wakeup() <= now + lookahead) {
    TargetList& targets = slots_.begin()->second.targets;
    if (targets.empty()) {
      slots_.erase(slots_.begin());
      continue;
    }
    WriteTarget& target = targets.front();
    targets.pop_front();
    // The next calls then find their state in the cache.
    if (!targets.empty()) {
      targets.front().prefetch_subscription();
      if (const auto second = std::next(targets.begin()); second != targets.end()) {
        prefetch_bytes(&*second, typical_target_bytes);
      }
    }
    target.resume_paced_subscriptions();
    if (const Result<void> result = run_client_task([&] { target.flush_output(now); }); !result) {
      target.close_target(result.error().message);
    }
    return true;
  }
  return false;
}

TimePoint WriteScheduler::get_next_wakeup() const {
  return slots_.empty() ? never : slots_.begin()->first;
}

}  // namespace zephyr
