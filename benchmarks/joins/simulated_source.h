#pragma once

#include "simulator/simulation.h"
#include "testbed/load/workload.h"

namespace zephyr {

/// A publisher with the frames of the testbed's, at its edge.
class SimulatedSource {
 public:
  /// The references must outlive the object. Scenario time 0 is at `start_time`.
  SimulatedSource(Simulation& simulation, const PublisherGroup& group, const PublisherPlan& plan,
                  StreamName name, Duration start_time);

  /// Takes the events for this source's `PublisherId`, which is its stream's index.
  void handle_ticket(const TicketIssued& event);
  void handle_acceptance();
  void handle_keyframe_request() { is_keyframe_requested_ = true; }

  [[nodiscard]] const StreamName& get_name() const { return name_; }
  [[nodiscard]] Track get_track(FrameSequence sequence) const { return tracks_.at(sequence.value); }
  [[nodiscard]] bool has_started() const { return !tracks_.empty(); }
  [[nodiscard]] Duration get_stop_time() const { return stop_time_; }

 private:
  void send_video_frame();
  void send_audio_frame();
  void send_frame(MediaFrame frame);

  Simulation& simulation_;
  const PublisherGroup& group_;
  PublisherPlan plan_;
  StreamName name_;
  Duration stop_time_;
  /// By sequence number.
  std::vector<Track> tracks_;
  int64_t picture_count_ = 0;
  bool is_keyframe_requested_ = false;
};

}  // namespace zephyr
