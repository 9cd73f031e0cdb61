#include "relay/core/node_core.h"

#include "relay/core/catalog_health.h"

// Connects the modules to each other; edge_commands.cpp connects them to the edge workers.
namespace zephyr {
namespace {

/// After the registrars have recovered, so that the advertisement reaches every catalog member.
constexpr Duration declaration_hold_time = 10s;
/// For the clients of a leaving node that can be told to move.
constexpr Duration departure_drain_time = 2s;

}  // namespace

NodeCore::NodeCore(const NodeCoreConfig& config, LocalConfiguration local,
                   const NodeIdentity& identity, const NodeDevices& devices, TimePoint now)
    : events_(devices.events),
      fan_out_(devices.events),
      backbone_(config.backbone, local.build_topology(),
                {.local_node = identity.node,
                 .boot_id = identity.boot_id,
                 .link_secret = derive_link_secret(identity.cluster_secret),
                 .seed = mix_bits(std::to_underlying(identity.boot_id))},
                devices.shards, *this, now),
      directory_(identity.boot_id, backbone_.get_network_view(), backbone_, *this,
                 config.logs_home_arrivals),
      sessions_(config.session, identity.boot_id, identity.cluster_secret,
                backbone_.get_network_view(), backbone_, devices.metadata, *this, now),
      storage_(config.storage, identity.boot_id, backbone_, devices.shards, devices.metadata,
               devices.catalog, devices.segments, devices.spool, *this, now),
      configuration_(
          {identity.boot_id, identity.cluster_secret, config.session.boot_silence,
           std::bind_front(&NodeCore::set_topology, this), config.session.secondary_secret},
          std::move(local), {backbone_.get_network_view(), backbone_, devices.configuration}, now),
      revocations_(
          config.revocation, identity.boot_id,
          {backbone_.get_network_view(), backbone_, devices.metadata, config.session.get_wall_time,
           [this](std::vector<RevocationKey> keys) {
             events_.broadcast_event(TokensRevoked{std::move(keys)});
           }},
          now) {
  unqueried_sessions_ = storage_.get_actor().get_restored_sessions();
  status_.has_declared_loss = config.session.declared_incarnation != 0;
}

void NodeCore::advance_time(TimePoint now) {
  // The backbone goes first: it delivers the messages that the other modules' timeouts wait for.
  backbone_.advance_time(now);
  if (auto cells = sessions_.take_older_release_cells()) {
    configuration_.adopt_older_release_cells(std::move(*cells), now);
  }
  configuration_.advance_time(now);
  sessions_.advance_time(now);
  advance_departure(now);
  resume_held_publishers(now);
  complete_pending_closes(now);
  query_closed_epochs(now);
  if (sessions_.take_cell_change()) {
    apply_topology(backbone_.get_network_view().get_topology(), now);
  }
  directory_.advance_time(now);
  storage_.advance_time(now);
  revocations_.advance_time(now);
  ingest_reporter_.advance_time(now);

  status_.shed_level = backbone_.get_overload().get_shed_level();
  status_.is_registrar_recovered = sessions_.is_recovered();
  status_.recovered_cell_mask =
      status_.is_registrar_recovered ? 0 : sessions_.get_recovered_cell_mask();
  if (status_.has_declared_loss && status_.is_registrar_recovered &&
      status_.configuration_version != 0) {
    declaration_end_time_ = std::min(declaration_end_time_, now + declaration_hold_time);
  }
  status_.has_declared_loss &= now < declaration_end_time_;
  const StorageStatus& storage = storage_.get_status();
  status_.is_store_writable = storage.is_store_writable;
  const uint64_t version = sessions_.is_merging() ? status_.configuration_version
                                                  : std::min(configuration_.get_stored_version(),
                                                             storage_.get_topology_version());
  // Only a change sets the flag, so that the failure of a store floods no advertisements.
  status_.is_repair_pending |=
      is_leaving_ || version > std::max<uint64_t>(status_.configuration_version, 1);
  status_.is_repair_pending &=
      storage.is_counting_copies ||
      storage.single_region_segment_count + storage.unrepairable_segment_count >
          storage.unreachable_segment_count;
  status_.is_repair_pending |= is_leaving_ && (has_publishers() || has_pending_segments() ||
                                               storage.unstored_segment_count > 0);
  status_.has_unreachable_segments = storage.unreachable_segment_count > 0;
  status_.is_counting_segments = storage.is_counting_segments;
  status_.unrecovered_catalog_mask = storage.unrecovered_catalog_mask;
  status_.lacks_catalog_records = storage.lacks_catalog_records;
  // Version 1 has no step that could wait for the revocations.
  status_.is_catalog_catching_up =
      !storage_.is_recovered() || (version > 1 && revocations_.is_catching_up());
  status_.configuration_version = version;
  status_.founding_digest = configuration_.get_founding_digest();
  NodeStatus status = status_;
  status.is_draining |= is_leaving_;
  status.is_accepting_clients &= !is_drained() && !revocations_.is_catching_up();
  if (status != advertised_status_) {
    advertised_status_ = status;
    backbone_.set_local_status(status, now);
  }
  if (backbone_.get_next_wakeup() <= now) {
    backbone_.advance_time(now);
  }
}

TimePoint NodeCore::get_next_wakeup() const {
  return std::min({backbone_.get_next_wakeup(), sessions_.get_next_wakeup(),
                   directory_.get_next_wakeup(), storage_.get_next_wakeup(),
                   configuration_.get_next_wakeup(), revocations_.get_next_wakeup(),
                   ingest_reporter_.get_next_wakeup()});
}

bool NodeCore::is_healthy() const {
  return sessions_.is_ready() && sessions_.can_reach_quorum() && storage_.is_recovered() &&
         !revocations_.is_catching_up() &&
         !assess_catalog_health(backbone_.get_network_view()).fails_health_check;
}

bool NodeCore::has_every_quorum() const {
  const NetworkView& view = backbone_.get_network_view();
  const CellMap cells(view.get_topology());
  return std::ranges::all_of(cells.get_cells(),
                             [&](const CellSpec& cell) { return cells.has_quorum(cell, view); }) &&
         assess_catalog_health(view).regions_without_quorum.empty();
}

void NodeCore::set_topology(Topology topology, TimePoint now) {
  sessions_.set_cells(topology, now);
  sessions_.take_cell_change();
  apply_topology(std::move(topology), now);
  is_site_drained_ = is_local_site_drained(backbone_.get_network_view());
  is_leaving_ = is_local_node_leaving();
  events_.handle_topology_change(backbone_.get_network_view().get_topology());
}

bool NodeCore::is_local_node_leaving() const {
  const Configuration* configuration = configuration_.get_local().find_configuration();
  return configuration != nullptr &&
         configuration->target.find_node(backbone_.get_network_view().get_local_node()) == nullptr;
}

bool NodeCore::is_departure_next() const {
  const Configuration* configuration = configuration_.get_local().find_configuration();
  return is_leaving_ && !configuration->topology.is_site_change_announced &&
         std::ranges::equal(configuration->topology.cells, configuration->target.cells,
                            std::ranges::is_permutation, &CellSpec::members, &CellSpec::members);
}

void NodeCore::advance_departure(TimePoint now) {
  departure_time_ =
      is_departure_next() ? std::min(departure_time_, now + departure_drain_time) : never;
  if (departure_time_ <= now) {
    close_all_publishers(now);
  }
}

void NodeCore::apply_topology(Topology topology, TimePoint now) {
  topology.cells.assign(sessions_.get_cells().begin(), sessions_.get_cells().end());
  backbone_.set_topology(std::move(topology), now);
}

void NodeCore::set_edge_status(bool is_accepting_clients, uint8_t load_percent,
                               bool is_at_publisher_limit, bool is_at_connection_limit) {
  status_.is_at_publisher_limit = is_at_publisher_limit;
  status_.is_at_connection_limit = is_at_connection_limit;
  status_.is_accepting_clients = is_accepting_clients;
  status_.edge_load_percent = load_percent;
}

void NodeCore::collect_metrics(MetricsSink& sink) const {
  backbone_.collect_metrics(sink);
  fan_out_.collect_metrics(sink);
  reference_frames_.collect_metrics(sink);
  directory_.collect_metrics(sink);
  sessions_.collect_metrics(sink);
  storage_.collect_metrics(sink);
  configuration_.collect_metrics(sink);
  revocations_.collect_metrics(sink);
  ingest_reporter_.collect_metrics(sink);
  sink.add_gauge("core_shed_level", "Above 0 while a saturated control thread sheds streams.",
                 status_.shed_level);
  sink.add_counter("unleased_frames_total", "Frames dropped because their session had no lease.",
                   unleased_frame_count_);
}

void NodeCore::handle_message(NodeId source, Service service, ByteSpan payload, TimePoint now) {
  if (service == Service::directory) {
    directory_.handle_message(source, payload, now);
  } else if (service == Service::session) {
    sessions_.handle_message(source, payload, now);
  } else if (service == Service::storage) {
    storage_.handle_message(source, payload);
  } else if (service == Service::reference_frames) {
    reference_frames_.handle_message(source, payload, now);
  } else if (service == Service::configuration) {
    configuration_.handle_message(source, payload);
  } else if (service == Service::revocation) {
    revocations_.handle_message(source, payload, now);
  } else if (service == Service::live_query) {
    ingest_reporter_.handle_query(source, payload, now);
  } else if (service == Service::live_page) {
    events_.handle_live_page(payload);
  } else if (service == Service::admin) {
    events_.handle_admin_message(source, payload, now);
  }
}

void NodeCore::handle_frame(const FramePtr& frame, TimePoint now) {
  if (frame->media.is_keyframe) {
    directory_.handle_keyframe(frame->stream, frame->epoch, WatchLevel::node);
  }
  fan_out_.deliver_frame(frame, now);
  reference_frames_.handle_delivered_frame(frame, now);
}

void NodeCore::handle_gap(const Gap& gap, TimePoint /*now*/) {
  fan_out_.deliver_gap(gap);
  reference_frames_.handle_delivered_gap(gap);
}

void NodeCore::handle_network_change(TimePoint now) {
  sessions_.handle_network_change(now);
  directory_.handle_network_change();
  storage_.handle_network_change();
}

std::optional<StreamRecord> NodeCore::find_registrar_record(const StreamName& name) const {
  return sessions_.find_record(name);
}

void NodeCore::set_receiving(const StreamName& name, bool is_receiving, TimePoint now) {
  if (is_receiving) {
    backbone_.start_receiving(name.get_id(), now, name);
    reference_frames_.start_receiving(name);
  } else {
    backbone_.stop_receiving(name.get_id(), name);
    fan_out_.release_stream(name);
    reference_frames_.stop_receiving(name);
  }
}

void NodeCore::handle_stream_record(const StreamName& name, const StreamRecord& record) {
  fan_out_.deliver_state(name, record);
}

void NodeCore::recover_unclaimed_frames(PublisherId id) {
  if (PublisherEntry* const publisher = publishers_.find_publisher(id);
      publisher != nullptr && publisher->state == PublisherEntryState::claiming &&
      std::exchange(publisher->has_unclaimed_frames, false)) {
    storage_.finish_unclaimed_frames(id, /*is_accepted=*/false,
                                     sessions_.find_copied_start(id).value_or(Epoch{}));
  }
}

void NodeCore::handle_home_quorum_change(const StreamName& name, bool has_quorum) {
  fan_out_.set_state_current(name, has_quorum);
}

void NodeCore::set_site_receivers(StreamId stream, std::span<const NodeIndex> nodes) {
  backbone_.set_site_receivers(stream, nodes);
}

bool NodeCore::try_add_graft(StreamId stream, SiteId site, TimePoint now) {
  return backbone_.try_add_graft(stream, site, now);
}

void NodeCore::remove_graft(StreamId stream, SiteId site) {
  backbone_.remove_graft(stream, site);
}

void NodeCore::set_destinations(StreamId stream, const SiteSet& sites, uint32_t audience,
                                const SiteSet& fetching_sites, TimePoint now) {
  backbone_.set_destinations(stream, sites, audience, now, fetching_sites);
}

void NodeCore::handle_record_change(const StreamName& name, const StreamRecord& record,
                                    TimePoint now) {
  directory_.handle_registrar_record(name, record, now);
  storage_.handle_record_change(name, record);
}

}  // namespace zephyr
