#include "edge/rendition_switcher.h"

#include "base/late_join.h"
#include "edge/live_stream.h"

namespace zephyr {
namespace {

constexpr Duration selection_interval = 50ms;
/// A keyframe costs every viewer bandwidth, so a move up first waits this long for a scheduled one.
constexpr Duration scheduled_keyframe_timeout = 3s;
/// A frame waits for a candidate that lags by up to this much, if that leaves it `min_hold_slack`.
constexpr Duration max_candidate_lag = 120ms;
constexpr Duration min_hold_slack = 100ms;
/// The longest round trip to an ingest node, and a retransmission.
constexpr Duration max_first_rendition_delay = 600ms;

/// True if `stream` has had no frame at all or of the session that the directory names, or its
/// frames are overdue. The session may lack the rendition, or a relay on its path may not know
/// renditions.
bool may_have_ceased(const LiveStream& stream) {
  const std::optional<FramePosition>& newest = stream.get_newest_position();
  return stream.get_flow().get_state() == FlowState::overdue || !newest ||
         stream.get_state().epoch > newest->epoch;
}

}  // namespace

RenditionSwitcher::~RenditionSwitcher() {
  set_candidate(nullptr, {});
  release_anticipated_rendition();
}

void RenditionSwitcher::anticipate_rendition(LiveStream& stream, TimePoint now) {
  anticipated_ = &stream;
  stream.add_viewer(/*is_resuming=*/false, now);
  stream.request_fast_start(now);
}

void RenditionSwitcher::release_anticipated_rendition() {
  if (anticipated_ != nullptr) {
    std::exchange(anticipated_, nullptr)->remove_viewer();
  }
}

void RenditionSwitcher::update_candidate(LiveStream& current, const DownlinkBudget& budget,
                                         bool has_picture, bool limits_catch_up) {
  const TimePoint now = budget.get_time();
  const RenditionIndex index = current.get_rendition();
  has_picture_ = has_picture;
  is_fallback_ = index > 0 && may_have_ceased(current);
  first_frame_deadline_ = std::min(first_frame_deadline_, now + max_join_delay);
  is_first_frame_overdue_ = !current.get_newest_position() && now >= first_frame_deadline_;
  if (is_fallback_) {
    set_candidate(&current.open_rendition(0), now);
    // If `current` resumes, the selection must replace this candidate before its next keyframe.
    next_selection_time_ = TimePoint::min();
    return;
  }
  // The group of pictures, which shows the rate, can arrive just after the first frame.
  if (now < next_selection_time_ && has_picture) {
    return;
  }
  next_selection_time_ = now + selection_interval;
  RenditionIndex selected = index;
  if (index > 0 || budget.has_capacity() || !has_picture) {
    measure_ratios(current);
    const StreamRate rate = current.get_rate_meter().compute_rate();
    const RenditionIndex count = current.get_rendition_count();
    selected = has_picture ? selector_.select_rendition(budget, index, count, rate)
                           : selector_.select_first_rendition(
                                 budget, index, count, rate,
                                 limits_catch_up ? current.get_group_bytes() : 0,
                                 anticipated_ != nullptr ? 0us : 2 * rate.keyframe_age);
  }
  if (anticipated_ != nullptr && selected > index &&
      anticipated_->get_rendition() < current.get_rendition_count()) {
    selected = std::max(selected, anticipated_->get_rendition());
  }
  LiveStream* const previous_candidate = candidate_;
  set_candidate(selected == index ? nullptr : &current.open_rendition(selected), now);
  if (has_picture || index > 0 || (selected == index && current.get_group_bytes() > 0)) {
    release_anticipated_rendition();
  }
  if (candidate_ != previous_candidate) {
    keyframe_request_time_ = selected > index ? now : now + scheduled_keyframe_timeout;
    if (!has_picture && selected > index) {
      first_rendition_deadline_ = now + max_first_rendition_delay;
    }
  }
  if (candidate_ != nullptr && now >= keyframe_request_time_) {
    keyframe_request_time_ = now + scheduled_keyframe_timeout;
    candidate_->request_recovery_keyframe(now);
  }
}

void RenditionSwitcher::measure_ratios(const LiveStream& current) {
  // A wrong ratio would stay for as long as this worker does not carry the other rendition.
  if (!current.get_rate_meter().is_settled()) {
    return;
  }
  const double current_rate = current.get_rate_meter().compute_rate().bytes_per_second;
  for (RenditionIndex index = 0; index < current.get_rendition_count(); ++index) {
    const LiveStream* const stream = current.find_rendition(index);
    if (stream == nullptr || stream == &current || !stream->get_rate_meter().is_settled()) {
      continue;
    }
    if (const double rate = stream->get_rate_meter().compute_rate().bytes_per_second;
        rate > 0 && current_rate > 0) {
      selector_.record_ratio(index, current.get_rendition(), rate / current_rate);
    }
  }
}

void RenditionSwitcher::set_candidate(LiveStream* candidate, TimePoint now) {
  if (candidate == candidate_) {
    return;
  }
  if (candidate_ != nullptr) {
    unlink();
    candidate_->remove_viewer();
  }
  candidate_ = candidate;
  first_rendition_deadline_ = TimePoint::min();
  if (candidate_ != nullptr) {
    candidate_->add_viewer(/*is_resuming=*/false, now);
    candidate_->add_switcher(*this);
  }
}

StreamRate RenditionSwitcher::estimate_next_rate(const LiveStream& current) const {
  const RenditionIndex index = current.get_rendition();
  return selector_.estimate_rate(
      candidate_ == nullptr ? index : std::max(index, candidate_->get_rendition()), index,
      current.get_rate_meter().compute_rate());
}

DownlinkLoad RenditionSwitcher::estimate_load(const LiveStream& current) const {
  const RenditionIndex index = current.get_rendition();
  const RenditionIndex highest =
      candidate_ == nullptr ? index : std::min(index, candidate_->get_rendition());
  const double rate =
      selector_.estimate_rate(highest, index, current.get_rate_meter().compute_rate())
          .bytes_per_second;
  if (highest + 1 < current.get_rendition_count()) {
    return {.reducible_bytes_per_second = rate, .reducible_count = 1};
  }
  return {.fixed_bytes_per_second = rate};
}

std::optional<uint64_t> RenditionSwitcher::find_keyframe(const FramePosition& first,
                                                         const FramePosition& last) const {
  if (is_fallback_) {
    return std::nullopt;
  }
  for (uint64_t index = candidate_->find_entry_index(first); index < candidate_->get_end_index();
       ++index) {
    const auto* entry = std::get_if<StreamFrame>(&candidate_->get_entry(index));
    if (entry == nullptr || FramePosition{entry->frame->epoch, entry->frame->sequence} > last) {
      break;
    }
    if (entry->frame->media.is_keyframe) {
      return index;
    }
  }
  return std::nullopt;
}

bool RenditionSwitcher::should_hold(const LiveStream& current, const Frame& frame,
                                    const DownlinkBudget& budget) const {
  const std::optional<FramePosition>& newest = candidate_->get_newest_position();
  // The downlink may be unable to deliver a frame of the rendition that the viewer is to leave.
  const Duration slack = candidate_->get_rendition() > current.get_rendition()
                             ? budget.compute_slack(frame.ingest_time, 0)
                             : budget.compute_slack(frame);
  if (!newest && frame.media.is_keyframe && awaits_first_rendition(budget.get_time())) {
    // The candidate's keyframe follows after the watch's round trip to the ingest node.
    const Duration arrival_age = 3 * current.get_rate_meter().compute_rate().keyframe_age;
    return std::min(slack, budget.compute_slack(budget.get_time() - arrival_age, 0)) >=
           min_hold_slack;
  }
  return !is_fallback_ && frame.media.track == Track::video && newest &&
         newest->epoch == frame.epoch &&
         candidate_->find_entry_index({frame.epoch, frame.sequence}) ==
             candidate_->get_end_index() &&
         current.get_rate_meter().get_last_frame_time() -
                 candidate_->get_rate_meter().get_last_frame_time() <=
             max_candidate_lag &&
         slack >= min_hold_slack;
}

std::optional<uint64_t> RenditionSwitcher::find_fallback(const LiveStream& current,
                                                         const FramePosition& next) const {
  if (!is_fallback_ || candidate_->get_newest_position() < next ||
      (current.get_flow().get_state() != FlowState::overdue && !is_first_frame_overdue_ &&
       candidate_->get_rendition_count() > current.get_rendition())) {
    return std::nullopt;
  }
  return candidate_->find_entry_index(next);
}

LiveStream& RenditionSwitcher::complete_switch(LiveStream& current, TimePoint now) {
  unlink();
  // The choice of the first rendition is no evidence of a slow downlink.
  if (has_picture_) {
    selector_.record_switch(current.get_rendition(), candidate_->get_rendition(), now);
  }
  current.remove_viewer();
  current.get_statistics().rendition_switches.add();
  is_fallback_ = false;
  first_rendition_deadline_ = TimePoint::min();
  return *std::exchange(candidate_, nullptr);
}

void RenditionSwitcher::handle_candidate_entry(TimePoint ingest_time, TimePoint now) {
  subscription_.wake_if_idle(ingest_time, now);
}

}  // namespace zephyr
