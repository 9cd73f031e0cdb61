#include "testbed/checker/viewer_reports.h"

#include <algorithm>

namespace zephyr {

ViewerReports::ViewerReports(const StreamEvidence& stream, const std::vector<ViewerEvent>& events)
    : stream_(stream), sessions_(stream.accepted_sessions.size()) {
  using Type = ViewerEvent::Type;
  for (const ViewerEvent& event : events) {
    // A frame ends the overdue state even if the log does not say so.
    if (final_overdue_state_ != nullptr &&
        (event.type == Type::flow_state || event.type == Type::frame)) {
      overdue_ranges_.back().end = event.time;
      final_overdue_state_ = nullptr;
    }
    if (event.type == Type::flow_state && event.flow_state == FlowState::overdue) {
      overdue_ranges_.push_back({event.time, Duration::max()});
      final_overdue_state_ = &event;
    } else if (event.type == Type::frame || event.type == Type::gap) {
      if (const std::optional<size_t> index = stream.find_session(event.epoch)) {
        add_position(event, *index);
      }
    } else if (event.type == Type::unknown_gap) {
      if (const std::optional<size_t> index = stream.find_session(event.epoch)) {
        add_unknown_gap(event, *index);
      }
    }
  }
}

void ViewerReports::add_position(const ViewerEvent& event, size_t session_index) {
  first_position_ = first_position_ != nullptr ? first_position_ : &event;
  newest_session_index_ = std::max(newest_session_index_, session_index);
  Session& session = sessions_[session_index];
  session = {.named_end = std::max(session.named_end, event.last + 1)};
}

void ViewerReports::add_unknown_gap(const ViewerEvent& gap, size_t session_index) {
  const AcceptedSession& session = stream_.accepted_sessions[session_index];
  const std::vector<SentFrame>& frames = session.history->frames;
  if (first_position_ == nullptr) {
    leading_gap_ = &gap;
  }
  if (session.successor_connect_time <= gap.time || frames.empty() ||
      frames.back().get_send_time() <= gap.time) {
    sessions_[session_index].trailing_gap = &gap;
  }
}

const ViewerEvent* ViewerReports::find_covering_report(size_t session_index,
                                                       FrameSequence sequence) const {
  const SessionHistory& history = *stream_.accepted_sessions[session_index].history;
  const auto is_sent_before = [&](const ViewerEvent* gap) {
    return gap != nullptr && gap->epoch == history.epoch &&
           history.frames[sequence.value].get_send_time() <= gap->time;
  };
  if (is_sent_before(leading_gap_) && first_position_ != nullptr &&
      std::tie(history.epoch, sequence) <
          std::tie(first_position_->epoch, first_position_->first)) {
    return leading_gap_;
  }
  const Session& session = sessions_[session_index];
  if (sequence < session.named_end) {
    return nullptr;
  }
  if (is_sent_before(session.trailing_gap)) {
    return session.trailing_gap;
  }
  return session_index >= newest_session_index_ ? final_overdue_state_ : nullptr;
}

bool ViewerReports::was_overdue(TimeRange range) const {
  const auto overdue = std::ranges::upper_bound(overdue_ranges_, range.begin, {}, &TimeRange::end);
  return overdue != overdue_ranges_.end() && overdue->begin <= range.end;
}

}  // namespace zephyr
