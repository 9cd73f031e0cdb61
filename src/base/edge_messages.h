#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/error.h"
#include "base/frame.h"
#include "base/media_info.h"
#include "base/revocation_key.h"
#include "base/stream_name.h"
#include "base/timed_metadata.h"
#include "base/watermark.h"

/// The messages between a relay's edge workers, which serve clients, and its core. Both
/// directions are first-in first-out for each worker.
namespace zephyr {

using WorkerIndex = uint16_t;

/// Sets the worker's number of viewers of a stream; 0 unsubscribes.
struct SetViewerCount {
  StreamName name;
  uint32_t viewer_count = 0;
  /// A viewer has failed over to this worker since the last command.
  bool has_resumed_viewer = false;
};

/// A viewer has started or stopped watching, for the live list. Prefetches and previews send none.
struct ChangeWatchingCount {
  /// The published stream, not a rendition.
  StreamId stream{};
  /// See `compute_name_checksum`.
  uint32_t name_checksum = 0;
  int32_t change = 0;
};

/// Asks the publisher of a subscribed stream for a keyframe. The core coalesces requests.
struct RequestKeyframe {
  StreamName name;
};

/// A viewer needs the stream's current group of pictures. Answered by `ReferenceFramesFetched`
/// unless a keyframe comes first. The core coalesces requests.
struct FetchReferenceFrames {
  StreamName name;
  /// The viewer is not joining: a fault has cost it the first keyframe of a session.
  bool is_urgent = false;
  /// For a preview, which needs no later frame. Answered only once the node has the keyframe, so
  /// the worker repeats it.
  bool is_keyframe_only = false;
  /// A resuming viewer may not need the group. Ignored unless `Directory::is_home_distant`.
  bool is_speculative = false;
};

/// Starts a new generation. Answered by `TicketIssued` or `PublisherClosed`.
struct RequestTicket {
  PublisherId publisher{};
  StreamName name;
};

struct PublishOptions {
  bool record = true;
  /// The publisher sets `PublishFrame::segment`; otherwise the core chooses the boundaries.
  bool has_client_segments = false;
  bool accepts_keyframe_requests = false;
  /// A co-host feed: links prefer parity to retransmission.
  bool prefers_low_delay = false;
  /// The publisher can keep its segments until a `SegmentAcknowledged` that is not durable.
  bool accepts_stored_segments = false;
  /// The frames have passed a `PublisherTimeline`; otherwise the core has one for the session.
  bool has_timeline = false;
  /// The publisher handles `MetadataSubmitted`.
  bool accepts_metadata = false;
  /// If not empty, only these regions store the recording.
  std::vector<std::string> regions;
  /// The publisher sends nothing more in any lower attempt of its ticket.
  bool has_closed_earlier_attempts = false;
  /// The publisher handles `PublisherClosed::void_epoch`.
  bool uploads_with_void_ticket = false;
  /// The publisher's end of the broadcast does not show that its last frames have arrived.
  bool has_unconfirmed_end = false;
};

/// Answered by `ClaimAccepted` or `PublisherClosed`. The edge has verified the publish token.
struct ClaimStream {
  PublisherId publisher{};
  StreamName name;
  Bytes ticket;
  uint32_t attempt = 0;
  PublishOptions options;
  /// The token has expired, so the ticket's broadcast must have started and must not have ended.
  bool is_resume_only = false;
};

struct SegmentPosition {
  uint32_t index = 0;
  bool is_first_frame = false;
  bool is_last_frame = false;
  /// The publisher will upload no segment with a lower index. Needs `confirms_stored_segments`.
  std::optional<uint32_t> first_unstored_index;
};

/// Valid after `ClaimAccepted`. The core checks the leases and stamps the stream and the epoch.
struct PublishFrame {
  PublisherId publisher{};
  FrameSequence sequence;
  TimePoint ingest_time;
  MediaFrame media;
  /// Empty for a frame that belongs to no client-chosen segment.
  std::optional<SegmentPosition> segment;
};

/// Valid before `ClaimAccepted`, after which the worker publishes the frame. Without an acceptance,
/// the frame becomes part of a recovered recording.
struct KeepUnclaimedFrame {
  PublisherId publisher{};
  MediaFrame media;
};

/// The frames up to `sequence` that were not published are lost; viewers get them as a gap.
struct DropFrame {
  PublisherId publisher{};
  FrameSequence sequence;
};

/// Backfill: a whole encoded segment of the publisher's generation. Never sent live.
struct UploadSegment {
  PublisherId publisher{};
  uint32_t index = 0;
  SharedBytes bytes;
};

/// Releases a publisher in any state. No event for it follows.
struct ClosePublisher {
  PublisherId publisher{};
  /// The broadcast is over, as opposed to a lost connection.
  bool ends_stream = false;
  /// Frames that the edge discarded after the last `PublishFrame`.
  uint64_t lost_frame_count = 0;
  /// The uplink may have lost further frames, so viewers get a gap of unknown length.
  bool has_unknown_end = false;
};

/// Answered by `SegmentsListed`.
struct ListSegments {
  RequestId request{};
  StreamName name;
  /// The requester has memory for this many; see `SegmentsListed::required_segment_count`.
  size_t max_segment_count = SIZE_MAX;
  /// If the catalog has no quorum, the answer has what the reachable stores have.
  bool allows_partial = false;
  /// Restricts `allows_partial`: so many members must answer that one of them has every deletion.
  bool requires_deletion_check = false;
};

/// Answered by `SegmentFetched`.
struct FetchSegment {
  RequestId request{};
  StreamName name;
  SegmentId id;
  /// The segment's incomplete version is returned if no live store has the complete one.
  bool accepts_incomplete = true;
  /// If the catalog has no quorum, any intact copy is returned.
  bool allows_partial = false;
  /// As in `ListSegments`.
  bool requires_deletion_check = false;
  /// The answer has no bytes, and is an error if the segment's broadcast is or may be deleted.
  bool omits_bytes = false;
};

/// Ends the work for a `ListSegments` or `FetchSegment`. Its answer may already be on its way.
struct CancelRequest {
  RequestId request{};
};

using EdgeCommand =
    std::variant<SetViewerCount, ChangeWatchingCount, RequestKeyframe, FetchReferenceFrames,
                 RequestTicket, ClaimStream, PublishFrame, KeepUnclaimedFrame, DropFrame,
                 UploadSegment, ClosePublisher, ListSegments, FetchSegment, CancelRequest>;

/// Frames and gaps of one stream arrive in `(epoch, sequence)` order without duplicates.
struct FrameDelivered {
  FramePtr frame;
};

struct GapReported {
  Gap gap;
};

/// Follows the last frame or gap before the watermark's end. Its state is not `sending`.
struct WatermarkReached {
  ReceivedWatermark received;
};

struct ReferenceFramesFetched {
  /// From the latest keyframe through the stream's last `FrameDelivered`.
  std::vector<FramePtr> frames;
  /// See `FetchReferenceFrames`. `frames` then has only the keyframe.
  bool is_keyframe_only = false;
};

struct StreamStateChanged {
  StreamId stream{};
  Epoch epoch;
  StreamState state = StreamState::unknown;
  /// See `StreamRecord`. It can overtake the last frames.
  FrameSequence end_sequence;
  /// False while the node reaches no quorum of the stream's cell, so a later session may exist.
  bool is_current = true;
  /// See `StreamRecord`.
  uint64_t stop_generation = 0;
  /// See `StreamRecord`.
  bool is_interrupted = false;
};

struct TicketIssued {
  PublisherId publisher{};
  /// Opaque and signed; valid at every edge.
  Bytes ticket;
  /// A ticket that was requested after this time has a higher generation; `never` if unknown.
  TimePoint last_contention_time = never;
};

struct ClaimAccepted {
  PublisherId publisher{};
  Epoch epoch;
  /// False if no acknowledgement will come: recording is disabled, or there is only one region.
  bool is_recording = false;
  /// See `RecordingMode`.
  bool confirms_stored_segments = false;
};

enum class CloseReason : uint8_t {
  /// A higher epoch holds the stream. The client must not reconnect with this ticket.
  superseded,
  /// This edge cannot reach a registrar quorum. The client should try another edge.
  unavailable,
  /// The token, the ticket or the request is invalid.
  rejected,
  /// The control API has stopped the broadcast or banned the stream. No edge accepts the ticket.
  stopped,
};

/// The last event for a publisher, unless `void_epoch` is set.
struct PublisherClosed {
  PublisherId publisher{};
  CloseReason reason = CloseReason::rejected;
  std::string detail;
  /// The registrars no longer know the ticket of this epoch. Until `ClosePublisher`, each
  /// `UploadSegment` goes to a recovered recording, and gets a `SegmentAcknowledged`.
  std::optional<Epoch> void_epoch;
};

struct KeyframeRequested {
  PublisherId publisher{};
};

struct LeaseChanged {
  PublisherId publisher{};
  /// The node holds the publisher's frames, since another session may have been accepted.
  bool has_lapsed = false;
};

/// The publisher adds `item` to its frames.
struct MetadataSubmitted {
  PublisherId publisher{};
  MetadataItem item;
};

/// The segment is synced in two regions and its extent is registered at a quorum.
struct SegmentAcknowledged {
  PublisherId publisher{};
  SegmentId id;
  /// If false, the publisher may only release it: it has the one copy of a deployment with one
  /// region, its id is deleted, or it is in a recovered recording.
  bool is_durable = true;
};

struct SegmentInfo {
  SegmentId id;
  Duration duration{};
  uint32_t size_bytes = 0;
  /// Stores in two regions reported a copy.
  bool is_durable = false;
  /// Empty if no holder has reported it.
  std::optional<MediaInfo> media_info;
  /// It lacks frames.
  bool is_incomplete = false;
};

enum class SegmentState : uint8_t {
  complete,
  /// It lacks frames. A `FetchSegment` of its incomplete id returns exactly this version.
  truncated,
  /// No store has it. A segment that was never stored has no `media_info`.
  lost,
  /// Retention has deleted it.
  deleted,
};

/// One position of a stream's playlists. Only `state` ever changes.
struct TimelineEntry {
  uint64_t position = 0;
  SegmentState state = SegmentState::complete;
  /// It arrived after a later segment had a position, or is the first one after the positions of
  /// its broadcast were closed.
  bool is_late = false;
  /// Of a late entry: the `BroadcastInfo::sealed_resumption` of the last closed broadcast then.
  uint32_t sealed_resumption = 0;
  SegmentInfo info;
};

struct BroadcastInfo {
  uint64_t generation = 0;
  /// The ingest node's wall clock, since the Unix epoch. 0 if unknown.
  Duration start_time{};
  Duration end_time{};
  /// It has no session, and no reachable ingest node has segments of it to store. A native
  /// publisher can still resume it.
  bool is_finished = false;
  /// It is finished, but its positions are not closed yet, so reloaded playlists wait.
  bool is_awaiting_seal = false;
  /// It runs again, but has no position yet after its closed ones.
  bool is_resuming = false;
  /// Of the last closed broadcast: the number of its last resumption that has been sealed.
  uint32_t sealed_resumption = 0;

  /// Its next position is late.
  [[nodiscard]] bool is_closed() const { return is_finished ? !is_awaiting_seal : is_resuming; }
};

struct SegmentsListed {
  RequestId request{};
  /// In id order.
  Result<std::vector<SegmentInfo>> segments;
  /// Unexpired segments that were durable and that no store has listed, in id order. They are part
  /// of the recording, so every response states them or fails.
  std::vector<SegmentId> missing_segments;
  /// Set while a store that may have one of `missing_segments` is expected to answer again.
  std::optional<Error> unavailability;
  /// If not 0, `segments` exceeded `max_segment_count`, and this is the value for a new request.
  size_t required_segment_count = 0;
  /// If false, the segments are those that the reachable stores and members know.
  bool has_catalog_quorum = false;
  /// A silent store may have the only copy of unexpired segments that the listing omits.
  bool is_partial = false;
  /// Consecutive positions. Every edge has the same ones, and later listings only append entries or
  /// remove deleted ones from the front. Omits the segments that wait for an earlier one.
  std::vector<TimelineEntry> timeline;
  /// The further entries of closed and of finished broadcasts, in id order. They are marked as
  /// late, and their positions are not committed.
  std::vector<TimelineEntry> waiting_entries;
  /// Another edge may commit other positions, so no playlist may use `timeline`. Sets
  /// `unavailability`.
  bool is_order_provisional = false;
  /// One of two members has answered alone, and the other may have committed further positions.
  bool is_order_stale = false;
  /// The result of `advance_replay_cursor` for the entries before `timeline`.
  std::string trim_cursor;
  /// Up to which `trim_cursor` has been advanced.
  SegmentId trim_point;
  /// Ascending.
  std::vector<BroadcastInfo> broadcasts;
  /// Every broadcast is finished, and no session runs.
  bool is_finished = false;
};

struct SegmentFetched {
  RequestId request{};
  Result<SharedBytes> bytes;
};

/// Sent to every worker. Native clients of an isolated edge move to another one.
struct ConnectivityChanged {
  bool is_isolated = false;
};

/// Sent to every worker, once the `RevocationList` has new revocations of `keys`.
struct TokensRevoked {
  std::vector<RevocationKey> keys;
};

using CoreEvent =
    std::variant<FrameDelivered, GapReported, WatermarkReached, ReferenceFramesFetched,
                 StreamStateChanged, TicketIssued, ClaimAccepted, PublisherClosed,
                 KeyframeRequested, SegmentAcknowledged, SegmentsListed, SegmentFetched,
                 ConnectivityChanged, TokensRevoked, MetadataSubmitted, LeaseChanged>;

}  // namespace zephyr
