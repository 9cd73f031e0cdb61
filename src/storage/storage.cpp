#include "storage/storage.h"

#include "storage/extent_index.h"
#include "storage/media_info_loader.h"
#include "storage/page_scheduler.h"
#include "storage/playlist_state_store.h"
#include "storage/recorder.h"
#include "storage/repairer.h"
#include "storage/replayer.h"
#include "storage/scrubber.h"
#include "storage/spool/unclaimed_media.h"
#include "storage/store_service.h"

namespace zephyr {

using namespace storage;

struct Storage::Components {
  Components(const StorageConfig& config, BootId boot_id, const NetworkView& view,
             MessageSender& sender, KeyValueStore& metadata, SegmentDisk& disk,
             SpoolDisk& spool_disk, StorageListener& storage_listener, TimePoint now)
      : listener(storage_listener),
        topology(view.get_topology()),
        context(config, boot_id, view, sender, metadata,
                std::bind_front(&Components::handle_request, this), now),
        interrupted_broadcasts(context, now),
        selector(context),
        store(context, disk, std::bind_front(&Repairer::handle_extent_change, &repairer), now),
        scrubber(context, store, now),
        service(context, store, now, interrupted_broadcasts),
        media_info_loader(context, store),
        page_scheduler(context, store, std::bind_front(&Components::handle_list, this)),
        repairer(context, store, selector, now),
        refill(context, boot_id, store, repairer, reports, now),
        reports(context, repairer, refill, now),
        replicator(context, store, selector, repairer),
        spool(context.config, spool_disk, context.timers, /*commit_gap=*/nullptr, now),
        unclaimed_media(context.config, context.timers, spool, boot_id, now),
        recorder(context, replicator, spool, listener, now),
        replayer(context, reports, listener),
        playlist_states(context, now) {
    PeerTracker::Changes changes;
    for (const NodeId node : topology.list_nodes()) {
      (context.peers.find_absence(node, now) ? changes.departed_nodes : changes.arrived_nodes)
          .insert(node);
    }
    update_repair_evidence(changes, now);
    update_indexes(now);
    count_unreachable_cells(now);
  }

  void count_unreachable_cells(TimePoint now) {
    unreachable_cell_count =
        std::ranges::count_if(context.cells.get_cells(), [&](const CellSpec& cell) {
          return std::ranges::all_of(cell.members, [&](NodeId member) {
            return context.peers.find_absence(member, now).has_value();
          });
        });
  }

  void update_repair_evidence(const PeerTracker::Changes& changes, TimePoint now) {
    refill.handle_arrivals(changes.arrived_nodes, now);
    reports.handle_peer_changes(changes, now);
  }

  /// Keeps one replica for each cell of which this node is a member.
  void update_indexes(TimePoint now) {
    for (const CellSpec& cell : context.cells.get_cells()) {
      const auto index = indexes.find(cell.region);
      if (!is_cell_member(cell, context.view.get_local_node())) {
        indexes.erase(cell.region);
      } else if (index == indexes.end()) {
        indexes.emplace(cell.region, std::make_shared<ExtentIndex>(context, reports, cell, now))
            .first->second->start_replica(now);
      } else if (index->second->get_cell() != cell) {
        index->second->change_cell(cell, now);
      }
    }
  }

  void reload_topology(TimePoint now) {
    const bool has_moved_site = std::ranges::any_of(topology.sites, [&](const SiteSpec& site) {
      const SiteSpec* next = context.view.get_topology().find_site(site.id);
      return next != nullptr && next->region != site.region;
    });
    topology = context.view.get_topology();
    const CellMap previous = std::exchange(context.cells, CellMap(topology));
    if (has_moved_site || !std::ranges::equal(previous.get_cells(), context.cells.get_cells())) {
      update_indexes(now);
      repairer.schedule_all_verifications(now);
    }
  }

  /// Quorums of two memberships need not intersect, so a replica serves only its own version.
  ExtentIndex* find_index(const pb::Cell& cell) {
    const auto index = indexes.find(cell.region());
    const bool is_match = index != indexes.end() &&
                          index->second->get_cell().version == cell.version() &&
                          !context.cells.has_other_regions(cell.region_digest());
    return is_match ? index->second.get() : nullptr;
  }

  void handle_list(const Caller& caller, const pb::ListSegments& request, TimePoint now) {
    const SegmentId first = from_proto(request.first());
    const auto respond = [this, caller, request, stream = first.stream](TimePoint time) {
      const bool is_first_page = from_proto(request.first()) == SegmentId{stream};
      pb::Response response;
      std::optional<uint64_t> generation = recorder.find_recording_generation(stream);
      if (request.requests_departed_nodes()) {
        response.set_is_generation_restored(!generation &&
                                            interrupted_broadcasts.is_broadcast_restored(stream));
        if (const auto ended_generation = interrupted_broadcasts.find_ended_generation(stream)) {
          response.set_ended_generation(*ended_generation);
        }
        generation = std::max(generation, interrupted_broadcasts.find_generation(stream));
        reports.add_absent_stores(response);
        if (is_first_page) {
          refill.add_dependent_segments(stream, response);
        }
      }
      // On a later page, it could have passed a segment that an earlier page lacks.
      if (const auto id = recorder.find_first_unstored_id(stream); id && is_first_page) {
        to_proto(*id, response.mutable_first_unstored_segment());
      }
      if (!context.has_two_regions() && is_first_page) {
        replicator.add_unsynced_segments(stream, response, time);
      }
      service.handle_list(caller, request, generation, std::move(response), time);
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
    // These responses state whether the store has lost segments. The caller repeats its request.
    if ((request.has_scan_catalog() || request.list_segments().requests_departed_nodes()) &&
        refill.is_boot_check_pending(caller.node, now)) {
      return;
    }
    switch (request.kind_case()) {
      case pb::Request::kRegisterExtent:
        if (ExtentIndex* index = find_index(request.register_extent().cell())) {
          return index->handle_register(caller, request.register_extent(), now);
        }
        break;
      case pb::Request::kScanExtents:
        if (const ExtentIndex* index = find_index(request.scan_extents().cell())) {
          return index->handle_scan(
              caller, request.scan_extents(),
              listener.find_live_generation(from_proto(request.scan_extents().first()).stream, now),
              now);
        }
        break;
      case pb::Request::kScanCatalog:
        return context.rpc.send_response(
            caller, read_catalog_page(context, store, reports, request.scan_catalog()), {}, now);
      case pb::Request::kWriteChunk:
        return service.handle_write(caller, request.write_chunk(), attachment, now);
      case pb::Request::kEndBroadcast:
        return service.handle_broadcast_end(caller, request.end_broadcast(), now);
      case pb::Request::kReadChunk:
        return service.handle_read(caller, request.read_chunk(), now);
      case pb::Request::kListSegments:
        return page_scheduler.add_request(caller, request.list_segments(), now);
      case pb::Request::kRepairReports:
        return reports.handle_reports(caller, request.repair_reports(), now);
      case pb::Request::kCheckRefill:
        return refill.handle_check(caller, request.check_refill(), now);
      case pb::Request::kMergePlaylistState:
        return playlist_states.handle_merge(caller, request.merge_playlist_state(), now);
      case pb::Request::kGetInventory:
        repairer.handle_inventory_request(request.get_inventory(), caller.node, now);
        return service.handle_inventory(caller, request.get_inventory(), now);
      case pb::Request::kListCopies:
        return service.handle_inventory(caller, request.list_copies(), now);
      case pb::Request::KIND_NOT_SET:
        break;
    }
    context.rpc.send_status(caller, pb::STATUS_UNAVAILABLE, now);
  }

  StorageListener& listener;
  /// The topology that `context.cells` was built from.
  Topology topology;
  StorageContext context;
  InterruptedBroadcasts interrupted_broadcasts;
  StoreSelector selector;
  SegmentStore store;
  Scrubber scrubber;
  StoreService service;
  MediaInfoLoader media_info_loader;
  PageScheduler page_scheduler;
  Repairer repairer;
  RefillTracker refill;
  RepairReports reports;
  Replicator replicator;
  Spool spool;
  UnclaimedMedia unclaimed_media;
  Recorder recorder;
  Replayer replayer;
  PlaylistStateStore playlist_states;
  /// By region.
  std::map<std::string, std::shared_ptr<ExtentIndex>> indexes;
  uint64_t unreachable_cell_count = 0;
};

Storage::Storage(const StorageConfig& config, BootId boot_id, const NetworkView& view,
                 MessageSender& sender, KeyValueStore& metadata, SegmentDisk& disk,
                 SpoolDisk& spool_disk, StorageListener& listener, TimePoint now)
    : components_(std::make_unique<Components>(config, boot_id, view, sender, metadata, disk,
                                               spool_disk, listener, now)) {}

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

void Storage::resolve_held_frames(PublisherId publisher, TimePoint end_time, TimePoint now) {
  components_->recorder.resolve_held_frames(publisher, end_time, now);
}

const std::vector<HeldSession>& Storage::get_restored_sessions() const {
  return components_->recorder.get_restored_sessions();
}

void Storage::spool_unclaimed_frame(const StreamName& name, const PublishFrame& frame,
                                    TimePoint now) {
  components_->unclaimed_media.add_frame(name, frame, now);
}

void Storage::finish_unclaimed_frames(PublisherId publisher, bool is_accepted, TimePoint now) {
  components_->unclaimed_media.finish_publisher(publisher, is_accepted, now);
}

bool Storage::is_spooling() const {
  return components_->spool.is_writing();
}

Result<void> Storage::upload_segment(const UploadSegment& upload, TimePoint now) {
  return components_->recorder.upload_segment(upload, now);
}

void Storage::stop_recording(PublisherId publisher, TimePoint now, bool ends_stream,
                             bool has_held_frames) {
  components_->recorder.stop_recording(publisher, ends_stream, has_held_frames,
                                       components_->interrupted_broadcasts, now);
}

bool Storage::has_pending_segments() const {
  return components_->recorder.has_pending_segments();
}

bool Storage::can_accept_segment() const {
  return components_->replicator.can_accept_segment();
}

void Storage::abandon_pending_segments() {
  components_->recorder.abandon_pending_segments();
}

void Storage::list_segments(const ListSegments& request, TimePoint now) {
  components_->replayer.list_segments(request, now);
}

void Storage::fetch_segment(const FetchSegment& request, TimePoint now) {
  components_->replayer.fetch_segment(request, now);
}

void Storage::cancel_request(RequestId request) {
  components_->replayer.cancel_request(request);
}

void Storage::exchange_playlist_state(const ExchangePlaylistState& request, TimePoint now) {
  const auto send_state = [this, id = request.request](const PlaylistState& state) {
    components_->listener.handle_playlist_state({id, state});
  };
  components_->playlist_states.exchange_state(request, send_state, now);
}

void Storage::handle_message(NodeId source, ByteSpan payload, TimePoint now) {
  components_->context.rpc.handle_message(source, payload, now);
}

void Storage::handle_network_change(TimePoint now) {
  StorageContext& context = components_->context;
  if (context.view.get_topology() != components_->topology) {
    components_->reload_topology(now);
  }
  const PeerTracker::Changes changes = context.peers.update_peers(now);
  components_->interrupted_broadcasts.handle_network_change(changes, now);
  context.rpc.handle_departures(changes.departed_nodes, now);
  components_->repairer.handle_peer_changes(changes, now);
  components_->update_repair_evidence(changes, now);
  for (const auto& [region, index] : components_->indexes) {
    index->handle_network_change(now);
  }
  components_->count_unreachable_cells(now);
}

void Storage::advance_time(TimePoint now) {
  components_->context.timers.advance_time(now);
  components_->reports.report_finished_repair(now);
  components_->refill.save_changes(now);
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
  return std::ranges::all_of(components_->indexes,
                             [](const auto& index) { return index.second->is_recovered(); });
}

StorageStatus Storage::get_status() const {
  uint64_t unreachable_count = 0;
  for (const auto& [region, index] : components_->indexes) {
    unreachable_count += index->get_unreachable_count();
  }
  return {.is_store_writable = is_store_writable(),
          .unstored_segment_count = components_->replicator.get_unstored_count(),
          .memory_only_segment_count = components_->spool.get_ledger().get_at_risk_count(),
          .lost_segment_count = components_->spool.get_ledger().get_lost_count(),
          .single_region_segment_count =
              components_->repairer.get_single_region_count() + unreachable_count,
          .unreachable_segment_count = unreachable_count,
          .unreachable_cell_count = components_->unreachable_cell_count,
          .unrepairable_segment_count = components_->repairer.get_refused_count()};
}

void Storage::collect_metrics(MetricsSink& sink) const {
  components_->context.rpc.collect_metrics(sink);
  components_->store.collect_metrics(sink);
  components_->service.collect_metrics(sink);
  components_->repairer.collect_metrics(sink);
  components_->replicator.collect_metrics(sink);
  components_->recorder.collect_metrics(sink);
  components_->spool.collect_metrics(sink);
  components_->replayer.collect_metrics(sink);
  uint64_t entry_count = 0;
  uint64_t overflow_count = 0;
  for (const auto& [region, index] : components_->indexes) {
    entry_count += index->get_entry_count();
    overflow_count += index->get_overflow_count();
  }
  const StorageStatus status = get_status();
  sink.add_gauge("storage_single_region_segments",
                 "Local segments without a known copy at a reachable store in another region, plus "
                 "the unreachable segments.",
                 status.single_region_segment_count);
  sink.add_gauge("storage_unreachable_segments",
                 "Segments in this node's index replicas that only absent stores can have.",
                 status.unreachable_segment_count);
  sink.add_gauge("storage_index_entries", "Extents in this node's index replicas.", entry_count);
  sink.add_gauge("storage_index_recovered", "1 once every local index replica votes.",
                 is_recovered());
  sink.add_counter("storage_refused_extents_total", "Extents that a full index refused.",
                   overflow_count);
}

}  // namespace zephyr
