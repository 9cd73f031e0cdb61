#pragma once

#include "client/publisher.h"

namespace zephyr {

/// One attempt at one edge.
struct Publisher::Session final : ChannelListener {
  Session(Publisher& owner, Attempt number, const std::string& address, TimePoint now)
      : publisher(owner),
        attempt(number),
        edge_address(address),
        channel(owner.client_, address, *this, now) {}

  void handle_control(const proto::native::EdgeMessage& message, TimePoint now) override {
    publisher.handle_control(*this, message, now);
  }
  void handle_frame_drop(const MessageTraits& traits, TimePoint now) override {
    publisher.handle_frame_drop(*this, traits, now);
  }
  void handle_edge_silence(TimePoint start_time, TimePoint now) override {
    const std::string* address = publisher.selector_.find_responsive_edge(start_time, now);
    if (address != nullptr && this == publisher.current_) {
      publisher.client_.widen_tcp_window(*address, now);
    }
  }
  void handle_edge_failure(const Error& error, TimePoint now) override {
    publisher.handle_session_failure(*this, error, now);
  }
  void handle_edge_unavailable(const std::string& alternate_address, TimePoint now) override {
    publisher.handle_edge_unavailable(*this, alternate_address, now);
  }

  [[nodiscard]] SegmentId get_segment_id(uint32_t index) const {
    return {publisher.name_.get_id(), epoch->generation, epoch->start_nonce, index};
  }

  [[nodiscard]] Uplink& get_uplink(TimePoint now) {
    return channel.get_connection().get_uplink(now);
  }

  Publisher& publisher;
  Attempt attempt;
  std::string edge_address;
  EdgeChannel channel;
  /// Set once accepted.
  std::optional<Epoch> epoch;
  /// False once an edge that does not record has accepted the session.
  bool takes_segments = true;
  bool confirms_stored_segments = false;
  /// Frames keep their positions after a drop, because the edge stores incomplete segments.
  bool marks_every_frame = false;
  bool is_abandoned = false;
  bool has_sent_end = false;
  bool is_edge_unavailable = false;
  bool has_requested_handover_keyframe = false;
  /// Set while the edge is draining or a nearer one answers: when the handover starts even without
  /// a keyframe.
  std::optional<TimePoint> handover_time;
  TimePoint handover_schedule_time = never;

  /// The open segment, if this session has carried every frame of it.
  std::optional<uint32_t> live_segment;
  TimePoint last_frame_time;
  std::optional<Upload> upload;

  /// The uplink drops all video until the next keyframe.
  bool is_video_suspended = false;
  TimePoint next_keyframe_request_time = TimePoint::min();
};

}  // namespace zephyr
