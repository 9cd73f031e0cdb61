#include "routing/link_state_database.h"

#include <google/protobuf/arena.h>

#include <algorithm>

#include "wire/common_codec.h"

namespace zephyr {
namespace {

constexpr uint32_t protocol_version = 1;

/// Advertisements that are not urgent wait this long for others to share their message.
constexpr Duration flood_batch_delay = 10ms;
/// Added for each site of the network at the highest shortage.
constexpr Duration shortage_batch_delay_per_site = 500us;

/// An advertisement of 128 nodes and 254 links takes under 16 KB, so this many fit one message.
constexpr int max_advertisements_per_message = 16;

/// Each channel that returns causes a digest, and under overload most advertisements in the answer
/// are already on their way. Beyond this rate and burst, answers have only those of the two sites.
constexpr Duration answered_advertisement_interval = 20ms;
constexpr int answered_advertisement_burst_count = 512;

/// The version of the boot of `status` in `advertisement`, if that lists the boot.
std::optional<ProtocolVersion> find_protocol_version(const Advertisement& advertisement,
                                                     NodeIndex index, const NodeStatus& status) {
  const auto node = advertisement.nodes.find(index);
  return node != advertisement.nodes.end() && node->second.boot_id == status.boot_id
             ? std::optional(node->second.protocol_version)
             : std::nullopt;
}

/// Raises each node's protocol version in `target` to that of the same boot in `source`.
void merge_protocol_versions(Advertisement& target, const Advertisement& source) {
  for (auto& [index, status] : target.nodes) {
    const auto version = find_protocol_version(source, index, status);
    status.protocol_version =
        std::max(version.value_or(ProtocolVersion{}), status.protocol_version);
  }
}

bool has_higher_protocol_version(const Advertisement& copy, const Advertisement& stored) {
  return std::ranges::any_of(copy.nodes, [&](const auto& node) {
    const auto version = find_protocol_version(stored, node.first, node.second);
    return version && *version < node.second.protocol_version;
  });
}

DatabaseChange classify_change(const Advertisement& previous, const Advertisement& next) {
  if (has_structural_difference(previous, next)) {
    return has_reachability_difference(previous, next) ? DatabaseChange::structure
                                                       : DatabaseChange::status;
  }
  return has_link_state_difference(previous, next) || is_significant_cost_change(previous, next) ||
                 is_significant_load_change(previous, next) ||
                 is_significant_edge_load_change(previous, next)
             ? DatabaseChange::measurements
             : DatabaseChange::routine;
}

void append_bytes(Bytes& target, ByteSpan source) {
  target.insert(target.end(), source.begin(), source.end());
}

}  // namespace

LinkStateDatabase::LinkStateDatabase(const RouterConfig& config, NodeId local_node,
                                     MessageSender& sender, TimePoint first_digest_time)
    : config_(config), local_node_(local_node), sender_(sender), digest_time_(first_digest_time) {}

DatabaseChange LinkStateDatabase::originate_advertisement(Advertisement advertisement,
                                                          TimePoint now) {
  const Advertisement* previous = find_advertisement(advertisement.site);
  advertisement.stamp.sequence = previous == nullptr ? 1 : previous->stamp.sequence + 1;
  ++originated_count_;
  return install_advertisement(std::move(advertisement), local_node_, now);
}

DatabaseChange LinkStateDatabase::store_provisional_advertisement(Advertisement advertisement) {
  const Advertisement* previous = find_advertisement(advertisement.site);
  if (previous != nullptr && previous->stamp.boot_id != provisional_boot_id) {
    replaced_advertisement_ = *previous;
  }
  advertisement.stamp = {.sequence = previous == nullptr ? 0 : previous->stamp.sequence,
                         .boot_id = provisional_boot_id};
  return store_advertisement(std::move(advertisement));
}

void LinkStateDatabase::handle_peer_state(NodeId peer, bool is_up, TimePoint now) {
  if (!is_up) {
    if (up_peers_.erase(peer) + unmonitored_up_peers_.erase(peer) > 0) {
      repeat_flood(peer.site, now);
    }
  } else if (up_peers_.insert(peer).second) {
    send_digest(peer, now);
  }
}

void LinkStateDatabase::handle_unmonitored_peer_state(NodeId peer, bool is_up, TimePoint now) {
  if (is_up) {
    unmonitored_up_peers_.insert(peer);
  } else {
    handle_peer_state(peer, false, now);
  }
}

void LinkStateDatabase::set_gateways(GatewayMap gateways, TimePoint now) {
  for (const auto& [site, nodes] : gateways) {
    if ((gateways_[site] & ~nodes).any() && is_first_gateway(nodes)) {
      repeat_flood(site, now);
    }
  }
  gateways_ = std::move(gateways);
}

void LinkStateDatabase::repeat_flood(SiteId site, TimePoint now) {
  if (site != local_node_.site && find_advertisement(local_node_.site) != nullptr) {
    pending_floods_[local_node_.site].insert(site);
    flood_time_ = now;
  }
}

DatabaseChange LinkStateDatabase::handle_message(NodeId source, ByteSpan payload, TimePoint now) {
  // The initial block holds the usual message, whose many small parts then need no allocation.
  alignas(std::max_align_t) std::array<char, 8192> arena_block;
  google::protobuf::Arena arena(arena_block.data(), arena_block.size());
  auto* const update = google::protobuf::Arena::CreateMessage<proto::link_state::Update>(&arena);
  if (!update->ParseFromArray(payload.data(), static_cast<int>(payload.size())) ||
      update->version() != protocol_version) {
    ++invalid_message_count_;
    return DatabaseChange::none;
  }
  DatabaseChange change = DatabaseChange::none;
  for (const proto::link_state::Advertisement& encoded : update->advertisements()) {
    if (std::optional<Advertisement> advertisement = from_proto(encoded)) {
      change = std::max(change, install_advertisement(std::move(*advertisement), source, now));
    } else {
      ++invalid_message_count_;
    }
  }
  if (update->has_digest()) {
    answer_digest(source, update->digest(), now);
  }
  return change;
}

void LinkStateDatabase::advance_time(TimePoint now) {
  if (now >= flood_time_) {
    flood_pending(now);
  }
  if (now >= digest_time_) {
    digest_time_ = now + config_.digest_interval;
    if (!up_peers_.empty()) {
      const auto next_peer = up_peers_.upper_bound(last_digest_peer_);
      last_digest_peer_ = next_peer == up_peers_.end() ? *up_peers_.begin() : *next_peer;
      send_digest(last_digest_peer_, now);
    }
  }
}

const Advertisement* LinkStateDatabase::find_flooded_advertisement(SiteId site) const {
  const Advertisement* stored = find_advertisement(site);
  if (stored == nullptr || stored->stamp.boot_id != provisional_boot_id) {
    return stored;
  }
  return site == local_node_.site && replaced_advertisement_ ? &*replaced_advertisement_ : nullptr;
}

bool LinkStateDatabase::is_listed(NodeId node) const {
  const Advertisement* advertisement = find_advertisement(node.site);
  return advertisement == nullptr || advertisement->nodes.contains(node.index);
}

void LinkStateDatabase::collect_metrics(MetricsSink& sink) const {
  sink.add_counter("link_state_originated_total", "Advertisements that this node originated.",
                   originated_count_);
  sink.add_counter("link_state_sent_bytes_total", "Payload bytes of link-state messages sent.",
                   sent_bytes_);
  sink.add_counter("link_state_invalid_total", "Malformed link-state messages and advertisements.",
                   invalid_message_count_);
}

DatabaseChange LinkStateDatabase::install_advertisement(Advertisement advertisement, NodeId source,
                                                        TimePoint now) {
  const SiteId site = advertisement.site;
  if (const Advertisement* flooded = find_flooded_advertisement(site);
      flooded != nullptr && advertisement.stamp < flooded->stamp) {
    // Flooding does not return to the originating site, where two nodes may have written at once.
    if (site == source.site && advertisement.stamp.boot_id != flooded->stamp.boot_id) {
      send_update(source, {site}, {}, now);
    }
    return DatabaseChange::none;
  }
  Advertisement& stored = advertisements_.get_or_insert(site);
  // Release 0.3.1 forwards an advertisement without its protocol versions. A complete copy replaces
  // such a one, and is flooded like a newer advertisement.
  merge_protocol_versions(advertisement, stored);
  if (advertisement.stamp < stored.stamp || (advertisement.stamp == stored.stamp &&
                                             !has_higher_protocol_version(advertisement, stored))) {
    const auto pending = pending_floods_.find(site);
    if (advertisement.stamp == stored.stamp && pending != pending_floods_.end() &&
        source.site != local_node_.site) {
      pending->second.erase(source.site);
    }
    return DatabaseChange::none;
  }
  // Nodes that were cut off have returned. Their advertisement lasts until its writer has heard of
  // the local node or is replaced, and meanwhile must not isolate the nodes that have links.
  if (site == local_node_.site && !advertisement.nodes.contains(local_node_.index) &&
      !has_working_link(advertisement) && has_working_link(stored)) {
    stored.stamp = {.sequence = advertisement.stamp.sequence, .boot_id = provisional_boot_id};
    replaced_advertisement_ = std::move(advertisement);
    changed_sites_.insert(site);
    encodings_[std::to_underlying(site)].clear();
    return DatabaseChange::measurements;
  }
  // A node of this site floods to all the others, but the copies of a slow one arrive far apart.
  const auto source_status = advertisement.nodes.find(source.index);
  const bool is_source_slow = site == source.site && source_status != advertisement.nodes.end() &&
                              source_status->second.is_slow;
  SiteSet targets;
  if (source.site != local_node_.site || source == local_node_ || is_source_slow) {
    targets =
        get_all_sites() - (source.site == local_node_.site ? SiteSet{} : SiteSet{source.site});
  } else {
    targets = collect_delegated_sites(source.index);
  }
  const bool omits_peer = std::any_of(
      up_peers_.lower_bound({site, 0}), up_peers_.lower_bound({site, max_nodes_per_site}),
      [&](NodeId peer) { return !advertisement.nodes.contains(peer.index); });
  if (!targets.empty() || omits_peer) {
    pending_floods_[site] |= targets;
    const bool is_immediate = source == local_node_ || is_urgent_change(stored, advertisement);
    const Duration batch_delay =
        flood_batch_delay + from_seconds(shortage_ * advertisements_.get_sites().size() *
                                         to_seconds(shortage_batch_delay_per_site));
    flood_time_ = std::min(flood_time_, is_immediate ? now : now + batch_delay);
  }
  ++installed_count_;
  return store_advertisement(std::move(advertisement));
}

DatabaseChange LinkStateDatabase::store_advertisement(Advertisement advertisement) {
  Advertisement& stored = advertisements_.get_or_insert(advertisement.site);
  const DatabaseChange change = classify_change(stored, advertisement);
  encodings_[std::to_underlying(advertisement.site)].clear();
  priority_histogram_.add_histogram(stored.priority_histogram, -1);
  priority_histogram_.add_histogram(advertisement.priority_histogram);
  changed_sites_.insert(advertisement.site);
  stored = std::move(advertisement);
  return change;
}

SiteSet LinkStateDatabase::collect_delegated_sites(NodeIndex source) const {
  SiteSet sites;
  for (const auto& [site, nodes] : gateways_) {
    if (!nodes[source] && is_first_gateway(nodes)) {
      sites.insert(site);
    }
  }
  return sites;
}

bool LinkStateDatabase::is_first_gateway(const NodeSet& gateways) const {
  return gateways[local_node_.index] && (gateways << (gateways.size() - local_node_.index)).none();
}

std::vector<NodeId> LinkStateDatabase::select_flood_peers() const {
  std::vector<NodeId> peers;
  SiteSet served_sites;
  const auto try_serve_site = [&](NodeId peer) {
    const bool is_first = !served_sites.contains(peer.site);
    served_sites.insert(peer.site);
    return is_first;
  };
  for (const NodeId peer : up_peers_) {
    if (peer.site == local_node_.site || !is_listed(peer) || try_serve_site(peer)) {
      peers.push_back(peer);
    }
  }
  for (const NodeId peer : unmonitored_up_peers_) {
    if (is_listed(peer) && try_serve_site(peer)) {
      peers.push_back(peer);
    }
  }
  // Another node of the site relays the messages to a live node without a channel.
  if (const Advertisement* local = find_advertisement(local_node_.site)) {
    for (const auto& [index, status] : local->nodes) {
      if (const NodeId peer{local_node_.site, index};
          peer != local_node_ && !up_peers_.contains(peer)) {
        peers.push_back(peer);
      }
    }
  }
  return peers;
}

void LinkStateDatabase::flood_pending(TimePoint now) {
  for (const NodeId peer : select_flood_peers()) {
    SiteSet sites;
    for (const auto& [site, targets] : pending_floods_) {
      if (find_advertisement(site)->stamp.boot_id != provisional_boot_id &&
          (targets.contains(peer.site) || (site == peer.site && !is_listed(peer)))) {
        sites.insert(site);
      }
    }
    send_update(peer, sites, {}, now);
  }
  pending_floods_.clear();
  flood_time_ = never;
}

void LinkStateDatabase::answer_digest(NodeId source, const proto::link_state::Digest& digest,
                                      TimePoint now) {
  std::array<AdvertisementStamp, max_site_count + 1> peer_stamps;
  bool is_peer_ahead = false;
  for (const proto::link_state::Stamp& encoded : digest.stamps()) {
    const auto site = static_cast<SiteId>(encoded.site());
    const Advertisement* stored = find_advertisement(site);
    peer_stamps[std::to_underlying(site)] = from_proto(encoded);
    is_peer_ahead |= stored == nullptr || stored->stamp < from_proto(encoded);
  }
  const bool has_budget = answer_budget_.get_debt(now) <
                          answered_advertisement_burst_count * answered_advertisement_interval;
  SiteSet sites;
  for (const SiteId site : advertisements_.get_sites()) {
    // The stored stamp is compared, so that two provisional advertisements cause no exchange.
    if (find_flooded_advertisement(site) != nullptr &&
        peer_stamps[std::to_underlying(site)] < find_advertisement(site)->stamp &&
        (has_budget || site == local_node_.site || site == source.site)) {
      sites.insert(site);
      answer_budget_.consume_tokens(has_budget ? answered_advertisement_interval : 0ms, now);
    }
  }
  const bool needs_reply = is_peer_ahead && !digest.is_reply();
  send_update(source, sites, needs_reply ? encode_digest(/*is_reply=*/true) : Bytes(), now);
}

void LinkStateDatabase::send_digest(NodeId peer, TimePoint now) {
  send_update(peer, {}, encode_digest(/*is_reply=*/false), now);
}

Bytes LinkStateDatabase::encode_digest(bool is_reply) const {
  google::protobuf::Arena arena;
  auto* const update = google::protobuf::Arena::CreateMessage<proto::link_state::Update>(&arena);
  update->mutable_digest()->set_is_reply(is_reply);
  for (const SiteId site : advertisements_.get_sites()) {
    to_proto(site, find_advertisement(site)->stamp, update->mutable_digest()->add_stamps());
  }
  return serialize_message(*update);
}

ByteSpan LinkStateDatabase::encode_flooded_advertisement(SiteId site) {
  Bytes& encoding = encodings_[std::to_underlying(site)];
  if (encoding.empty()) {
    google::protobuf::Arena arena;
    auto* const update = google::protobuf::Arena::CreateMessage<proto::link_state::Update>(&arena);
    to_proto(*find_flooded_advertisement(site), update->add_advertisements());
    encoding = serialize_message(*update);
  }
  return encoding;
}

void LinkStateDatabase::send_update(NodeId peer, const SiteSet& sites, ByteSpan encoded_digest,
                                    TimePoint now) {
  static const Bytes encoded_version = [] {
    proto::link_state::Update update;
    update.set_version(protocol_version);
    return serialize_message(update);
  }();
  auto site = sites.begin();
  while (site != sites.end() || !encoded_digest.empty()) {
    Bytes payload = encoded_version;
    int count = 0;
    for (; site != sites.end() && count < max_advertisements_per_message; ++site, ++count) {
      append_bytes(payload, encode_flooded_advertisement(*site));
    }
    if (count < max_advertisements_per_message) {
      append_bytes(payload, std::exchange(encoded_digest, {}));
    }
    sent_bytes_ += payload.size();
    sender_.send_message(peer, Service::link_state, std::move(payload), {}, now);
  }
}

}  // namespace zephyr
