#include "storage/storage.h"

#include "storage/catalog/catalog_replica.h"
#include "storage/deletion/deletion_spiller.h"
#include "storage/deletion/recording_deleter.h"
#include "storage/deletion/recording_eraser.h"
#include "storage/events/event_service.h"
#include "storage/evictor.h"
#include "storage/media_info_loader.h"
#include "storage/obsolete_metadata.h"
#include "storage/orphan_sweeper.h"
#include "storage/page_scheduler.h"
#include "storage/position_assigner.h"
#include "storage/recorder.h"
#include "storage/repairer.h"
#include "storage/replayer.h"
#include "storage/scrubber.h"
#include "storage/spool/unclaimed_media.h"
#include "storage/store_service.h"
#include "storage/table_sweep.h"
#include "storage/unreachable_segment_counter.h"

namespace zephyr {

using namespace storage;

struct Storage::Components {
  static constexpr Duration region_limit_sweep_interval = 1h;

  Components(const StorageConfig& config, BootId boot_id, const NetworkView& view,
             MessageSender& sender, KeyValueStore& metadata, CatalogDatabase& catalog_database,
             SegmentDisk& disk, SpoolDisk& spool_disk, StorageListener& storage_listener,
             TimePoint now)
      : listener(storage_listener),
        topology(view.get_topology()),
        context(config, boot_id, view, sender, metadata,
                std::bind_front(&Components::handle_request, this), now),
        selector(context),
        store(context, disk, std::bind_front(&Components::handle_extent_change, this), now),
        catalog(context, catalog_database, store, boot_id, now),
        events(context, catalog.get_table(), boot_id, listener, now),
        scrubber(context, store, now),
        service(context, store, now),
        media_info_loader(context, store),
        page_scheduler(context, store, std::bind_front(&Components::handle_list, this)),
        repairer(context, store, selector, positions, policies, now),
        policies(context, now),
        trimmer(context, store, policies),
        evictor(context, store, selector, trimmer, now),
        orphan_sweeper(context, catalog, trimmer, now),
        unreachable_segments(context, catalog, now),
        replicator(context, store, selector, repairer, broadcasts, positions),
        spool(context.config, spool_disk, context.timers, broadcasts, context.deletion_fence, now),
        unclaimed_media(context.config, context.timers, spool, boot_id, now),
        recorder(context, replicator, broadcasts, positions, spool, listener, now),
        replayer(context, listener),
        eraser(context, store, spool, spool_disk, recorder, replayer, now),
        deletion_spiller(context, store.get_trim_points(), catalog.get_table(), recorder, now) {
    erase_obsolete_metadata(metadata);
    count_unreachable_cells(now);
    erase_unused_region_limits({}, now);
  }

  void erase_unused_region_limits(const SegmentId& first_id, TimePoint now) {
    const auto is_used = [this](const SegmentId& id) {
      return service.has_broadcast(id) || broadcasts.has_pending_segment(id) ||
             recorder.find_recording_generation(id.stream, "") >= id.generation;
    };
    const std::optional<SegmentId> next_id =
        context.region_limits.erase_unused_limits(is_used, first_id, max_slice_entry_count);
    context.timers.schedule_timer(now + (next_id ? slice_interval : region_limit_sweep_interval),
                                  std::bind_front(&Components::erase_unused_region_limits, this,
                                                  next_id.value_or(SegmentId())));
  }

  void count_unreachable_cells(TimePoint now) {
    unreachable_cell_count =
        std::ranges::count_if(context.catalog.get_shard_map().get_shards(), [&](const auto& shard) {
          return std::ranges::all_of(shard.second, [&](NodeId member) {
            return context.peers.find_absence(member, now).has_value();
          });
        });
  }

  void handle_extent_change(const ExtentId& id, ExtentChange change, TimePoint now) {
    repairer.handle_extent_change(id, change, now);
    evictor.handle_extent_change(id, now);
    service.handle_extent_change(id);
  }

  void reload_topology(TimePoint now) {
    const bool has_moved_site = std::ranges::any_of(topology.sites, [&](const SiteSpec& site) {
      const SiteSpec* next = context.view.get_topology().find_site(site.id);
      return next != nullptr && next->region != site.region;
    });
    const bool had_two_regions = has_two_regions(topology);
    const std::vector<NodeId> previous_leaving_nodes = topology.leaving_nodes;
    const bool was_leaving = topology.is_leaving(context.view.get_local_node());
    topology = context.view.get_topology();
    context.catalog.reload_topology();
    catalog.reload_topology(now);
    const CellMap previous = std::exchange(context.cells, CellMap(topology));
    replayer.handle_topology_change(now);
    if (previous_leaving_nodes != topology.leaving_nodes &&
        (was_leaving || topology.is_leaving(context.view.get_local_node()))) {
      repairer.recount_copies(now);
    }
    if (has_moved_site || had_two_regions != context.has_two_regions() ||
        !std::ranges::equal(previous.get_cells(), context.cells.get_cells())) {
      repairer.schedule_all_verifications(now);
    }
  }

  void handle_list(const Caller& caller, const pb::ListSegments& request, TimePoint now) {
    const SegmentId first = from_proto(request.first());
    const auto respond = [this, caller, request, stream = first.stream](TimePoint time) {
      const bool is_first_page = from_proto(request.first()) == SegmentId{stream};
      pb::Response response;
      // On a later page, these could have passed a segment that an earlier page lacks.
      if (is_first_page) {
        broadcasts.list_pending_ids(stream, response);
        if (const auto id = recorder.find_first_unstored_id(stream)) {
          to_proto(*id, response.mutable_first_unstored_segment());
        }
      }
      service.handle_list(caller, request,
                          recorder.find_recording_generation(stream, request.stream_name()),
                          std::move(response), time);
    };
    // Only the first page waits, so that the wait does not grow with the recording.
    if (first == SegmentId{first.stream}) {
      media_info_loader.load_stream(first.stream, respond, now);
    } else {
      respond(now);
    }
  }

  void handle_request(const Caller& caller, const pb::Request& request,
                      const SharedBytes& attachment, TimePoint now) {
    switch (request.kind_case()) {
      case pb::Request::kScanExtents:
        return answer_session_lookup(
            context, caller, request.scan_extents(),
            listener.find_live_generation(from_proto(request.scan_extents().first()).stream,
                                          request.scan_extents().stream_name(), now),
            now);
      case pb::Request::kCatalog:
        return catalog.handle_request(caller, request.catalog(), now);
      case pb::Request::kEvents:
        return events.handle_request(caller, request.events(), now);
      case pb::Request::kWriteChunk:
        return service.handle_write(caller, request.write_chunk(), attachment, now);
      case pb::Request::kReadChunk:
        return service.handle_read(caller, request.read_chunk(), now);
      case pb::Request::kListSegments:
        return page_scheduler.add_request(caller, request.list_segments(), now);
      case pb::Request::kGetRetentionPolicy:
        return policies.handle_request(caller, now);
      case pb::Request::kApplyTrim:
        return trimmer.handle_trim(caller, request.apply_trim(), now);
      case pb::Request::kApplySeal:
        return service.handle_seal(caller, request.apply_seal(), now);
      case pb::Request::kEraseRecordings:
        return eraser.handle_request(caller, request.erase_recordings(), now);
      case pb::Request::kGetInventory:
        repairer.handle_inventory_request(request.get_inventory(), caller.node, now);
        return service.handle_inventory(caller, request.get_inventory(), now);
      case pb::Request::kListCopies:
        return service.handle_inventory(caller, request.list_copies(), now);
      case pb::Request::kRecountExtent:
        return unreachable_segments.handle_recount(caller, request.recount_extent(), now);
      case pb::Request::kRebuildIndex:
        // The caller takes any answer for the whole store. Without one, its listings ask each
        // store.
        return;
      case pb::Request::KIND_NOT_SET:
        break;
    }
    context.rpc.send_status(caller, pb::STATUS_UNAVAILABLE, now);
  }

  StorageListener& listener;
  /// The topology that `context.cells` was built from.
  Topology topology;
  /// The last topology of the view that was compared with `topology`.
  std::shared_ptr<const Topology> compared_topology;
  StorageContext context;
  StoreSelector selector;
  SegmentStore store;
  CatalogReplica catalog;
  EventService events;
  Scrubber scrubber;
  StoreService service;
  MediaInfoLoader media_info_loader;
  PageScheduler page_scheduler;
  PositionAssigner positions{context};
  Repairer repairer;
  RetentionPolicies policies;
  Trimmer trimmer;
  Evictor evictor;
  OrphanSweeper orphan_sweeper;
  UnreachableSegmentCounter unreachable_segments;
  BroadcastWriter broadcasts{context, positions};
  Replicator replicator;
  Spool spool;
  UnclaimedMedia unclaimed_media;
  Recorder recorder;
  Replayer replayer;
  RecordingEraser eraser;
  DeletionSpiller deletion_spiller;
  uint64_t unreachable_cell_count = 0;
};

Storage::Storage(const StorageConfig& config, BootId boot_id, const NetworkView& view,
                 MessageSender& sender, KeyValueStore& metadata, CatalogDatabase& catalog_database,
                 SegmentDisk& disk, SpoolDisk& spool_disk, StorageListener& listener, TimePoint now)
    : components_(std::make_unique<Components>(config, boot_id, view, sender, metadata,
                                               catalog_database, disk, spool_disk, listener, now)) {
}

Storage::~Storage() = default;

bool Storage::start_recording(PublisherId publisher, const StreamName& name, const Epoch& epoch,
                              const PublishOptions& options) {
  return components_->recorder.start_recording(publisher, name, epoch, options);
}

void Storage::record_frame(const PublishFrame& frame, TimePoint now) {
  components_->recorder.record_frame(frame, now);
}

void Storage::hold_frame(const PublishFrame& frame, TimePoint arrival_time, TimePoint now) {
  components_->recorder.hold_frame(frame, arrival_time, now);
}

void Storage::resolve_held_frames(PublisherId publisher, TimePoint end_time, TimePoint now,
                                  bool discards_rest) {
  components_->recorder.resolve_held_frames(publisher, end_time, now, discards_rest);
}

const std::vector<HeldSession>& Storage::get_restored_sessions() const {
  return components_->recorder.get_restored_sessions();
}

void Storage::spool_unclaimed_frame(const StreamName& name, const PublishFrame& frame,
                                    TimePoint now) {
  components_->unclaimed_media.add_frame(name, frame, now);
}

void Storage::finish_unclaimed_frames(PublisherId publisher,
                                      const std::optional<Epoch>& recovered_epoch, TimePoint now) {
  components_->unclaimed_media.finish_publisher(publisher, recovered_epoch, now);
}

bool Storage::is_spooling() const {
  return components_->spool.is_writing();
}

Result<void> Storage::upload_segment(const UploadSegment& upload, TimePoint now) {
  return components_->recorder.upload_segment(upload, now);
}

Result<void> Storage::recover_upload(const StreamName& name, const Epoch& epoch,
                                     const UploadSegment& upload) {
  return components_->recorder.recover_upload(name, epoch, upload);
}

void Storage::stop_recording(PublisherId publisher, TimePoint now, bool ends_stream,
                             bool has_held_frames) {
  components_->recorder.stop_recording(publisher, ends_stream, has_held_frames, now);
}

bool Storage::has_pending_segments() const {
  return components_->recorder.has_pending_segments();
}

bool Storage::can_accept_segment() const {
  return components_->replicator.can_accept_segment() && !components_->spool.is_full();
}

void Storage::abandon_pending_segments() {
  components_->recorder.abandon_pending_segments();
  components_->spool.flush_writes();
}

void Storage::list_segments(const ListSegments& request, TimePoint now) {
  components_->replayer.list_segments(request, now);
}

void Storage::fetch_segment(const FetchSegment& request, TimePoint now) {
  components_->replayer.fetch_segment(request, now);
}

void Storage::delete_recordings(DeleteRecordings request, TimePoint now) {
  storage::delete_recordings(components_->context, std::move(request), now);
}

void Storage::cancel_request(RequestId request) {
  components_->replayer.cancel_request(request);
}

EventService& Storage::get_events() const {
  return components_->events;
}

void Storage::handle_message(NodeId source, ByteSpan payload, TimePoint now) {
  components_->context.rpc.handle_message(source, payload, now);
}

void Storage::handle_start(TimePoint now) {
  components_->context.peers.handle_start(now);
  components_->catalog.handle_start(now);
}

void Storage::handle_network_change(TimePoint now) {
  StorageContext& context = components_->context;
  const std::shared_ptr<const Topology> topology = context.view.share_topology();
  if (std::exchange(components_->compared_topology, topology) != topology &&
      *topology != components_->topology) {
    components_->reload_topology(now);
  }
  const PeerTracker::Changes changes = context.peers.update_peers(now);
  context.rpc.handle_departures(changes.departed_nodes, now);
  components_->catalog.handle_network_change(changes, now);
  components_->events.handle_network_change(now);
  components_->repairer.handle_peer_changes(changes, now);
  components_->policies.handle_arrivals(changes.arrived_nodes, now);
  components_->unreachable_segments.handle_network_change(now);
  components_->count_unreachable_cells(now);
}

void Storage::advance_time(TimePoint now) {
  components_->context.timers.advance_time(now);
}

TimePoint Storage::get_next_wakeup() const {
  return components_->context.timers.get_next_wakeup();
}

std::optional<Duration> Storage::find_absence(NodeId node, TimePoint now) const {
  return components_->context.peers.find_absence(node, now);
}

bool Storage::is_store_writable() const {
  return components_->store.is_writable();
}

uint64_t Storage::get_highest_generation() const {
  return components_->store.get_highest_generation();
}

bool Storage::is_recovered() const {
  return components_->catalog.is_recovered();
}

bool Storage::is_catching_up() const {
  return components_->catalog.is_catching_up() || components_->events.is_catching_up();
}

StorageStatus Storage::get_status() const {
  const uint64_t unreachable_count = components_->unreachable_segments.get_count();
  return {.is_store_writable = is_store_writable(),
          .unstored_segment_count = components_->replicator.get_unstored_count(),
          .memory_only_segment_count = components_->spool.get_ledger().get_at_risk_count(),
          .lost_segment_count = components_->spool.get_ledger().get_lost_count(),
          .single_region_segment_count =
              components_->repairer.get_single_region_count() + unreachable_count,
          .unreachable_segment_count = unreachable_count,
          .is_counting_segments = components_->unreachable_segments.is_counting(),
          .unreachable_cell_count = components_->unreachable_cell_count,
          .unrepairable_segment_count = components_->repairer.get_refused_count(),
          .missing_segment_count = components_->unreachable_segments.get_missing_count(),
          .unrecovered_shard_count = components_->catalog.count_unrecovered_shards(),
          .unrecovered_catalog_mask = components_->catalog.get_unrecovered_cell_mask(),
          .lacks_catalog_records = components_->catalog.lacks_records(),
          .is_counting_copies = components_->repairer.is_counting(),
          .is_event_backlog_full = components_->events.is_backlog_full()};
}

void Storage::collect_metrics(MetricsSink& sink) const {
  components_->context.rpc.collect_metrics(sink);
  components_->catalog.collect_metrics(sink);
  components_->events.collect_metrics(sink);
  components_->store.collect_metrics(sink);
  components_->service.collect_metrics(sink);
  components_->repairer.collect_metrics(sink);
  components_->positions.collect_metrics(sink);
  components_->evictor.collect_metrics(sink);
  components_->replicator.collect_metrics(sink);
  components_->recorder.collect_metrics(sink);
  components_->spool.collect_metrics(sink);
  components_->replayer.collect_metrics(sink);
  const StorageStatus status = get_status();
  sink.add_gauge("storage_single_region_segments",
                 "Local segments without a known copy at a reachable store in another region, plus "
                 "the unreachable segments.",
                 status.single_region_segment_count);
  sink.add_gauge("storage_unreachable_segments",
                 "Segments in this node's catalog shards that only absent stores can have.",
                 status.unreachable_segment_count);
  sink.add_gauge(
      "storage_missing_segments",
      "Acknowledged segments in this node's catalog shards that no node of the topology has.",
      status.missing_segment_count);
}

}  // namespace zephyr
