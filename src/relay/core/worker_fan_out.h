#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "base/metrics.h"
#include "base/recent_frames.h"
#include "base/stream_map.h"
#include "relay/core/core_event_sink.h"

namespace zephyr {

/// What a node has received of a stream since its first viewer arrived.
struct DeliveryStatistics {
  uint64_t frame_count = 0;
  uint64_t expired_frame_count = 0;
  uint64_t shed_frame_count = 0;
  /// From ingest to this node, for the latest frame.
  Duration frame_age{};
};

/// Passes each watched stream's frames, gaps and state to the workers that have viewers of it.
class WorkerFanOut {
 public:
  explicit WorkerFanOut(CoreEventSink& sink) : sink_(sink) {}

  /// A worker's first viewer gets the state, and the frames since a keyframe that is still within
  /// the deadline; with `has_resumed_viewer`, all frames within it. Returns the node's number of
  /// viewers of the stream.
  uint32_t set_viewer_count(const StreamName& name, WorkerIndex worker, uint32_t viewer_count,
                            bool has_resumed_viewer, TimePoint now);

  /// The events of a stream are kept from `set_viewer_count` until this call.
  void release_stream(const StreamName& name) { streams_.erase_value(name); }

  void prefetch_streams(std::span<const StreamId> ids) const;
  void deliver_frame(const FramePtr& frame, TimePoint now);
  void deliver_gap(const Gap& gap);
  void deliver_watermark(const ReceivedWatermark& received);
  /// See `ReferenceFramesFetched`.
  void deliver_reference_frames(std::vector<FramePtr> frames, bool is_keyframe_only = false);
  /// Keeps the stream's `is_current`, which `set_state_current` changes.
  void deliver_state(const StreamName& name, const StreamRecord& record);
  void set_state_current(const StreamName& name, bool is_current);

  [[nodiscard]] std::optional<DeliveryStatistics> find_statistics(const StreamName& name) const;
  void collect_metrics(MetricsSink& sink) const;

 private:
  struct WorkerViewers {
    WorkerIndex worker = 0;
    uint32_t viewer_count = 0;
  };

  struct Stream {
    StreamName name;
    absl::InlinedVector<WorkerViewers, 2> workers;
    std::optional<StreamStateChanged> state;
    /// Lower generations have been stopped.
    uint64_t first_generation = 0;
    DeliveryStatistics statistics;
    /// The newest frames since the last gap.
    RecentFrames recent_frames;
  };

  /// Null also if the session of `epoch` has been stopped.
  Stream* find_session_stream(StreamId id, const Epoch& epoch);
  void post_to_workers(const Stream& stream, const CoreEvent& event);

  CoreEventSink& sink_;
  StreamMap<Stream, &Stream::name> streams_;
  uint64_t watched_bytes_ = 0;
  uint64_t lingering_bytes_ = 0;
};

}  // namespace zephyr
