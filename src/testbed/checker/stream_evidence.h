#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "testbed/checker/fault_timeline.h"
#include "testbed/history.h"

namespace zephyr {

/// The bounds of the promises; docs/testing/report.md explains them.
inline constexpr Duration max_stall = 1s;
inline constexpr Duration max_reconnect = 2s;
/// Added to the keyframe interval, gives the time after which a new viewer expects frames.
inline constexpr Duration join_allowance = 1s;
/// From the send of a lost frame to its gap or the overdue state: the deadline, the 150 ms of a
/// publisher's backlog that precede the ingest time, and 100 ms for timers and the last mile.
inline constexpr Duration max_report_delay = frame_deadline + 250ms;

struct AcceptedSession {
  const SessionHistory* history = nullptr;
  /// When a session with a higher epoch was first accepted. Nothing sent later may be used.
  Duration fence_time = Duration::max();
  /// When the first such session began to connect.
  Duration successor_connect_time = Duration::max();
};

/// The stalls of each client's own machine.
struct ClientStalls {
  absl::flat_hash_map<uint32_t, const std::vector<TimeRange>*> by_viewer_id;
  absl::flat_hash_map<StreamIndex, const std::vector<TimeRange>*> by_stream;

  /// Those of the machines of `viewer` and of its publisher.
  [[nodiscard]] std::vector<TimeRange> list_stalls(const ViewerHistory& viewer) const;
};

/// The histories that concern one stream, and the facts that several checks derive from them.
struct StreamEvidence {
  StreamIndex index = 0;
  const StreamHistory* plan = nullptr;
  const PublisherGroup* group = nullptr;
  const CellSpec* home_cell = nullptr;
  /// The promises do not apply during these.
  const ClientStalls* exempt_stalls = nullptr;
  /// Every attempt, by connect time.
  std::vector<const SessionHistory*> sessions;
  /// By epoch.
  std::vector<AcceptedSession> accepted_sessions;
  /// Every network switch, and every accepted failover from an accepted session, by connect time.
  std::vector<const SessionHistory*> reconnects;
  /// When the first frame was sent; the planned start if none was.
  Duration live_time{};
  std::vector<const ViewerHistory*> viewers;
  /// The replays of the stream's group, with the segments of this stream that each returned.
  std::vector<std::pair<const ReplayHistory*, std::vector<ReplayedSegment>>> replays;

  /// Sorts `sessions`, and fills `accepted_sessions`, `reconnects` and `live_time` from them.
  void index_sessions();

  /// Returns an index into `accepted_sessions`.
  [[nodiscard]] std::optional<size_t> find_session(const Epoch& epoch) const;
  /// The edge of the latest reconnect that began by `time`, or else of the first session.
  [[nodiscard]] NodeId get_publisher_edge(Duration time) const;
};

std::string format_epoch(const Epoch& epoch);

/// The payload of `frame` in a rendition of a stream of `group`.
inline uint64_t compute_payload_bytes(const PublisherGroup& group, const SentFrame& frame,
                                      RenditionIndex rendition) {
  const bool is_scaled =
      frame.kind != FrameKind::audio && rendition > 0 && rendition <= group.rendition_ratios.size();
  return is_scaled
             ? static_cast<uint64_t>(frame.payload_bytes * group.rendition_ratios[rendition - 1])
             : frame.payload_bytes;
}

}  // namespace zephyr
