#include "revocation/revocation_service.h"

#include "wire/common_codec.h"

namespace zephyr {
namespace {

constexpr Duration confirmation_timeout = 2s;
/// Revocations that arrive within this time share an update.
constexpr Duration min_update_interval = 20ms;
/// In addition to the round trip.
constexpr Duration update_retry_delay = 200ms;
/// For the links to come up after a boot, and between the updates of a backlog.
constexpr Duration first_backlog_timeout = 5s;
constexpr Duration backlog_timeout = 2s;
/// A larger update is not worth a second copy.
constexpr size_t max_two_path_bytes = 1000;

}  // namespace

RevocationService::RevocationService(const RevocationConfig& config, BootId boot_id, Host host,
                                     TimePoint now)
    : config_(config),
      host_(std::move(host)),
      log_(host_.store, std::to_underlying(boot_id)),
      local_origin_(std::to_underlying(boot_id)),
      local_sequence_(log_.get_origin(local_origin_).received_sequence),
      last_update_id_(mix_bits(local_origin_) >> 1),
      last_advance_time_(now) {
  const Topology& topology = host_.view.get_topology();
  log_.set_complete(!topology.is_provisional() && topology.list_nodes().size() == 1);
}

uint64_t RevocationService::get_time_s(TimePoint now) const {
  return std::max<int64_t>(host_.get_wall_time(now).time_since_epoch() / 1s, 0);
}

Result<void> RevocationService::revoke_tokens(Revocation revocation, Callback callback,
                                              TimePoint now) {
  if (requests_.size() >= config_.max_request_count) {
    ++overflow_count_;
    return make_error("{} revocations are in progress; retry later", requests_.size());
  }
  if (const std::optional<Revocation> earlier = get_list().find_covering_revocation(revocation)) {
    revocation = *earlier;
  } else {
    if (get_list().get_size() >= config_.max_revocation_count) {
      log_.remove_expired_revocations(get_time_s(now), config_.max_batch_size);
    }
    if (get_list().get_size() >= config_.max_revocation_count) {
      ++overflow_count_;
      return make_error(
          "the deployment has its limit of {} revocations; only those with tokens_expire_at expire",
          config_.max_revocation_count);
    }
    revocation.origin = local_origin_;
    revocation.sequence = ++local_sequence_;
    log_.append_revocation(revocation);
    announce_origin(local_origin_, local_sequence_ - 1, host_.view.get_local_node());
    host_.handle_revocations({revocation.key});
  }
  requests_.push_back(
      {revocation.origin, revocation.sequence, now + confirmation_timeout, std::move(callback)});
  uint64_t& awaited_sequence = awaited_sequences_[revocation.origin];
  awaited_sequence = std::max(awaited_sequence, revocation.sequence);
  for (auto& [node, peer] : peers_) {
    peer.pending_origins.try_emplace(revocation.origin);
  }
  next_send_time_ = now;
  return {};
}

std::set<NodeId> RevocationService::select_peers() const {
  const NetworkView& view = host_.view;
  const NodeId local_node = view.get_local_node();
  std::set<NodeId> leaders;
  std::set<NodeId> site_nodes{local_node};
  // A leader of release 0.4.0 confirms only for itself.
  std::set<NodeId> unrepresented_nodes;
  for (const SiteSpec& site : view.get_topology().sites) {
    std::optional<NodeId> site_leader;
    for (const NodeIndex index : view.get_live_nodes(site.id)) {
      const NodeId node{site.id, index};
      if (!view.supports_protocol_version(node, ProtocolVersion::release_0_4)) {
        continue;
      }
      site_leader = site_leader.value_or(node);
      const bool is_represented =
          view.supports_protocol_version(*site_leader, ProtocolVersion::release_0_5);
      if (!is_represented) {
        unrepresented_nodes.insert(node);
      }
      if (site.id == local_node.site) {
        site_nodes.insert(node);
      } else {
        leaders.insert(*site_leader);
        if (is_represented) {
          break;
        }
      }
    }
  }
  const NodeId leader = *site_nodes.begin();
  leaders.insert(leader);
  std::set<NodeId> peers{leader};
  if (leader == local_node) {
    peers = site_nodes;
    peers.insert(*leaders.begin());
  }
  if (*leaders.begin() == local_node || !requests_.empty()) {
    peers.merge(leaders);
  }
  if (!requests_.empty()) {
    peers.merge(unrepresented_nodes);
  }
  peers.erase(local_node);
  return peers;
}

void RevocationService::update_peers() {
  const std::pair version{host_.view.get_membership_version(), !requests_.empty()};
  if (std::exchange(peers_version_, version) == version) {
    return;
  }
  if (is_incomplete()) {
    are_all_nodes_live_ =
        !host_.view.get_topology().is_provisional() &&
        std::ranges::all_of(host_.view.get_topology().sites, [&](const SiteSpec& site) {
          return host_.view.get_live_nodes(site.id).size() >= site.list_nodes().size();
        });
    next_send_time_ = TimePoint::min();
  }
  std::map<NodeId, Peer> previous_peers = std::exchange(peers_, {});
  for (const NodeId node : select_peers()) {
    const BootId boot_id = host_.view.find_node_status(node).value_or(NodeStatus{}).boot_id;
    if (auto previous = previous_peers.extract(node);
        previous && previous.mapped().boot_id == boot_id) {
      peers_.insert(std::move(previous));
      continue;
    }
    Peer& peer = peers_[node] = {boot_id, last_update_id_};
    for (const auto& [origin, state] : log_.get_origins()) {
      if (!state.revocations.empty()) {
        peer.pending_origins.try_emplace(peer.pending_origins.end(), origin);
      }
    }
    next_send_time_ = TimePoint::min();
  }
}

bool RevocationService::is_completed_by_peers(NodeId excluded_node) const {
  return are_all_nodes_live_ && std::ranges::all_of(peers_, [&](const auto& item) {
           return item.first == excluded_node || item.second.has_completed_local_node;
         });
}

void RevocationService::finish_catching_up() {
  log_.set_complete(true);
  next_send_time_ = TimePoint::min();
}

void RevocationService::announce_origin(uint64_t origin, uint64_t previous_sequence,
                                        NodeId source) {
  for (auto& [node, peer] : peers_) {
    if (node != source) {
      peer.pending_origins.try_emplace(origin, previous_sequence);
    }
  }
  next_send_time_ = TimePoint::min();
}

void RevocationService::send_update(NodeId destination, Peer& peer, TimePoint now) {
  revocation_proto::Message message;
  revocation_proto::Update& update = *message.mutable_update();
  update.set_id(++last_update_id_);
  update.set_time_s(get_time_s(now));
  size_t item_count = 0;
  for (const auto& [origin_id, peer_sequence] : peer.pending_origins) {
    if (item_count++ >= config_.max_batch_size) {
      break;
    }
    const RevocationLog::Origin& origin = log_.get_origin(origin_id);
    revocation_proto::Range& range = *update.add_ranges();
    range.set_origin(origin_id);
    // The acknowledgement tells an unknown sequence number. Most often only the last one is new.
    range.set_start_sequence(
        peer_sequence.value_or(std::max<uint64_t>(origin.received_sequence, 1) - 1));
    auto revocation = origin.revocations.upper_bound(range.start_sequence());
    for (; revocation != origin.revocations.end() && item_count <= config_.max_batch_size;
         ++revocation, ++item_count) {
      to_proto(revocation->second, range.add_entries());
    }
    const bool has_more = revocation != origin.revocations.end();
    range.set_last_sequence(has_more ? revocation->first - 1 : origin.received_sequence);
    update.set_has_more(has_more);
  }
  if (peer.needs_completion && !update.has_more() && can_complete_peer(destination) &&
      std::cmp_equal(update.ranges_size(), peer.pending_origins.size())) {
    update.set_completed_boot_id(std::to_underlying(peer.boot_id));
    update.set_has_caught_up(!is_incomplete());
  }
  Bytes payload = serialize_message(message);
  const SendOptions options{.use_two_paths = payload.size() <= max_two_path_bytes};
  host_.sender.send_message(destination, Service::revocation, std::move(payload), options, now);
  peer.send_time = now;
  peer.next_send_time =
      now + 2 * host_.view.find_path_delay(destination.site).value_or(0ms) + update_retry_delay;
}

void RevocationService::handle_message(NodeId source, ByteSpan payload, TimePoint now) {
  const auto message = parse_message<revocation_proto::Message>(payload);
  if (message && message->has_update()) {
    handle_update(source, message->update(), now);
  } else if (const auto peer = peers_.find(source); message && peer != peers_.end()) {
    handle_acknowledgement(peer->second, message->acknowledgement(), now);
  }
}

// Two clocks must agree, so that one wrong clock deletes nothing.
void RevocationService::remove_expired_revocations(uint64_t peer_time_s, TimePoint now) {
  log_.remove_expired_revocations(std::min(get_time_s(now), peer_time_s), config_.max_batch_size);
}

void RevocationService::merge_range(const revocation_proto::Range& range,
                                    std::vector<RevocationKey>& keys) {
  const uint64_t origin = range.origin();
  if (range.start_sequence() > log_.get_origin(origin).received_sequence) {
    return;
  }
  for (const revocation_proto::Entry& entry : range.entries()) {
    const std::optional<Revocation> revocation = parse_revocation(entry, origin);
    if (!revocation || entry.sequence() <= log_.get_origin(origin).received_sequence) {
      continue;
    }
    if (get_list().get_size() >= 2 * config_.max_revocation_count) {
      ++overflow_count_;
      return;
    }
    log_.append_revocation(*revocation);
    keys.push_back(revocation->key);
  }
  log_.skip_expired_revocations(origin, range.last_sequence());
}

uint64_t RevocationService::get_site_sequence(uint64_t origin) const {
  const SiteId site = host_.view.get_local_node().site;
  uint64_t sequence = log_.get_origin(origin).received_sequence;
  for (auto peer = peers_.lower_bound({site, 0}); peer != peers_.end() && peer->first.site == site;
       ++peer) {
    if (const auto pending = peer->second.pending_origins.find(origin);
        pending != peer->second.pending_origins.end()) {
      sequence = std::min(sequence, pending->second.value_or(0));
    }
  }
  return sequence;
}

bool RevocationService::are_all_site_nodes_peers() const {
  const NodeId local_node = host_.view.get_local_node();
  const SiteSpec* site = host_.view.get_topology().find_site(local_node.site);
  return site != nullptr && std::ranges::all_of(site->list_nodes(), [&](NodeId node) {
           return node == local_node || peers_.contains(node);
         });
}

void RevocationService::handle_update(NodeId source, const revocation_proto::Update& update,
                                      TimePoint now) {
  remove_expired_revocations(update.time_s(), now);
  revocation_proto::Message message;
  message.mutable_acknowledgement()->set_update_id(update.id());
  message.mutable_acknowledgement()->set_time_s(get_time_s(now));
  std::vector<RevocationKey> keys;
  bool is_completed = update.completed_boot_id() == local_origin_;
  for (const revocation_proto::Range& range : update.ranges()) {
    const uint64_t previous_sequence = log_.get_origin(range.origin()).received_sequence;
    merge_range(range, keys);
    const RevocationLog::Origin& origin = log_.get_origin(range.origin());
    is_completed &= origin.received_sequence >= range.last_sequence();
    if (origin.received_sequence > previous_sequence) {
      announce_origin(range.origin(), previous_sequence, source);
    }
    revocation_proto::Position& position = *message.mutable_acknowledgement()->add_positions();
    position.set_origin(range.origin());
    position.set_received_sequence(origin.received_sequence);
    position.set_stored_sequence(origin.stored_sequence);
    position.set_site_sequence(get_site_sequence(range.origin()));
  }
  message.mutable_acknowledgement()->set_covers_site(are_all_site_nodes_peers());
  if (!is_completed && (update.has_more() || update.completed_boot_id() == local_origin_ ||
                        std::cmp_greater_equal(keys.size(), config_.max_batch_size / 2))) {
    backlog_end_time_ =
        std::max(backlog_end_time_.value_or(now + first_backlog_timeout), now + backlog_timeout);
  }
  if (!keys.empty()) {
    host_.handle_revocations(std::move(keys));
  }
  const auto peer = peers_.find(source);
  if (is_completed && is_incomplete()) {
    if (update.has_caught_up()) {
      finish_catching_up();
    } else if (peer != peers_.end()) {
      peer->second.has_completed_local_node = true;
      next_send_time_ = TimePoint::min();
    }
  }
  message.mutable_acknowledgement()->set_has_caught_up(!is_incomplete());
  Bytes payload = serialize_message(message);
  const SendOptions options{.use_two_paths = payload.size() <= max_two_path_bytes};
  host_.sender.send_message(source, Service::revocation, std::move(payload), options, now);
}

void RevocationService::handle_acknowledgement(Peer& peer,
                                               const revocation_proto::Acknowledgement& reply,
                                               TimePoint now) {
  // This also ignores the acknowledgements from or for an earlier boot.
  if (reply.update_id() <= peer.acknowledged_id || reply.update_id() > last_update_id_) {
    return;
  }
  peer.acknowledged_id = reply.update_id();
  peer.needs_completion &= !reply.has_caught_up();
  remove_expired_revocations(reply.time_s(), now);
  peer.next_send_time = peer.send_time + min_update_interval;
  next_send_time_ = TimePoint::min();
  for (const revocation_proto::Position& position : reply.positions()) {
    const auto awaited = awaited_sequences_.find(position.origin());
    const bool is_awaited = awaited != awaited_sequences_.end();
    const uint64_t settled_sequence =
        position.has_site_sequence()
            ? std::min(position.stored_sequence(), position.site_sequence())
            : position.stored_sequence();
    if (is_awaited) {
      Confirmation& confirmation = peer.confirmations[position.origin()];
      confirmation = {
          std::max(confirmation.settled_sequence, settled_sequence),
          std::max(confirmation.stored_sequence, position.stored_sequence()),
          std::max(confirmation.site_sequence, reply.covers_site() ? settled_sequence : 0)};
    }
    if (position.received_sequence() >= log_.get_origin(position.origin()).received_sequence &&
        (!is_awaited || settled_sequence >= awaited->second)) {
      peer.pending_origins.erase(position.origin());
    } else if (const auto pending = peer.pending_origins.find(position.origin());
               pending != peer.pending_origins.end()) {
      pending->second = position.received_sequence();
    }
  }
}

bool RevocationService::try_complete_request(const Request& request, TimePoint now) {
  std::set<NodeId> holders;
  std::set<SiteId> covered_sites;
  bool is_settled = log_.get_origin(request.origin).stored_sequence >= request.sequence;
  if (is_settled) {
    holders.insert(host_.view.get_local_node());
  }
  for (const auto& [node, peer] : peers_) {
    const auto found = peer.confirmations.find(request.origin);
    const Confirmation confirmation =
        found == peer.confirmations.end() ? Confirmation{} : found->second;
    is_settled &= confirmation.settled_sequence >= request.sequence;
    if (!is_settled && now < request.deadline) {
      return false;
    }
    if (confirmation.stored_sequence >= request.sequence) {
      holders.insert(node);
    }
    if (confirmation.site_sequence >= request.sequence) {
      covered_sites.insert(node.site);
    }
  }
  if (!is_settled && now < request.deadline) {
    return false;
  }
  const std::vector<SiteSpec>& sites = host_.view.get_topology().sites;
  RevocationOutcome outcome;
  size_t storing_site_count = 0;
  for (const SiteSpec& site : sites) {
    const std::vector<NodeId> nodes = site.list_nodes();
    const size_t holder_count =
        std::ranges::count_if(nodes, [&](NodeId node) { return holders.contains(node); });
    storing_site_count += holder_count > 0 ? 1 : 0;
    // The leader's topology may lack a node that the local one has.
    const bool is_covered = covered_sites.contains(site.id) &&
                            host_.view.get_live_nodes(site.id).size() >= nodes.size();
    if (holder_count < nodes.size() && !is_covered) {
      outcome.pending_sites.push_back(site.id);
    }
  }
  outcome.is_durable = sites.size() > 1
                           ? storing_site_count >= 2
                           : holders.size() >= std::min<size_t>(sites[0].list_nodes().size(), 2);
  request.callback(outcome);
  return true;
}

void RevocationService::advance_time(TimePoint now) {
  last_advance_time_ = now;
  log_.advance_time(now);
  update_peers();
  backlog_end_time_ = backlog_end_time_.value_or(now + first_backlog_timeout);
  has_waited_for_peers_ = now >= *backlog_end_time_;
  if (is_incomplete() && ((has_waited_for_peers_ && config_.is_loss_declared) ||
                          is_completed_by_peers(host_.view.get_local_node()))) {
    finish_catching_up();
  }
  while (!requests_.empty() && try_complete_request(requests_.front(), now)) {
    requests_.pop_front();
    if (requests_.empty()) {
      awaited_sequences_.clear();
      update_peers();
    }
  }
  if (next_send_time_ > now) {
    return;
  }
  next_send_time_ = never;
  for (auto& [node, peer] : peers_) {
    if (!peer.pending_origins.empty() || (peer.needs_completion && can_complete_peer(node))) {
      if (peer.next_send_time <= now) {
        send_update(node, peer, now);
      }
      next_send_time_ = std::min(next_send_time_, peer.next_send_time);
    }
  }
}

TimePoint RevocationService::get_next_wakeup() const {
  return std::max(last_advance_time_,
                  std::min({log_.get_next_wakeup(), next_send_time_,
                            requests_.empty() ? never : requests_.front().deadline,
                            is_incomplete() && !has_waited_for_peers_
                                ? backlog_end_time_.value_or(last_advance_time_)
                                : never}));
}

void RevocationService::collect_metrics(MetricsSink& sink) const {
  sink.add_gauge("revocations", "Token revocations that this node knows.",
                 static_cast<double>(get_list().get_size()));
  sink.add_gauge("revocations_incomplete",
                 "1 while this node may lack revocations, and refuses revocable tokens.",
                 is_incomplete() ? 1 : 0);
  sink.add_counter("revocation_overflows_total", "Revocations refused at a limit.",
                   overflow_count_);
  sink.add_counter("revocation_failed_commits_total", "Failed writes of revocations.",
                   log_.get_failed_commit_count());
}

}  // namespace zephyr
