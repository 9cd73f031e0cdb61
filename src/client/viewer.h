#pragma once

#include "base/stream_name.h"
#include "client/edge_selector.h"

namespace zephyr {

struct ViewerConfig {
  /// A play token; needed only if the deployment requires viewer tokens.
  std::string token;
  /// An older frame becomes a gap. The difference from `frame_deadline` covers the error of the
  /// clock translation between relays.
  Duration max_frame_age = frame_deadline - 10ms;
  /// A co-host feed: the edge does not coalesce its writes.
  bool prefers_low_delay = false;
};

/// A callback must not destroy the viewer.
class ViewerListener {
 public:
  virtual ~ViewerListener() = default;

  /// Frames and gaps come in `(epoch, sequence)` order, each sequence of an epoch exactly once.
  /// `frame.ingest_time` is on the local clock. The payload is valid only during the call.
  /// `is_decodable` is false from a gap or a new epoch until the next keyframe.
  virtual void handle_frame(const Frame& frame, bool is_decodable, TimePoint now) = 0;
  virtual void handle_gap(const Gap& gap, TimePoint now) = 0;

  virtual void handle_stream_state(const Epoch& /*epoch*/, StreamState /*state*/) {}
  /// The subscription was sent to `address`: at the start, and after each failover.
  virtual void handle_edge_change(const std::string& /*address*/, TimePoint /*now*/) {}
  /// Informational: the viewer fails over by itself.
  virtual void handle_edge_error(const Error& /*error*/) {}
};

/// A subscription that survives edge failures and publisher sessions. It waits for a stream that
/// has not started. Destruction unsubscribes.
class Viewer final : private ChannelListener {
 public:
  Viewer(Client& client, StreamName name, EdgeList edges, ViewerListener& listener,
         ViewerConfig config = {});

  void start_watching(TimePoint now) { selector_.connect_best_edge(now); }

 private:
  /// The first frame that has been neither delivered nor reported.
  struct Position {
    Epoch epoch;
    FrameSequence sequence;
  };

  void handle_control(const proto::native::EdgeMessage& message, TimePoint now) override;
  Result<void> handle_data(const NativeMessage& message, TimePoint now) override;
  void handle_edge_failure(const Error& error, TimePoint now) override;
  void handle_edge_unavailable(TimePoint now) override;

  void subscribe_at_edge(const std::string& address, TimePoint now);
  /// Returns false for an older epoch; a newer one becomes the current one.
  bool enter_epoch(const Epoch& epoch);
  /// Reports the frames from the position up to, not including, `end`.
  void report_gap_before(FrameSequence end, GapReason reason, TimePoint now);
  void request_keyframe(TimePoint now);

  Client& client_;
  StreamName name_;
  ViewerListener& listener_;
  ViewerConfig config_;
  EdgeSelector selector_;
  std::optional<EdgeChannel> channel_;
  std::optional<Position> position_;
  TimePoint next_keyframe_request_time_ = TimePoint::min();
  bool is_decodable_ = false;
  bool has_frame_from_edge_ = false;
};

}  // namespace zephyr
