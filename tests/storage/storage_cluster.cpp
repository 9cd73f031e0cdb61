#include "storage/storage_cluster.h"

#include "metric_sum.h"
#include "storage/recording_mode.h"
#include "wire/common_codec.h"

namespace zephyr {
namespace {

constexpr Duration step_duration = 5ms;

Duration get_delay(size_t first, size_t second) {
  return 5ms * static_cast<int64_t>(std::max(first, second) - std::min(first, second));
}

}  // namespace

std::optional<NodeStatus> StorageCluster::Node::find_node_status(NodeId node) const {
  const size_t peer_site = std::to_underlying(node.site);
  if (!cluster.can_reach(site, peer_site)) {
    return std::nullopt;
  }
  const Node& peer = cluster.get_node(peer_site);
  return NodeStatus{.boot_id = peer.boot_id,
                    .is_registrar_recovered = true,
                    .is_store_writable = peer.disk.is_writable(),
                    .has_declared_loss = peer.has_declared_loss};
}

std::span<const NodeIndex> StorageCluster::Node::get_live_nodes(SiteId id) const {
  static constexpr NodeIndex only_index = 0;
  return {&only_index, cluster.can_reach(site, std::to_underlying(id)) ? 1U : 0U};
}

std::optional<Duration> StorageCluster::Node::find_path_delay(SiteId id) const {
  return cluster.can_reach(site, std::to_underlying(id))
             ? std::optional(get_delay(site, std::to_underlying(id)))
             : std::nullopt;
}

void StorageCluster::Node::send_message(NodeId destination, Service, Bytes payload,
                                        const SendOptions&, TimePoint now) {
  ASSERT_LE(payload.size(), max_message_bytes);
  ByteReader reader(payload);
  auto envelope = parse_message<proto::storage::Envelope>(reader.read_length_prefixed()).value();
  if (cluster.edit_envelope) {
    cluster.edit_envelope(envelope);
    Bytes edited_payload;
    ByteWriter writer(edited_payload);
    writer.write_length_prefixed(serialize_message(envelope));
    writer.write_bytes(reader.get_remaining());
    payload = std::move(edited_payload);
  }
  if (!envelope.request().has_events() && !envelope.response().has_events()) {
    cluster.sent_bytes += payload.size();
  }
  const size_t peer_site = std::to_underlying(destination.site);
  const std::optional<Duration> extra_delay =
      cluster.filter ? cluster.filter(site, peer_site) : 0ms;
  if (!extra_delay || std::bernoulli_distribution(cluster.loss_ratio)(cluster.random)) {
    return;
  }
  const TimePoint arrival_time = now + get_delay(site, peer_site) + *extra_delay;
  if (std::bernoulli_distribution(cluster.duplicate_ratio)(cluster.random)) {
    cluster.messages_.emplace(arrival_time + 1ms * (cluster.random() % 500),
                              Message{site, peer_site, payload});
  }
  cluster.messages_.emplace(arrival_time, Message{site, peer_site, std::move(payload)});
}

StorageCluster::StorageCluster(const StorageConfig& config, size_t region_count,
                               size_t sites_per_region, uint64_t seed)
    : random(seed), config_(config) {
  for (size_t site = 0; site < region_count * sites_per_region; ++site) {
    topology.sites.push_back({.id = static_cast<SiteId>(site),
                              .name = fmt::format("s{}", site),
                              .region = fmt::format("r{}", site / sites_per_region),
                              .longitude = 5.0 * site,
                              .nodes = {NodeSpec{}}});
    nodes_.push_back(std::make_unique<Node>(*this, site));
  }
  for (size_t site = 0; site < nodes_.size(); ++site) {
    start_node(site);
  }
  run_for(3s);
}

bool StorageCluster::can_reach(size_t source, size_t destination) const {
  if (nodes_[source]->unreachable_site == destination) {
    return false;
  }
  if (nodes_[source]->partition_index != nodes_[destination]->partition_index) {
    return false;
  }
  return source == destination || (nodes_[destination]->storage && !nodes_[source]->is_isolated &&
                                   !nodes_[destination]->is_isolated);
}

void StorageCluster::run_for(Duration duration) {
  for (const TimePoint end_time = now + duration; now < end_time;) {
    now += step_duration;
    while (!messages_.empty() && messages_.begin()->first <= now) {
      const Message message = std::move(messages_.extract(messages_.begin()).mapped());
      if (can_reach(message.source, message.destination)) {
        nodes_[message.destination]->storage->handle_message(get_node_id(message.source),
                                                             message.payload, now);
      }
    }
    for (const auto& node : nodes_) {
      if (node->storage && !node->is_disk_stalled) {
        node->metadata.complete_operations(now);
        node->catalog.complete_operations(now);
        node->disk.complete_operations(now);
        node->spool.complete_operations(now);
      }
      if (node->storage && !node->is_paused) {
        do {
          node->catalog.run_transactions(now);
          node->storage->advance_time(now);
        } while (node->catalog.has_pending_transactions());
      }
    }
  }
}

void StorageCluster::run_until(const std::function<bool()>& is_done) {
  for (const TimePoint deadline = now + 120s; !is_done() && now < deadline;) {
    run_for(step_duration);
  }
}

void StorageCluster::kill_node(size_t site) {
  Node& node = get_node(site);
  node.metadata.simulate_crash();
  node.catalog.simulate_crash();
  node.disk.simulate_crash();
  node.spool.simulate_crash();
  node.storage.reset();
  announce_change();
}

void StorageCluster::start_node(size_t site) {
  Node& node = get_node(site);
  node.boot_id = static_cast<BootId>(random());
  node.storage =
      std::make_unique<Storage>(node.config.value_or(config_), node.boot_id, node, node,
                                node.metadata, node.catalog, node.disk, node.spool, node, now);
  announce_change();
}

void StorageCluster::wipe_node(size_t site) {
  kill_node(site);
  get_node(site).metadata.restore_snapshot({});
  get_node(site).disk.restore_snapshot({});
  get_node(site).spool.restore_snapshot({});
  start_node(site);
}

void StorageCluster::set_isolated(size_t site, bool is_isolated) {
  get_node(site).is_isolated = is_isolated;
  announce_change();
}

void StorageCluster::set_full(size_t site, bool is_full) {
  get_node(site).disk.set_full(is_full);
  get_node(site).spool.set_full(is_full);
  announce_change();
}

void StorageCluster::set_hung(size_t site, bool is_hung) {
  get_node(site).is_disk_stalled = is_hung;
  get_node(site).disk.set_hung(is_hung);
  announce_change();
}

void StorageCluster::announce_change() {
  for (const auto& node : nodes_) {
    if (node->storage && !node->is_paused) {
      node->storage->handle_network_change(now);
      node->catalog.run_transactions(now);
    }
  }
}

SegmentId StorageCluster::upload_segment(size_t site, const StreamName& name, uint32_t index,
                                         size_t payload_bytes, uint64_t seed) {
  const SegmentId id{name.get_id(), 1, 7, index};
  const auto publisher = static_cast<PublisherId>(name.get_id());
  const SharedBytes bytes = make_segment(id, payload_bytes, seed);
  uploaded_bytes_.emplace(id, bytes);
  Storage& storage = *get_node(site).storage;
  EXPECT_EQ(storage.start_recording(publisher, name, {1, 7}, {.has_client_segments = true}),
            storage::has_two_regions(get_node(site).get_topology()));
  EXPECT_TRUE(storage.upload_segment({publisher, index, bytes}, now));
  return id;
}

SegmentsListed StorageCluster::request_listing(size_t site, const ListSegments& request) {
  Node& node = get_node(site);
  node.storage->list_segments(request, now);
  run_until([&] { return node.listing.has_value(); });
  SegmentsListed listing = std::exchange(node.listing, {}).value();
  if (ignores_skipped_indexes) {
    std::erase_if(listing.missing_segments,
                  [&](const SegmentId& id) { return !uploaded_bytes_.contains(id); });
  }
  return listing;
}

Result<std::vector<SegmentInfo>> StorageCluster::list_segments(size_t site,
                                                               const StreamName& name) {
  SegmentsListed event = request_listing(site, {.name = name, .allows_partial = allows_partial});
  if (!event.missing_segments.empty()) {
    return make_error("{} segments are missing", event.missing_segments.size());
  }
  return std::move(event.segments);
}

Result<SharedBytes> StorageCluster::fetch_segment(size_t site, const StreamName& name,
                                                  const SegmentId& id) {
  Node& node = get_node(site);
  node.storage->fetch_segment({.name = name, .id = id, .allows_partial = allows_partial}, now);
  run_until([&] { return !node.fetched.empty(); });
  return std::exchange(node.fetched, {}).at(0);
}

testing::AssertionResult StorageCluster::check_replay(size_t site, const StreamName& name) {
  const std::set<SegmentId> expected_ids = acknowledged_ids;
  const auto segments = list_segments(site, name);
  if (!segments) {
    return testing::AssertionFailure() << segments.error().message;
  }
  for (const SegmentId& id : expected_ids) {
    if (id.stream != name.get_id()) {
      continue;
    }
    if (!std::ranges::binary_search(*segments, id, {}, &SegmentInfo::id)) {
      return testing::AssertionFailure() << "segment " << id.index << " is not listed";
    }
    const auto bytes = fetch_segment(site, name, id);
    if (!bytes || *bytes != uploaded_bytes_.at(id)) {
      return testing::AssertionFailure()
             << "segment " << id.index << ": " << (bytes ? "wrong bytes" : bytes.error().message);
    }
  }
  return testing::AssertionSuccess();
}

std::vector<size_t> StorageCluster::find_holders(const SegmentId& id) const {
  std::vector<size_t> sites;
  for (const auto& node : nodes_) {
    if (node->disk.has_intact_segment(id)) {
      sites.push_back(node->site);
    }
  }
  return sites;
}

size_t StorageCluster::count_regions(const SegmentId& id) const {
  std::set<std::string> regions;
  for (const size_t site : find_holders(id)) {
    regions.insert(topology.sites[site].region);
  }
  return regions.size();
}

double StorageCluster::get_metric(size_t site, std::string_view name) {
  return sum_metric(*get_node(site).storage, name);
}

}  // namespace zephyr
