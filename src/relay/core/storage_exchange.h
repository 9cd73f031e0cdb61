#pragma once

#include "forwarding/shard_exchange.h"
#include "relay/core/network_snapshot.h"
#include "storage/storage.h"

// What the control part and the storage actor send to each other.
namespace zephyr {

struct StartRecording {
  PublisherId publisher{};
  StreamName name;
  Epoch epoch;
  PublishOptions options;
};

struct HoldFrame {
  PublishFrame frame;
  TimePoint arrival_time;
};

struct ResolveHeldFrames {
  PublisherId publisher{};
  TimePoint end_time;
  bool discards_rest = false;
};

struct SpoolUnclaimedFrame {
  std::shared_ptr<const StreamName> name;
  PublishFrame frame;
};

struct FinishUnclaimedFrames {
  PublisherId publisher{};
  std::optional<Epoch> recovered_epoch;
};

struct RecoverUpload {
  UploadSegment upload;
  std::shared_ptr<const StreamName> name;
  Epoch epoch;
};

struct StopRecording {
  PublisherId publisher{};
  bool ends_stream = false;
  bool has_held_frames = false;
};

struct AbandonSegments {};

/// The result of a commit that the actor has made to the shared metadata store.
struct MetadataCompletion {
  KeyValueStore::CommitCallback callback;
  Result<void> result;
};

/// Follows the other commands of a batch. The actor returns `position` in its `StorageState`.
struct QueuePosition {
  /// The bytes of all commands since the boot.
  uint64_t position = 0;
};

struct SessionRecordChanged {
  StreamName name;
  StreamRecord record;
  /// See `SessionListener::handle_session_holder`.
  std::optional<BootId> holder_boot_id;
};

/// See `SessionListener::handle_broadcast_fact`.
struct BroadcastFact {
  StreamName name;
  StreamRecord record;
  /// If set, the fact is a start for `EventService::copy_start`, and `StartCopied` follows.
  std::optional<PublisherId> waiting_publisher;
};

using StorageCommand =
    std::variant<StartRecording, PublishFrame, HoldFrame, ResolveHeldFrames, SpoolUnclaimedFrame,
                 FinishUnclaimedFrames, UploadSegment, RecoverUpload, StopRecording,
                 AbandonSegments, ListSegments, FetchSegment, CancelRequest, ReceivedMessage,
                 NetworkSnapshot, MetadataCompletion, QueuePosition, SessionRecordChanged,
                 BroadcastFact, DeleteRecordings>;
static_assert(sizeof(StorageCommand) <= 192, "each recorded frame occupies a whole StorageCommand");

struct SegmentOutcomeReported {
  StreamName name;
  Epoch epoch;
  uint32_t segment_index = 0;
  SegmentOutcome outcome{};
};

struct StartCopied {
  PublisherId publisher{};
};

/// Follows the events of the commands up to `queue_position`.
struct StorageState {
  StorageStatus status;
  bool is_recovered = false;
  bool has_pending_segments = false;
  bool is_spooling = false;
  uint64_t queue_position = 0;
  /// Up to here, only frames, uploads and stops can still wait.
  uint64_t received_position = 0;
  /// Of the topology that the counts of `status` refer to.
  uint64_t topology_version = 0;

  bool operator==(const StorageState&) const = default;
};

/// A `PublisherClosed` rejects an upload.
using StorageEvent = std::variant<SegmentAcknowledged, SegmentOutcomeReported, SegmentsListed,
                                  SegmentFetched, PublisherClosed, StartCopied, StorageState>;

/// All the state that the control part and the storage actor share.
struct StorageExchange {
  explicit StorageExchange(ShardHost& shard_host) : host(shard_host) {}

  /// Moves `batch` in, and wakes the actor.
  void post_commands(std::vector<StorageCommand>& batch) {
    if (commands.push_all(batch, /*is_urgent=*/true)) {
      host.wake_storage();
    }
  }

  ShardHost& host;
  Mailbox<StorageCommand> commands;
  /// Bounded by the commands, each of which causes a few events at most.
  Mailbox<StorageEvent> events;
  /// Stored before any message or event confirms a segment, so no survey misses a confirmed one.
  std::atomic<uint64_t> highest_generation = 0;
};

}  // namespace zephyr
