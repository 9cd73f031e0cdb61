#pragma once

#include <boost/intrusive/list.hpp>

#include "edge/flow_monitor.h"
#include "edge/rendition_selector.h"

namespace zephyr {

class LiveStream;
class Subscription;

/// Moves one subscription between the streams of a broadcast's renditions, make before break. It
/// watches the stream that its `RenditionSelector` chooses, the candidate, and finds the entry at
/// which the subscription can continue there. All renditions have the same sequence numbers.
class RenditionSwitcher : public boost::intrusive::list_base_hook<
                              boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  explicit RenditionSwitcher(Subscription& subscription) : subscription_(subscription) {}
  ~RenditionSwitcher();
  RenditionSwitcher(const RenditionSwitcher&) = delete;
  RenditionSwitcher& operator=(const RenditionSwitcher&) = delete;

  /// Fetches the group of pictures of `stream`, a lower rendition that may not exist, beside that
  /// of the main stream. A start in it then needs no second round trip to the ingest node.
  void anticipate_rendition(LiveStream& stream, TimePoint now);
  /// Chooses the candidate. Call it before each write. `has_picture` is false until the viewer's
  /// first keyframe, live or decode-only.
  void update_candidate(LiveStream& current, const DownlinkBudget& budget, bool has_picture,
                        bool limits_catch_up);
  [[nodiscard]] LiveStream* get_candidate() const { return candidate_; }
  /// The rate of the rendition whose keyframe is expected to be the viewer's next one.
  [[nodiscard]] StreamRate estimate_next_rate(const LiveStream& current) const;

  /// The load of the current rendition, or of the candidate if that is higher.
  [[nodiscard]] DownlinkLoad estimate_load(const LiveStream& current) const;

  /// True if the viewer has no picture, and should start in a lower rendition that is on its way.
  [[nodiscard]] bool awaits_first_rendition(TimePoint now) const {
    return now < first_rendition_deadline_;
  }

  // The remaining functions need a candidate.

  /// Returns the index of the candidate's keyframe from `first` to `last`, if it has one.
  [[nodiscard]] std::optional<uint64_t> find_keyframe(const FramePosition& first,
                                                      const FramePosition& last) const;
  /// True if `frame` should wait for the candidate's frame of its position, which may be a
  /// keyframe.
  [[nodiscard]] bool should_hold(const LiveStream& current, const Frame& frame,
                                 const DownlinkBudget& budget) const;
  /// If `current` has ceased and the candidate has frames from `next` on, returns the index of its
  /// first entry that is not before `next`.
  [[nodiscard]] std::optional<uint64_t> find_fallback(const LiveStream& current,
                                                      const FramePosition& next) const;
  /// Returns the candidate, whose viewer count now includes the subscription, and leaves `current`.
  LiveStream& complete_switch(LiveStream& current, TimePoint now);

  /// Called by the candidate at each new entry.
  void handle_candidate_entry(TimePoint ingest_time, TimePoint now);

 private:
  void set_candidate(LiveStream* candidate, TimePoint now);
  void release_anticipated_rendition();
  void measure_ratios(const LiveStream& current);

  Subscription& subscription_;
  RenditionSelector selector_;
  LiveStream* candidate_ = nullptr;
  /// Until the main stream's group of pictures has allowed the first selection.
  LiveStream* anticipated_ = nullptr;
  TimePoint next_selection_time_ = TimePoint::min();
  TimePoint keyframe_request_time_ = never;
  TimePoint first_rendition_deadline_ = TimePoint::min();
  /// The candidate is the main stream, and is watched only because the current one may have ceased.
  bool is_fallback_ = false;
  bool has_picture_ = false;
  /// For a viewer that resumes in a lower rendition, of which the directory may never report a
  /// session.
  TimePoint first_frame_deadline_ = never;
  bool is_first_frame_overdue_ = false;
};

using RenditionSwitcherList =
    boost::intrusive::list<RenditionSwitcher, boost::intrusive::constant_time_size<false>>;

}  // namespace zephyr
