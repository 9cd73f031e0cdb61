#pragma once

#include <optional>
#include <vector>

#include "base/frame.h"

namespace zephyr {

/// One entry of a `ViewerLog`.
struct ViewerEvent {
  enum class Type : uint8_t { frame, gap, edge, decode_only_frame, unknown_gap, flow_state };

  Type type = Type::frame;
  Duration time{};
  Epoch epoch;
  /// A frame has `first == last`.
  FrameSequence first;
  FrameSequence last;
  bool is_intact = true;
  /// Of a presented frame, according to the library; empty in a log without that statement.
  std::optional<bool> is_decodable;
  RenditionIndex rendition = 0;
  std::optional<Duration> ingest_time;
  GapReason gap_reason = GapReason::expired;
  FlowState flow_state = FlowState::flowing;
  NodeId edge;
};

/// What the client library handed to a viewer, in call order. An intact frame that follows its
/// predecessor takes 3 bytes.
class ViewerLog {
 public:
  /// `is_intact`: the payload is the one of this stream, session and sequence. `ingest_time` is the
  /// library's estimate; only battle viewers record it.
  void record_frame(const Epoch& epoch, FrameSequence sequence, Duration time, bool is_intact,
                    std::optional<Duration> ingest_time = std::nullopt);
  /// A frame of a fast start or a catch-up, which the viewer does not present.
  void record_decode_only_frame(const Epoch& epoch, FrameSequence sequence, Duration time,
                                bool is_intact);
  /// These apply to the frames that are recorded from now on.
  void set_rendition(RenditionIndex rendition);
  void set_decodable(bool is_decodable);
  void record_gap(const Gap& gap, Duration time);
  void record_unknown_gap(const UnknownGap& gap, Duration time);
  void record_flow_state(FlowState state, Duration time);
  /// The subscription was sent to `edge`: at the start, and after each failover.
  void record_edge(NodeId edge, Duration time);

  /// Replaces the contents of `events`.
  void decode_events(std::vector<ViewerEvent>& events) const;

  /// The encoded log, for history files.
  Bytes& get_bytes() { return bytes_; }

 private:
  void write_header(uint8_t tag, Duration time);
  void write_epoch_change(const Epoch& epoch);

  Bytes bytes_;
  Epoch epoch_;
  FrameSequence next_sequence_;
  Duration time_{};
  RenditionIndex rendition_ = 0;
  std::optional<bool> is_decodable_;
};

}  // namespace zephyr
