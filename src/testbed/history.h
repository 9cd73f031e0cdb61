#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/byte_codec.h"
#include "base/frame.h"
#include "testbed/last_mile/last_mile_counters.h"
#include "testbed/scenario.h"
#include "testbed/viewer_log.h"

/// What the clients of a run sent and received: the checker's input. Clients record facts and
/// judge nothing but payload bytes. Every time is on the testbed's clock and counts from the start
/// of the run. Each record has one writer thread.
namespace zephyr {

enum class FrameKind : uint8_t { delta, scheduled_keyframe, requested_keyframe, audio };

struct SentFrame {
  /// Read just before the frame is handed to the client library.
  uint64_t send_time_us : 37 = 0;
  /// No other frame references this one.
  bool is_disposable : 1 = false;
  uint64_t payload_bytes : 24 = 0;
  FrameKind kind : 2 = FrameKind::delta;

  [[nodiscard]] Duration get_send_time() const { return Duration(send_time_us); }
  [[nodiscard]] Track get_track() const {
    return kind == FrameKind::audio ? Track::audio : Track::video;
  }
  [[nodiscard]] bool is_keyframe() const {
    return kind == FrameKind::scheduled_keyframe || kind == FrameKind::requested_keyframe;
  }
};

/// One transmission of a whole segment on a session, as live frames or as backfill.
struct SentSegment {
  SegmentId id;
  /// Of the content, by the same function as `ReplayedSegment::checksum`.
  uint64_t checksum = 0;
  /// When the last frame, or the backfill upload, was sent on this session.
  Duration send_time{};
  /// When this session received the acknowledgement.
  std::optional<Duration> acknowledge_time;
};

enum class SessionCause : uint8_t {
  /// The stream's first connection.
  start,
  /// A `switch_publisher` event.
  network_switch,
  /// The client library replaced a connection that had failed or was refused.
  failover,
};

/// One publishing attempt at one edge, whether or not it was accepted.
struct SessionHistory {
  StreamIndex stream = 0;
  NodeId edge;
  SessionCause cause = SessionCause::start;
  /// When the client began this attempt.
  Duration connect_time{};
  /// When the client read ACCEPTED. `epoch` is valid only if this is set.
  std::optional<Duration> accept_time;
  Epoch epoch;
  /// The edge said that it acknowledges this session's segments.
  bool is_recording = false;
  /// Indexed by `FrameSequence`.
  std::vector<SentFrame> frames;
  std::vector<SentSegment> segments;
};

/// The planned life of a stream; equal on every machine.
struct StreamHistory {
  /// With the region prefix.
  std::string name;
  /// The site of the first session.
  SiteId site{};
  Duration start_time{};
  /// Frames are generated until this time.
  Duration stop_time{};
};

struct TimeRange {
  Duration begin{};
  Duration end{};

  auto operator<=>(const TimeRange&) const = default;
};

/// One subscription. A viewer that changes streams, or watches a battle, has several.
struct ViewerHistory {
  /// Unique in the run; the subscriptions of one viewer share it.
  uint32_t viewer_id = 0;
  StreamIndex stream = 0;
  SiteId site{};
  Duration subscribe_time{};
  /// When it unsubscribed, or stopped recording at the end of the run. The final subscriptions
  /// stay for `viewer_drain_time` after the scenario's duration.
  Duration leave_time{};
  /// The viewer has two concurrent subscriptions with this flag, which it aligns.
  bool is_battle_viewer = false;
  /// When it did not read its socket because of `stall_viewers`.
  std::vector<TimeRange> read_pauses;
  ViewerLog log;
};

/// Long enough for the last frames to be delivered or reported as gaps.
inline constexpr Duration viewer_drain_time = 1s;

struct ReplayedSegment {
  StreamIndex stream = 0;
  SegmentId id;
  uint64_t checksum = 0;
};

/// The result of one `replay` event at one of its sites: every segment of the group that could be
/// listed and fetched. The checker compares it with the acknowledgements before `start_time`.
struct ReplayHistory {
  size_t group_index = 0;
  SiteId site{};
  Duration start_time{};
  Duration end_time{};
  std::vector<ReplayedSegment> segments;
};

/// Every frame that a publisher handed to the client library, whether or not a session carried it.
struct CaptureHistory {
  StreamIndex stream = 0;
  std::vector<SentFrame> frames;
};

enum class ClientRole : uint8_t { viewer, publisher };

/// The link of one client with a profile.
struct LastMileHistory {
  ClientRole role = ClientRole::viewer;
  /// The `viewer_id` or the `StreamIndex`.
  uint32_t client_id = 0;
  /// Into `Scenario::profiles`.
  size_t profile_index = 0;
  SiteId site{};
  LastMileCounters counters;
};

/// The clients of a machine on which the `HostProbe` detected stalls. Ids may repeat.
struct StalledClients {
  std::vector<TimeRange> stalls;
  std::vector<uint32_t> viewer_ids;
  /// Of the publishers.
  std::vector<StreamIndex> streams;
};

struct History {
  /// Indexed by `StreamIndex`; lists every stream of the scenario.
  std::vector<StreamHistory> streams;
  /// These hold the clients of this machine, in any order.
  std::vector<SessionHistory> sessions;
  std::vector<ViewerHistory> viewers;
  std::vector<ReplayHistory> replays;
  /// Both are empty in a scenario without profiles.
  std::vector<CaptureHistory> captures;
  std::vector<LastMileHistory> last_miles;
  std::vector<StalledClients> stalled_clients;
  /// Of this machine's load threads, in any order. A history file has them in its `HostRecord`.
  std::vector<TimeRange> load_stalls;
  uint32_t connection_count = 0;
  uint32_t max_subscriptions_per_connection = 0;
  /// One sentence with the measured value for each way in which the harness fell behind.
  std::vector<std::string> saturation_reasons;
};

}  // namespace zephyr
