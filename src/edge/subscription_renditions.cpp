// How a `Subscription` moves between renditions.
#include "edge/live_stream.h"
#include "edge/write_scheduler.h"

namespace zephyr {
namespace {

/// The subscriptions of a room. A swipe has two, and more than these are no player's.
constexpr size_t min_room_size = 3;
constexpr size_t max_room_size = 9;

/// Returns the lower rendition that a new stream of `target` will probably start in, or 0.
RenditionIndex select_anticipated_rendition(const WriteTarget& target,
                                            const DownlinkBudget& budget) {
  const bool is_room_on_phone =
      target.subscription_count >= min_room_size && target.subscription_count <= max_room_size &&
      budget.get_estimate().min_round_trip >= DownlinkBudget::min_radio_round_trip;
  return target.anticipated_rendition == 0 && is_room_on_phone ? max_rendition_count - 1
                                                               : target.anticipated_rendition;
}

}  // namespace

void Subscription::update_switcher(DownlinkBudget& budget) {
  const TimePoint now = budget.get_time();
  if (is_fast_start_pending_ && is_adaptive_ && !switcher_ && !stream_->get_newest_position()) {
    if (const RenditionIndex rendition = select_anticipated_rendition(target_, budget);
        rendition > 0) {
      switcher_ = std::make_unique<RenditionSwitcher>(*this);
      switcher_->anticipate_rendition(stream_->open_rendition(rendition), now);
    }
  }
  if (stream_->get_rendition_count() > 1 && is_adaptive_ && !switcher_) {
    switcher_ = std::make_unique<RenditionSwitcher>(*this);
  }
  update_load(budget);
  if (switcher_) {
    // A lower bound of the rate counts only on a connection that has been too slow before.
    const bool limits_catch_up =
        is_fast_start_pending_ && (budget.has_capacity() || target_.anticipated_rendition > 0);
    switcher_->update_candidate(
        *stream_, budget,
        has_picture_ || (is_fast_start_pending_ && catch_up_.decoder.has_keyframe()),
        limits_catch_up);
    fall_back_to_main_stream(now);
    // The other subscriptions must not count on the rate that a new candidate will take.
    update_load(budget);
  }
}

void Subscription::update_load(DownlinkBudget& budget) {
  target_.load.add_load(std::exchange(load_, {}), -1);
  budget.set_competing_load(target_.load);
  budget.set_subscription_count(std::max<size_t>(target_.subscription_count, 1));
  if (target_.subscription_count > 1 && prefetch_ == PrefetchMode::none &&
      stream_->get_flow().get_state() == FlowState::flowing) {
    load_ = switcher_ ? switcher_->estimate_load(*stream_)
                      : DownlinkLoad{stream_->get_rate_meter().compute_rate().bytes_per_second};
    target_.load.add_load(load_, 1);
  }
}

void Subscription::try_start_in_lower_rendition(const DownlinkBudget& budget) {
  const TimePoint now = budget.get_time();
  LiveStream* const candidate = switcher_ ? switcher_->get_candidate() : nullptr;
  if (candidate != nullptr && candidate->get_rendition() > stream_->get_rendition() &&
      !candidate->request_fast_start(now).empty()) {
    if (budget.has_capacity()) {
      target_.anticipated_rendition = candidate->get_rendition_count() - 1;
    }
    enter_candidate(candidate->find_start_index(now).value_or(candidate->get_end_index()), now);
  }
}

bool Subscription::try_switch_rendition(const DownlinkBudget& budget) {
  if (switcher_->get_candidate() == nullptr) {
    return true;
  }
  const LiveStream::Entry& entry = stream_->get_entry(cursor_);
  const auto* frame = std::get_if<StreamFrame>(&entry);
  const FramePosition last = get_last_position(entry);
  const TimePoint now = budget.get_time();
  if (const auto index = !next_ && switcher_->awaits_first_rendition(now)
                             ? switcher_->get_candidate()->find_start_index(now)
                             : switcher_->find_keyframe(next_.value_or(last), last)) {
    enter_candidate(*index, now);
    return true;
  }
  return frame == nullptr || !switcher_->should_hold(*stream_, *frame->frame, budget);
}

void Subscription::fall_back_to_main_stream(TimePoint now) {
  if (switcher_->get_candidate() == nullptr || cursor_ < stream_->get_end_index()) {
    return;
  }
  if (const auto index = switcher_->find_fallback(*stream_, next_.value_or(FramePosition{}))) {
    enter_candidate(*index, now);
  }
}

void Subscription::enter_candidate(uint64_t index, TimePoint now) {
  const StreamStateChanged state = stream_->get_state();
  const bool is_state_written = state_version_ == stream_->get_state_version();
  stream_ = &switcher_->complete_switch(*stream_, now);
  if (uses_catch_up_) {
    stream_->keep_groups();
  }
  cursor_ = index;
  switch_presentation_time_ = Duration::max();
  // Each rendition gets the same states, but not at the same time.
  const StreamStateChanged& new_state = stream_->get_state();
  const auto order =
      std::tie(new_state.epoch, new_state.state) <=> std::tie(state.epoch, state.state);
  state_version_ = order < 0 || (order == 0 && is_state_written) ? stream_->get_state_version() : 0;
  if (awaited_frame_ == AwaitedFrame::none) {
    awaited_frame_ = AwaitedFrame::video_keyframe;
  }
}

bool Subscription::is_leading_picture(const MediaFrame& frame) const {
  return switch_presentation_time_ && *switch_presentation_time_ != Duration::max() &&
         frame.track == Track::video && !frame.is_keyframe && !frame.is_placeholder() &&
         frame.decode_time + frame.composition_offset < *switch_presentation_time_;
}

}  // namespace zephyr
