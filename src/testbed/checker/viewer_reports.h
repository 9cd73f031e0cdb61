#pragma once

#include "testbed/checker/stream_evidence.h"

namespace zephyr {

/// The reports of one subscription that name no frame: unknown gaps and overdue states. Decides
/// which frames they cover.
class ViewerReports {
 public:
  /// `events` is the viewer's decoded log. The references must outlive this object.
  ViewerReports(const StreamEvidence& stream, const std::vector<ViewerEvent>& events);

  /// Returns the report that stands for a frame which no event names, or null. That is
  /// - an unknown gap that precedes the viewer's first position, for the frames before the
  /// position;
  /// - an unknown gap of a session that is over, for the frames after the session's last position;
  /// - the overdue state in which the viewer left, for the frames after its last position.
  /// A gap covers no frame that was sent after it, and nothing covers a hole between two positions.
  [[nodiscard]] const ViewerEvent* find_covering_report(size_t session_index,
                                                        FrameSequence sequence) const;

  /// True if the state was overdue at any time in `range`.
  [[nodiscard]] bool was_overdue(TimeRange range) const;

 private:
  struct Session {
    /// After the last frame that an event names.
    FrameSequence named_end;
    /// The unknown gap after that event.
    const ViewerEvent* trailing_gap = nullptr;
  };

  void add_position(const ViewerEvent& event, size_t session_index);
  void add_unknown_gap(const ViewerEvent& gap, size_t session_index);

  const StreamEvidence& stream_;
  std::vector<Session> sessions_;
  /// The first frame or gap, and the unknown gap before it.
  const ViewerEvent* first_position_ = nullptr;
  const ViewerEvent* leading_gap_ = nullptr;
  size_t newest_session_index_ = 0;
  /// In rising order.
  std::vector<TimeRange> overdue_ranges_;
  /// The overdue state that no other state follows.
  const ViewerEvent* final_overdue_state_ = nullptr;
};

}  // namespace zephyr
