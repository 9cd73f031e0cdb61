#include "storage/catalog/shard_recovery.h"

#include <ranges>

#include "storage/catalog/declared_loss.h"
#include "storage/catalog/quorum_read.h"
#include "wire/common_codec.h"

namespace zephyr::storage {
namespace {

constexpr Duration discovery_duration = 2s;
constexpr Duration pull_retry_interval = 1s;

/// Whether a member of both sets stays recovered. One of at most two members has every committed
/// change. Otherwise quorums of the two sets intersect once the added member has recovered.
bool is_single_step(const HolderSet& current, const HolderSet& next) {
  const auto retained_count = static_cast<size_t>(
      std::ranges::count_if(current, [&](NodeId member) { return next.contains(member); }));
  const size_t added_count = next.size() - retained_count;
  return current.size() <= 2 ||
         (current.size() - retained_count <= 1 &&
          (added_count == 1 || (added_count == 0 && current.size() % 2 == 0)));
}

bool is_disk_restored(const StorageContext& context) {
  bool has_loss_key = false;
  context.metadata.scan_prefix(metadata_loss_key,
                               [&](std::string_view, ByteSpan) { has_loss_key = true; });
  return has_loss_key || context.config.is_disk_restored;
}

}  // namespace

ShardRecovery::ShardRecovery(StorageContext& context, CatalogTable& table, BootId boot_id,
                             bool has_index, TimePoint now)
    : context_(context),
      table_(table),
      positions_(
          context, table, [this] { return !shards_.empty() && count_unsettled_shards() == 0; },
          now),
      boot_id_(boot_id) {
  recent_boots_.add_boot(context.view.get_local_node(), boot_id, now + RecentBoots::lifetime);
  table.run_transaction(
      [this](RecordStore& records) { marker_ = records.find_state(StateKind::history); }, now);
  has_earlier_state_ = marker_ || has_index;
  auto history =
      parse_message<catalog_pb::History>(marker_.value_or(Bytes())).value_or(catalog_pb::History());
  region_digest_ = history.region_digest();
  is_restored_ = marker_ && (history.is_restored() || is_disk_restored(context));
  for (const catalog_pb::Shard& shard : history.shards()) {
    shards_[decode_shard_id(shard)] = {.members = decode_nodes(shard.members()),
                                       .is_intact = !is_restored_,
                                       .is_unverified = !is_restored_};
  }
  for (const catalog_pb::Shard& shard : history.unproven_shards()) {
    shards_[decode_shard_id(shard)] = {.members = decode_nodes(shard.members()),
                                       .is_unverified = !is_restored_};
  }
  // The next boot no longer detects the restore.
  if (is_restored_) {
    history.set_is_restored(true);
    marker_ = serialize_message(history);
    table.run_transaction(
        [this](RecordStore& records) { records.write_state(StateKind::history, *marker_); }, now);
  }
  reload_topology(now);
}

void ShardRecovery::reload_topology(TimePoint now) {
  const ShardMap& map = context_.catalog.get_shard_map();
  const bool has_same_regions =
      std::exchange(region_digest_, map.get_region_digest()) == map.get_region_digest();
  const std::map<ShardId, Shard> previous_shards = std::exchange(shards_, {});
  const std::set<std::string> previous_regions = std::exchange(regions_, {});
  bool needs_round = discovery_end_time_ == never;
  for (const auto& [id, members] : map.get_shards()) {
    regions_.insert(id.region);
    if (!members.contains(context_.view.get_local_node())) {
      continue;
    }
    const std::optional<Shard> inherited =
        has_same_regions ? inherit_shard(previous_shards, id, members) : std::nullopt;
    if (!inherited) {
      needs_round = true;
      positions_.clear_positions(now);
    }
    Shard& shard = shards_[id] = inherited.value_or(Shard());
    shard.members = members;
    shard.is_new_member = marker_.has_value();
    // An emptied node whose file is older than the region misses the cell's start.
    shard.is_region_new = marker_ && !previous_regions.empty() &&
                          !previous_regions.contains(id.region) &&
                          is_cell_starting(context_, id.region);
    shard.is_first_member = shard.is_region_new && !is_restored_;
    for (const auto& [previous_id, previous] : previous_shards) {
      if (previous_id.region == id.region && previous_id.contains(id.first_stream) &&
          previous_id.contains(id.last_stream)) {
        shard.is_new_member &= previous.is_new_member;
        shard.is_unverified |= previous.is_unverified;
        shard.is_region_new |= previous.is_region_new;
        shard.is_first_member = previous.is_first_member && previous.members == members;
      }
    }
  }
  if (needs_round) {
    start_round(now);
  } else {
    start_pulls(now);
  }
}

std::optional<ShardRecovery::Shard> ShardRecovery::inherit_shard(
    const std::map<ShardId, Shard>& previous_shards, const ShardId& id, const HolderSet& members) {
  Shard shard{.is_recovered = true, .is_settled = true, .is_intact = true};
  StreamId next_stream = id.first_stream;
  for (const auto& [previous_id, previous] : previous_shards) {
    if (previous_id.region != id.region || !previous_id.contains(next_stream)) {
      continue;
    }
    if (previous.members != members && !is_single_step(previous.members, members)) {
      break;
    }
    shard.is_recovered &= previous.is_recovered;
    shard.is_settled &= previous.is_settled;
    shard.is_intact &= previous.is_intact;
    shard.is_unverified |= previous.is_unverified;
    if (previous_id.contains(id.last_stream)) {
      return shard;
    }
    next_stream = StreamId{std::to_underlying(previous_id.last_stream) + 1};
  }
  return std::nullopt;
}

void ShardRecovery::handle_loss(TimePoint now) {
  for (auto& [id, shard] : shards_) {
    shard = {shard.members};
  }
  marker_.reset();
  positions_.clear_positions(now);
  has_earlier_state_ = false;
  // The boot id stays, so `RecentBoots` cannot revoke those votes.
  first_pull_time_ = now + RecentBoots::lifetime;
  start_round(now);
}

void ShardRecovery::start_round(TimePoint now) {
  sources_.clear();
  discovery_end_time_ = now + discovery_duration;
  start_pulls(now);
}

void ShardRecovery::start_pulls(TimePoint now) {
  context_.timers.cancel_timer(timer_);
  is_discovering_ = now < discovery_end_time_;
  TimePoint wakeup_time = is_discovering_ ? discovery_end_time_ : never;
  std::set<NodeId> needed_members;
  for (auto& [id, shard] : shards_) {
    update_shard(id, shard);
    if (has_history(id, /*has_entries=*/false)) {
      shard.is_intact = true;
      shard.is_new_member = false;
      shard.is_region_new = false;
    }
    add_awaited_sources(id, needed_members);
  }
  const bool lacks_history = needs_history();
  if (lacks_history || !needed_members.empty()) {
    for (const NodeId node : context_.view.get_topology().list_nodes()) {
      wakeup_time = std::min(
          wakeup_time, continue_source(node, needed_members.contains(node), lacks_history, now));
    }
  }
  if (wakeup_time != never) {
    timer_ = context_.timers.schedule_timer(wakeup_time,
                                            std::bind_front(&ShardRecovery::start_pulls, this));
  }
  save_marker(now);
}

void ShardRecovery::add_awaited_sources(const ShardId& id, std::set<NodeId>& nodes) const {
  const Shard& shard = shards_.at(id);
  if (shard.is_recovered && (is_discovering_ || has_history(id, /*has_entries=*/true))) {
    return;
  }
  for (const NodeId member : shard.members) {
    const Shard* peer = find_peer_shard(member, id);
    if (peer == nullptr ||
        !(shard.is_recovered ? peer->is_intact || peer->is_settled : peer->is_recovered)) {
      nodes.insert(member);
    }
  }
  for (const auto& [node, source] : sources_) {
    if (shard.is_region_new && source.may_be_rolled_back()) {
      nodes.insert(node);
    }
  }
}

TimePoint ShardRecovery::continue_source(NodeId node, bool is_needed_member, bool needs_history,
                                         TimePoint now) {
  const bool is_local = node == context_.view.get_local_node();
  Source& source = sources_[node];
  source.has_records |= is_local;
  const bool needs_records =
      !is_local && (is_needed_member || (needs_history && !source.has_records));
  const bool needs_inventory = needs_history && source.has_records && !source.has_inventory;
  if (source.pull || (!needs_records && !needs_inventory) ||
      !context_.view.find_node_status(node)) {
    return never;
  }
  source.next_pull_time = std::max(source.next_pull_time, first_pull_time_);
  if (now < source.next_pull_time) {
    return source.next_pull_time;
  }
  start_pull(node, needs_inventory, now);
  return never;
}

void ShardRecovery::start_pull(NodeId node, bool is_inventory, TimePoint now) {
  catalog_pb::Pull request;
  request.set_region_digest(region_digest_);
  request.set_boot_id(std::to_underlying(boot_id_));
  request.set_is_inventory(is_inventory);
  if (const catalog_pb::StorePosition* position = positions_.find_position(node)) {
    *request.mutable_known_position() = *position;
  }
  for (const auto& [id, shard] : shards_) {
    if (!shard.is_settled) {
      encode_shard(id, {}, *request.add_shards());
    }
  }
  std::shared_ptr<CatalogPull>& pull = sources_.at(node).pull;
  pull = std::make_shared<CatalogPull>(
      context_, table_, node, std::move(request),
      std::bind_front(&ShardRecovery::finish_pull, this, node, is_inventory));
  pull->start_pull(now);
}

void ShardRecovery::finish_pull(NodeId node, bool is_inventory,
                                const std::optional<catalog_pb::Response>& state,
                                const Reply& reply, TimePoint now) {
  Source& source = sources_.at(node);
  source.pull.reset();
  source.has_failed = !state;
  source.is_older_release |= is_older_release(reply);
  if (state && is_inventory) {
    source.has_inventory = true;
    source.is_older_release = false;
  } else if (state) {
    recent_boots_.read_boots(*state, now);
    source.has_earlier_state = state->has_earlier_state();
    source.has_marker = state->has_marker();
    source.is_restored = state->is_restored();
    source.has_unverified_shard = state->has_unverified_shard();
    source.has_seen_restart = state->has_seen_restart();
    source.shards.clear();
    for (const catalog_pb::Shard& shard : state->shards()) {
      source.shards[decode_shard_id(shard)] = {decode_nodes(shard.members()),
                                               shard.is_recovered(),
                                               shard.is_settled(),
                                               shard.is_intact(),
                                               shard.is_unverified(),
                                               shard.is_new_member()};
    }
  }
  const bool had_records = std::exchange(source.has_records, source.has_records || state);
  // Only a repetition waits.
  if (!state || (had_records && !is_inventory)) {
    source.next_pull_time = now + pull_retry_interval;
  }
  // `start_pulls` visits every node, and each of them finishes two pulls.
  if (!state || can_change_shards(node) ||
      continue_source(node, /*is_needed_member=*/false, needs_history(), now) != never) {
    start_pulls(now);
  }
}

bool ShardRecovery::can_change_shards(NodeId node) const {
  const auto has_member = [&](const auto& shard) { return shard.second.members.contains(node); };
  // No shard gains its history from the stores while one of them is awaited.
  const auto is_awaited = [](const auto& source) {
    return source.second.is_answering() && !source.second.has_inventory;
  };
  return std::ranges::any_of(shards_, has_member) || std::ranges::none_of(sources_, is_awaited);
}

bool ShardRecovery::has_unverified_shard() const {
  return std::ranges::any_of(shards_ | std::views::values, &Shard::is_unverified);
}

bool ShardRecovery::needs_history() const {
  return std::ranges::any_of(shards_, [](const auto& shard) {
    return shard.second.is_recovered && !shard.second.is_settled;
  });
}

void ShardRecovery::update_shard(const ShardId& id, Shard& shard) {
  // A sole member needs no answer, and version 0 is only the file of a node without a document,
  // whose deployment may have grown since.
  if (shard.is_settled ||
      (shard.members.size() == 1 && context_.view.get_topology().version == 0)) {
    return;
  }
  size_t answer_count = 0;
  size_t recovered_count = 0;
  size_t settled_count = 0;
  bool has_verified_peer = false;
  for (const NodeId member : shard.members) {
    const Shard* peer = find_peer_shard(member, id);
    answer_count += peer != nullptr || get_source(member).is_older_release ? 1 : 0;
    recovered_count += peer != nullptr && peer->is_recovered ? 1 : 0;
    settled_count += peer != nullptr && peer->is_settled ? 1 : 0;
    has_verified_peer |= peer != nullptr && peer->is_recovered && !peer->is_unverified;
    shard.is_unverified |= !shard.is_recovered && peer != nullptr && peer->is_unverified;
  }
  const size_t quorum_size = get_read_quorum_size(shard.members.size());
  shard.is_recovered |= recovered_count >= quorum_size || answer_count + 1 == shard.members.size();
  shard.is_loss_declared |= is_loss_declared(context_, id.region);
  shard.is_recovered |= (shard.is_first_member || (shard.is_loss_declared && !is_discovering_)) &&
                        has_surviving_majority(context_, shard.members, answer_count);
  shard.is_settled =
      shard.is_recovered &&
      (settled_count >= quorum_size ||
       std::ranges::all_of(context_.view.get_topology().list_nodes(),
                           [&](NodeId node) { return get_source(node).has_inventory; }));
  const auto has_answered = [&](NodeId node) {
    return get_source(node).has_inventory || get_source(node).is_older_release;
  };
  // With one region, no segment is acknowledged.
  shard.is_unverified =
      shard.is_unverified && !has_verified_peer && !shard.is_loss_declared &&
      context_.has_two_regions() &&
      !std::ranges::all_of(context_.view.get_topology().list_nodes(), has_answered);
}

void ShardRecovery::save_marker(TimePoint now) {
  catalog_pb::History history;
  history.set_region_digest(region_digest_);
  for (const auto& [id, shard] : shards_) {
    if (has_history(id, /*has_entries=*/false)) {
      encode_shard(id, shard.members, *history.add_shards());
      continue;
    }
    // The declaration does not outlast this boot, so the marker must not vouch for the disk.
    if (!marker_ || std::ranges::none_of(
                        shards_, [](const auto& other) { return other.second.is_loss_declared; })) {
      return;
    }
    history.clear_shards();
    for (const auto& [other_id, other] : shards_) {
      if (!other.is_new_member) {
        encode_shard(other_id, other.members, *history.add_unproven_shards());
      }
    }
    history.set_is_restored(is_restored_);
    break;
  }
  is_restored_ = history.is_restored();
  if (Bytes marker = serialize_message(history); marker != marker_) {
    marker_ = marker;
    table_.write_state(StateKind::history, std::move(marker), now);
  }
}

bool ShardRecovery::is_recovered() const {
  return std::ranges::all_of(shards_, [](const auto& shard) { return shard.second.is_recovered; });
}

bool ShardRecovery::has_history(const ShardId& id, bool has_entries) const {
  const Shard& shard = shards_.at(id);
  if (shard.is_settled || !shard.is_recovered || is_discovering_) {
    return shard.is_settled;
  }
  const bool has_two_regions = context_.has_two_regions();
  std::set<std::string_view> silent_domains;
  std::set<std::string_view> regions;
  std::set<std::string_view> answering_regions;
  size_t earlier_member_count = 0;
  bool is_new_deployment = !shard.is_loss_declared;
  // A new region's streams come from every shard, so no member can have had their history.
  const bool trusts_new_members =
      shard.is_region_new && !is_restored_ && !has_unverified_shard() &&
      std::ranges::none_of(sources_ | std::views::values, &Source::may_be_rolled_back);
  for (const SiteSpec& site : context_.view.get_topology().sites) {
    regions.insert(site.region);
    for (const NodeId node : site.list_nodes()) {
      const Source& source = get_source(node);
      if (source.is_answering() && !source.has_inventory) {
        return false;
      }
      if (source.has_inventory || source.is_older_release) {
        answering_regions.insert(site.region);
      } else {
        silent_domains.insert(has_two_regions ? site.region : site.name);
      }
      const bool is_local = node == context_.view.get_local_node();
      const bool has_earlier_state =
          is_local ? has_earlier_state_ : source.has_earlier_state || source.is_older_release;
      const bool is_restored = is_local ? is_restored_ : source.is_restored;
      const Shard* state = is_local ? &shard : find_peer_shard(node, id);
      // A node that has answered with an earlier topology has not described this shard.
      const bool is_new_member = state != nullptr ? state->is_new_member : !source.is_older_release;
      const bool has_marker = is_local ? marker_.has_value() : source.has_marker;
      const bool has_kept_disk = (has_earlier_state || has_marker) && !is_restored;
      earlier_member_count +=
          has_kept_disk && (!is_new_member || trusts_new_members) && shard.members.contains(node)
              ? 1
              : 0;
      is_new_deployment &= !has_earlier_state && !source.has_seen_restart;
    }
  }
  const size_t quorum_size = get_read_quorum_size(shard.members.size());
  const auto is_settled = [&](NodeId member) {
    const Shard* state = find_peer_shard(member, id);
    return state != nullptr && state->is_settled;
  };
  // A declaration can follow a block-level restore of every member, which no disk reveals.
  const bool trusts_markers =
      !shard.is_loss_declared || std::ranges::any_of(shard.members, is_settled);
  const auto is_intact = [&](NodeId member) {
    const Shard* state =
        member == context_.view.get_local_node() ? &shard : find_peer_shard(member, id);
    return state != nullptr && ((state->is_intact && trusts_markers) || state->is_settled);
  };
  if (std::cmp_greater_equal(std::ranges::count_if(shard.members, is_intact), quorum_size)) {
    return true;
  }
  // A region may have recorded alone before the others were added.
  if (!has_entries && answering_regions != regions) {
    return false;
  }
  return silent_domains.empty() || is_new_deployment ||
         (silent_domains.size() == 1 && earlier_member_count >= quorum_size);
}

bool ShardRecovery::is_starting(const ShardId& id) const {
  const Shard& shard = shards_.at(id);
  // The repeated pulls of `add_awaited_sources` may never end.
  const auto is_awaited = [&](const auto& source) {
    return source.second.is_answering() &&
           !(shard.is_recovered ? source.second.has_inventory : source.second.has_records);
  };
  // A sole member's disk may be a backup from before its peers were added, which then find it.
  if (shard.members.size() == 1 && has_earlier_state_ && is_discovering_) {
    return true;
  }
  return !shard.is_settled && (is_discovering_ || std::ranges::any_of(sources_, is_awaited));
}

bool ShardRecovery::is_catching_up() const {
  const auto is_reachable = [&](NodeId member) {
    return context_.view.find_node_status(member).has_value();
  };
  return std::ranges::any_of(shards_, [&](const auto& entry) {
    const Shard& shard = entry.second;
    // This node is among the reachable members.
    return !shard.is_recovered &&
           (is_discovering_ || std::cmp_greater(std::ranges::count_if(shard.members, is_reachable),
                                                get_read_quorum_size(shard.members.size())));
  });
}

bool ShardRecovery::has_older_release(const ShardId& id) const {
  return !shards_.at(id).is_settled && std::ranges::any_of(sources_, [](const auto& source) {
    return source.second.is_older_release;
  });
}

void ShardRecovery::describe_vote(const ShardId& id, catalog_pb::Response& response,
                                  TimePoint now) {
  response.set_is_recovered(is_recovered(id));
  recent_boots_.write_boots(shards_.at(id).members, response, now);
}

void ShardRecovery::describe_state(NodeId caller, BootId caller_boot_id, catalog_pb::Response& page,
                                   TimePoint now) {
  recent_boots_.add_boot(caller, caller_boot_id, now + RecentBoots::lifetime);
  page.set_has_earlier_state(has_earlier_state_);
  page.set_has_marker(marker_.has_value());
  page.set_is_restored(is_restored_);
  page.set_has_unverified_shard(has_unverified_shard());
  page.set_has_seen_restart(context_.peers.get_restart_time(caller) != TimePoint::min());
  HolderSet members;
  for (const auto& [id, shard] : shards_) {
    if (shard.members.contains(caller)) {
      members.insert_all(shard.members);
      catalog_pb::Shard& encoded = *page.add_shards();
      encode_shard(id, shard.members, encoded);
      encoded.set_is_intact(shard.is_intact);
      encoded.set_is_unverified(shard.is_unverified);
      encoded.set_is_new_member(shard.is_new_member);
      encoded.set_is_recovered(shard.is_recovered);
      encoded.set_is_settled(shard.is_settled);
    }
  }
  recent_boots_.write_boots(members, page, now);
}

size_t ShardRecovery::count_unrecovered_shards() const {
  return std::ranges::count_if(shards_,
                               [](const auto& shard) { return !shard.second.is_recovered; });
}

uint64_t ShardRecovery::get_unrecovered_cell_mask() const {
  uint64_t mask = 0;
  for (const auto& [id, shard] : shards_) {
    mask |= shard.is_recovered ? 0 : context_.catalog.get_shard_map().get_cell_mask(id);
  }
  return mask;
}

bool ShardRecovery::lacks_records() const {
  return std::ranges::any_of(shards_ | std::views::values, [this](const Shard& shard) {
    // A declaration lets empty disks recover from each other. One that has had no shard has a
    // marker.
    const bool has_had_history = (has_earlier_state_ || marker_) && !shard.is_new_member;
    return !shard.is_intact &&
           (!shard.is_recovered || (shard.is_loss_declared && !has_had_history));
  });
}

size_t ShardRecovery::count_unsettled_shards() const {
  return std::ranges::count_if(shards_, [](const auto& shard) { return !shard.second.is_settled; });
}

const ShardRecovery::Shard* ShardRecovery::find_peer_shard(NodeId node, const ShardId& id) const {
  const std::map<ShardId, Shard>& shards = get_source(node).shards;
  const auto shard = shards.find(id);
  return shard != shards.end() && shard->second.members == shards_.at(id).members &&
                 node != context_.view.get_local_node()
             ? &shard->second
             : nullptr;
}

const ShardRecovery::Source& ShardRecovery::get_source(NodeId node) const {
  static const Source unknown_source;
  const auto source = sources_.find(node);
  return source == sources_.end() ? unknown_source : source->second;
}

}  // namespace zephyr::storage
