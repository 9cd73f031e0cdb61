#pragma once

#include <functional>
#include <memory>

#include "base/edge_messages.h"
#include "base/key_value_store.h"
#include "base/message_sender.h"
#include "base/metrics.h"
#include "storage/catalog/catalog_database.h"
#include "storage/deletion/deletion_request.h"
#include "storage/segment_disk.h"
#include "storage/spool/spool_disk.h"
#include "storage/storage_config.h"
#include "topology/network_view.h"

namespace zephyr {

class EventService;

enum class SegmentOutcome : uint8_t {
  /// Synced in two regions, and registered at a quorum.
  acknowledged,
  /// No store has accepted the segment. It goes to the spool, and is tried again.
  store_failed,
  /// Neither a store nor the spool has the segment, and the memory is full or the node stops.
  lost,
  /// Synced by one store only. Never passed to `StorageListener::handle_segment_outcome`.
  stored,
  /// Other bytes exist under the segment's id. Never passed on either.
  conflict,
  /// The segment's id is below the stream's trim point. Never passed on either.
  deleted,
};

/// A closed session whose held frames wait in the spool for `Storage::resolve_held_frames`.
struct HeldSession {
  PublisherId publisher{};
  StreamName name;
  Epoch epoch;
};

struct StorageStatus {
  bool is_store_writable = false;
  /// Segments in memory that have had `SegmentOutcome::store_failed`.
  uint64_t unstored_segment_count = 0;
  /// Segments that neither a store nor the spool has accepted.
  uint64_t memory_only_segment_count = 0;
  /// Over all boots of this node.
  uint64_t lost_segment_count = 0;
  /// Local segments without a known copy at a reachable store in another region, plus
  /// `unreachable_segment_count`.
  uint64_t single_region_segment_count = 0;
  /// Segments in the local index replicas that only absent stores can have.
  uint64_t unreachable_segment_count = 0;
  /// `unreachable_segment_count` may be too low, because a scan of the catalog is in progress.
  bool is_counting_segments = false;
  /// Catalog shards without a reachable member, whose unreachable segments no reachable node
  /// counts.
  uint64_t unreachable_cell_count = 0;
  /// Further local segments with one copy, which the retention of every store in another region
  /// excludes.
  uint64_t unrepairable_segment_count = 0;
  /// Acknowledged segments in the local catalog shards whose holders have all left the topology or
  /// lost their copies.
  uint64_t missing_segment_count = 0;
  /// Local catalog shards that do not vote.
  uint64_t unrecovered_shard_count = 0;
  /// See `NodeStatus`.
  uint64_t unrecovered_catalog_mask = 0;
  bool lacks_catalog_records = false;
  /// The counts of the local segments do not reflect the last change of the network yet.
  bool is_counting_copies = false;
  /// See `StorageConfig::max_event_backlog_count`.
  bool is_event_backlog_full = false;

  bool operator==(const StorageStatus&) const = default;
};

class StorageListener {
 public:
  virtual ~StorageListener() = default;

  /// Never called for a publisher after `stop_recording`.
  virtual void handle_segment_acknowledged(const SegmentAcknowledged& event) = 0;
  /// Also called after `stop_recording`.
  virtual void handle_segment_outcome(const StreamName& name, const Epoch& epoch,
                                      uint32_t segment_index, SegmentOutcome outcome) = 0;
  /// Each request that is not cancelled gets exactly one of these.
  virtual void handle_segments_listed(SegmentsListed event) = 0;
  virtual void handle_segment_fetched(SegmentFetched event) = 0;
  /// The generation of the session that a local registrar knows to be running. An empty `name`
  /// matches every name with the id `stream`.
  [[nodiscard]] virtual std::optional<uint64_t> find_live_generation(StreamId /*stream*/,
                                                                     std::string_view /*name*/,
                                                                     TimePoint /*now*/) const {
    return std::nullopt;
  }
};

/// The sans-I/O recording subsystem of one node: recorder, store, catalog, repair and replay.
/// `docs/internals/storage.md` describes the protocol.
class Storage {
 public:
  /// Scans `metadata` and `disk`. The references must outlive this object, and neither store may
  /// run a callback after it is destroyed. `boot_id` seeds the request ids.
  Storage(const StorageConfig& config, BootId boot_id, const NetworkView& view,
          MessageSender& sender, KeyValueStore& metadata, CatalogDatabase& catalog_database,
          SegmentDisk& disk, SpoolDisk& spool_disk, StorageListener& listener, TimePoint now);
  ~Storage();

  /// Call it when a claim is accepted. Returns whether segments will be acknowledged, which needs
  /// two regions. The three functions below ignore a publisher that is not recorded.
  bool start_recording(PublisherId publisher, const StreamName& name, const Epoch& epoch,
                       const PublishOptions& options);

  /// Call it for each frame that passed the lease check, even one too old to send live. A
  /// client-chosen segment with a missing sequence number is discarded: the client uploads it.
  void record_frame(const PublishFrame& frame, TimePoint now);

  /// Spools a frame that failed the lease check. Requires that the edge chooses the boundaries.
  /// `resolve_held_frames` must precede the next `record_frame`.
  void hold_frame(const PublishFrame& frame, TimePoint arrival_time, TimePoint now);
  /// Records the held frames that arrived before `end_time`, and keeps the others as a recovered
  /// recording unless `discards_rest`. `end_time` is `never` unless `stop_recording` has been
  /// called.
  void resolve_held_frames(PublisherId publisher, TimePoint end_time, TimePoint now,
                           bool discards_rest = false);
  /// Of earlier boots. Each needs `resolve_held_frames` and then `stop_recording`.
  [[nodiscard]] const std::vector<HeldSession>& get_restored_sessions() const;

  /// See `UnclaimedMedia`.
  void spool_unclaimed_frame(const StreamName& name, const PublishFrame& frame, TimePoint now);
  void finish_unclaimed_frames(PublisherId publisher, const std::optional<Epoch>& recovered_epoch,
                               TimePoint now);

  /// Call it after a lease check. Fails if the bytes are not a valid segment with this publisher's
  /// generation, start nonce and `upload.index`; the caller then rejects the publisher.
  Result<void> upload_segment(const UploadSegment& upload, TimePoint now);
  /// The same for a void ticket: adds the segment to a recovered recording. Once that is synced,
  /// the listener gets an acknowledgement that is not durable, also after `stop_recording`.
  Result<void> recover_upload(const StreamName& name, const Epoch& epoch,
                              const UploadSegment& upload);

  /// Call it when the publisher closes or is closed. Complete segments are still replicated.
  /// With `has_held_frames`, `resolve_held_frames` must follow, and then another call.
  void stop_recording(PublisherId publisher, TimePoint now, bool ends_stream = false,
                      bool has_held_frames = false);

  /// True while a complete segment is being encoded or copied, or waits in memory for a store.
  [[nodiscard]] bool has_pending_segments() const;
  /// True while the outcome of `abandon_pending_segments` depends on a write to the spool.
  [[nodiscard]] bool is_spooling() const;
  /// False while memory is full and the local disk lags. The caller then holds back frames and
  /// uploads, because no segment is dropped while that disk accepts writes.
  [[nodiscard]] bool can_accept_segment() const;
  /// Call it before the node stops: spools the segments that no store has synced.
  void abandon_pending_segments();

  void list_segments(const ListSegments& request, TimePoint now);
  void fetch_segment(const FetchSegment& request, TimePoint now);
  void delete_recordings(DeleteRecordings request, TimePoint now);
  /// Ends the work for `request`, which then gets no answer, unless it has had one.
  void cancel_request(RequestId request);

  [[nodiscard]] EventService& get_events() const;

  /// Receives `Service::storage`.
  void handle_message(NodeId source, ByteSpan payload, TimePoint now);
  /// The node has loaded its disk, which can take any time after the `now` of the constructor. The
  /// waits for other nodes start here. Precedes every other call.
  void handle_start(TimePoint now);
  void handle_network_change(TimePoint now);
  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const;

  /// For `NodeStatus::is_store_writable`; cheap.
  [[nodiscard]] bool is_store_writable() const;
  /// Empty if `node` is reachable.
  [[nodiscard]] std::optional<Duration> find_absence(NodeId node, TimePoint now) const;
  /// Of the local segments; 0 for none.
  [[nodiscard]] uint64_t get_highest_generation() const;

  /// Every catalog shard of this node votes.
  [[nodiscard]] bool is_recovered() const;
  /// For the health check: a rolling restart keeps the quorums of the catalog and the event logs if
  /// it waits until this is false. It is also false while a shard waits for an absent member, since
  /// live video needs none.
  [[nodiscard]] bool is_catching_up() const;

  [[nodiscard]] StorageStatus get_status() const;
  void collect_metrics(MetricsSink& sink) const;

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace zephyr
