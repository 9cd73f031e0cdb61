#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "configuration/configuration_service.h"
#include "directory/directory.h"
#include "forwarding/backbone.h"
#include "forwarding/reference_frame_cache.h"
#include "relay/core/core_event_sink.h"
#include "relay/core/ingest_id_table.h"
#include "relay/core/ingest_reporter.h"
#include "relay/core/publisher_table.h"
#include "relay/core/storage_client.h"
#include "relay/core/worker_fan_out.h"
#include "revocation/revocation_service.h"
#include "session/sessions.h"

namespace zephyr {

struct NodeCoreConfig {
  BackboneConfig backbone;
  SessionConfig session;
  StorageConfig storage;
  /// Lets the testbed merge the `home_directory_messages` of a site's nodes exactly. Off, because
  /// the log takes up to 256 KiB and has no other reader; see journal/directory.md.
  bool logs_home_arrivals = false;
  RevocationConfig revocation;
};

struct NodeIdentity {
  NodeId node;
  /// Also seeds the node's random choices.
  BootId boot_id{};
  Bytes cluster_secret;
};

struct MetadataRefusal {
  enum class Cause : uint8_t { no_session, unsupported, excess_rate };

  Cause cause = Cause::no_session;
  std::string message;
};

/// A node's outputs. They outlive the core, and no store runs a callback after its destruction.
struct NodeDevices {
  ShardHost& shards;
  CoreEventSink& events;
  KeyValueStore& metadata;
  CatalogDatabase& catalog;
  SegmentDisk& segments;
  SpoolDisk& spool;
  ConfigurationHost& configuration;
};

/// All of one node's protocol logic: backbone, directory, sessions, storage and configuration.
/// Sans-I/O; the daemon and the simulator drive it, the shards of its backbone and its storage
/// actor. In each iteration the driver passes in every pending metadata completion and command, and
/// then calls `advance_time`.
class NodeCore final : BackboneListener,
                       ReferenceFrameHost,
                       DirectoryHost,
                       SessionListener,
                       StorageClient::Listener {
 public:
  NodeCore(const NodeCoreConfig& config, LocalConfiguration local, const NodeIdentity& identity,
           const NodeDevices& devices, TimePoint now);

  /// `now` must have been read after the worker produced `command`.
  void handle_command(WorkerIndex worker, EdgeCommand&& command, TimePoint now);
  /// The same for each of `commands`, with fewer cache misses.
  void handle_commands(WorkerIndex worker, std::span<EdgeCommand> commands, TimePoint now);

  /// See `Backbone::set_input_delayed`.
  void set_input_delayed(bool is_delayed) { backbone_.set_input_delayed(is_delayed); }
  /// See `Backbone::flush_packets`.
  void flush_packets(TimePoint now) { backbone_.flush_packets(now); }
  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const;

  /// For changes of the topology, and for the datagrams of the `DocumentExchange`.
  [[nodiscard]] ConfigurationService& get_configuration() { return configuration_; }
  [[nodiscard]] const ConfigurationService& get_configuration() const { return configuration_; }
  /// Runs with `topology`, which has this node, until the configuration changes.
  void set_topology(Topology topology, TimePoint now);
  void send_admin_message(NodeId destination, Bytes payload, TimePoint now,
                          Service service = Service::admin) {
    backbone_.send_message(destination, service, std::move(payload), {}, now);
  }
  /// See `Sessions::moderate_stream`.
  void moderate_stream(const ModerateStream& command, ModerationCallback callback, TimePoint now) {
    sessions_.moderate_stream(command, std::move(callback), now);
  }
  /// Passes a valid `item` to this node's publisher of `name`.
  std::expected<void, MetadataRefusal> submit_metadata(const StreamName& name, MetadataItem item,
                                                       TimePoint now);
  [[nodiscard]] RevocationService& get_revocations() { return revocations_; }
  [[nodiscard]] const RevocationService& get_revocations() const { return revocations_; }
  void set_edge_status(bool is_accepting_clients, uint8_t load_percent,
                       bool is_at_publisher_limit = false, bool is_at_connection_limit = false);
  /// Hands the node's streams and transit to the other nodes of its site.
  void start_drain() { status_.is_draining = true; }
  /// The node's site is drained, or a topology change is removing the node.
  [[nodiscard]] bool is_drained() const { return is_site_drained_ || is_leaving_; }
  /// Tells each publisher to use another edge, and closes its session as a lost connection would.
  void close_all_publishers(TimePoint now);
  [[nodiscard]] bool has_publishers() const { return !publishers_.is_empty(); }
  /// See `OverloadController::record_load`.
  void record_load(const NodeLoad& load, TimePoint now) { backbone_.record_load(load, now); }

  /// See the functions of `StorageClient`.
  [[nodiscard]] bool has_pending_segments() const { return storage_.has_pending_segments(); }
  [[nodiscard]] bool has_queued_recordings() const { return storage_.has_queued_recordings(); }
  void delete_recordings(DeleteRecordings request) {
    storage_.delete_recordings(std::move(request));
  }
  void abandon_pending_segments() { storage_.abandon_pending_segments(); }

  /// The node has caught up, and reaches a quorum of registrars; see also `CatalogHealth`.
  [[nodiscard]] bool is_healthy() const;
  /// The node reaches a quorum of each cell and of each catalog shard.
  [[nodiscard]] bool has_every_quorum() const;

  [[nodiscard]] const Backbone& get_backbone() const { return backbone_; }
  [[nodiscard]] const Directory& get_directory() const { return directory_; }
  [[nodiscard]] const Sessions& get_sessions() const { return sessions_; }
  [[nodiscard]] const StorageClient& get_storage() const { return storage_; }
  [[nodiscard]] const WorkerFanOut& get_fan_out() const { return fan_out_; }
  /// Without the metrics of the shards and the storage actor.
  void collect_metrics(MetricsSink& sink) const;

 private:
  void execute_command(WorkerIndex worker, const SetViewerCount& command, TimePoint now);
  void execute_command(WorkerIndex worker, const ChangeWatchingCount& command, TimePoint now);
  void execute_command(WorkerIndex worker, const RequestKeyframe& command, TimePoint now);
  void execute_command(WorkerIndex worker, const FetchReferenceFrames& command, TimePoint now);
  void execute_command(WorkerIndex worker, const RequestTicket& command, TimePoint now);
  void execute_command(WorkerIndex worker, const ClaimStream& command, TimePoint now);
  void execute_command(WorkerIndex worker, PublishFrame& command, TimePoint now);
  void execute_command(WorkerIndex worker, KeepUnclaimedFrame& command, TimePoint now);
  void execute_command(WorkerIndex worker, const DropFrame& command, TimePoint now);
  void execute_command(WorkerIndex worker, const UploadSegment& command, TimePoint now);
  void execute_command(WorkerIndex worker, const ClosePublisher& command, TimePoint now);
  void execute_command(WorkerIndex worker, const ListSegments& command, TimePoint now);
  void execute_command(WorkerIndex worker, const FetchSegment& command, TimePoint now);
  void execute_command(WorkerIndex worker, const CancelRequest& command, TimePoint now);

  void prefetch_publishers(std::span<const EdgeCommand> commands);
  void hold_frame(PublishFrame&& frame, TimePoint now);
  /// Normalizes the times of `frame`, and passes it to the recording.
  void record_frame(PublisherEntry& publisher, PublishFrame& frame, bool is_held, TimePoint now);
  void query_closed_epochs(TimePoint now);
  void admit_held_frames(PublisherId id, TimePoint now);
  /// Admits the held frames of the publishers whose leases have been renewed.
  void resume_held_publishers(TimePoint now);
  /// Viewers then see the stream as overdue, not idle, until a gap covers `sequence`.
  void record_unsent_frame(PublisherEntry& publisher, FrameSequence sequence);
  /// Sends a recorded `frame` to the viewers.
  void admit_frame(PublisherEntry& publisher, PublishFrame& frame, TimePoint now);
  /// Sends `media` as the frame of `stream` that `command` stands for.
  void send_frame(const PublisherEntry& publisher, StreamId stream, const PublishFrame& command,
                  MediaFrame&& media, TimePoint now);
  /// Makes the session of `id` the source of `stream`, which is one of its renditions.
  void start_stream(PublisherId id, StreamId stream, TimePoint now);
  void post_publisher_event(PublisherId id, CoreEvent event);
  void post_reply(RequestId request, CoreEvent event);
  void complete_pending_closes(TimePoint now);
  void close_publisher(ClosePublisher command, TimePoint now);
  /// The worker of `id` will not publish those frames, even if its claim is accepted.
  void recover_unclaimed_frames(PublisherId id);
  void release_publisher(PublisherId publisher, PublicationEventType cause, TimePoint now);

  // BackboneListener
  void handle_message(NodeId source, Service service, ByteSpan payload, TimePoint now) override;
  void handle_frame(const FramePtr& frame, TimePoint now) override;
  void handle_gap(const Gap& gap, TimePoint now) override;
  void handle_watermark(const ReceivedWatermark& received) override {
    fan_out_.deliver_watermark(received);
  }
  void prefetch_streams(std::span<const StreamId> streams) const override {
    fan_out_.prefetch_streams(streams);
    reference_frames_.prefetch_received_groups(streams);
  }
  void handle_network_change(TimePoint now) override;

  // ReferenceFrameHost
  void request_reference_frames(const StreamName& name, TimePoint now) override {
    directory_.request_reference_frames(name, now);
  }
  [[nodiscard]] std::optional<NodeId> find_ingest_node(StreamId stream) const override {
    return backbone_.find_ingest_node(stream);
  }
  void handle_reference_frames(std::vector<FramePtr> frames) override {
    fan_out_.deliver_reference_frames(std::move(frames));
  }

  // DirectoryHost
  [[nodiscard]] std::optional<StreamRecord> find_registrar_record(
      const StreamName& name) const override;
  void set_receiving(const StreamName& name, bool is_receiving, TimePoint now) override;
  void handle_stream_record(const StreamName& name, const StreamRecord& record) override;
  void handle_home_quorum_change(const StreamName& name, bool has_quorum) override;
  void set_site_receivers(StreamId stream, std::span<const NodeIndex> nodes) override;
  bool try_add_graft(StreamId stream, SiteId site, TimePoint now) override;
  void remove_graft(StreamId stream, SiteId site) override;
  void set_destinations(StreamId stream, const SiteSet& sites, uint32_t audience,
                        const SiteSet& fetching_sites, TimePoint now) override;
  void delegate_reference_request(StreamId stream, NodeId holder, NodeId requester,
                                  TimePoint now) override {
    reference_frames_.delegate_request(stream, holder, requester, now);
  }
  bool try_send_reference_frames(StreamId stream, NodeId requester, TimePoint now) override;
  bool try_request_publisher_keyframe(StreamId stream, TimePoint now) override;

  // SessionListener
  void handle_ticket_issued(TicketIssued event, TimePoint now) override;
  bool try_copy_start(PublisherId publisher, const StreamName& name, const Epoch& epoch) override;
  void handle_claim_accepted(PublisherId publisher, const Epoch& epoch, TimePoint now) override;
  [[nodiscard]] FrameSequence get_end_sequence(PublisherId publisher,
                                               TimePoint now) const override {
    const PublisherEntry& entry = publishers_.get_publisher(publisher);
    return entry.is_end_unknown(now) ? FrameSequence{} : entry.end_sequence;
  }
  [[nodiscard]] uint64_t get_highest_recorded_generation() const override {
    return storage_.get_highest_generation();
  }
  void handle_epoch_confirmed(PublisherId publisher, TimePoint end_time, bool is_stopped,
                              TimePoint now) override;
  void handle_publisher_closed(PublisherClosed event, TimePoint now) override;
  void handle_record_change(const StreamName& name, const StreamRecord& record,
                            TimePoint now) override;
  void handle_session_holder(const StreamName& name, const StreamRecord& record,
                             BootId edge_boot_id) override {
    storage_.handle_record_change(name, record, edge_boot_id);
  }
  void handle_broadcast_fact(const StreamName& name, const StreamRecord& record) override {
    storage_.add_broadcast_fact(name, record);
  }
  [[nodiscard]] bool is_event_backlog_full() const override {
    return storage_.is_event_backlog_full();
  }
  void handle_claim_revoked(PublisherId publisher) override { recover_unclaimed_frames(publisher); }
  void handle_orphan_end(const StreamName& name, const Epoch& epoch) override {
    events_.handle_publication_event({PublicationEventType::ended, name, epoch});
  }
  void handle_isolation_change(bool is_isolated, TimePoint now) override;

  // StorageClient::Listener
  void handle_start_copied(PublisherId publisher, TimePoint now) override {
    sessions_.finish_start_copy(publisher, now);
  }
  void handle_recording_failure(PublisherClosed event, TimePoint now) override;
  void handle_segment_acknowledged(const SegmentAcknowledged& event) override;
  void handle_segment_outcome(const StreamName& name, const Epoch& epoch, uint32_t segment_index,
                              SegmentOutcome outcome) override;
  void handle_segments_listed(SegmentsListed event) override;
  void handle_segment_fetched(SegmentFetched event) override;
  /// The other modules read the cells that `sessions_` uses from the topology in the view.
  void apply_topology(Topology topology, TimePoint now);
  [[nodiscard]] static bool is_local_site_drained(const NetworkView& view) {
    return view.get_topology().find_site(view.get_local_node().site)->is_drained;
  }
  [[nodiscard]] bool is_local_node_leaving() const;
  /// The node is leaving, and the change has no step of a cell left.
  [[nodiscard]] bool is_departure_next() const;
  /// Closes the publishers that have not left in the drain, so that their last segments are stored.
  void advance_departure(TimePoint now);

  CoreEventSink& events_;
  WorkerFanOut fan_out_;
  IngestIdTable ingest_ids_;
  PublisherTable publishers_;
  /// Not in `publishers_`. Their held frames wait in the spool for `handle_epoch_confirmed`.
  std::set<PublisherId> queried_publishers_;
  /// The same, before the start of their queries.
  std::vector<HeldSession> unqueried_sessions_;
  TimePoint next_lease_check_time_ = TimePoint::min();
  absl::flat_hash_map<RequestId, WorkerIndex> request_workers_;
  NodeStatus status_{.is_accepting_clients = true};
  std::optional<NodeStatus> advertised_status_;
  /// Of `NodeStatus::has_declared_loss`.
  TimePoint declaration_end_time_ = never;
  uint64_t unleased_frame_count_ = 0;

  Backbone backbone_;
  ReferenceFrameCache reference_frames_{backbone_.get_network_view().get_local_node(), backbone_,
                                        *this};
  Directory directory_;
  Sessions sessions_;
  StorageClient storage_;
  ConfigurationService configuration_;
  RevocationService revocations_;
  IngestReporter ingest_reporter_{publishers_, backbone_};
  bool is_site_drained_ = is_local_site_drained(backbone_.get_network_view());
  bool is_leaving_ = is_local_node_leaving();
  /// From then on, the leaving node has no publishers.
  TimePoint departure_time_ = never;
};

}  // namespace zephyr
