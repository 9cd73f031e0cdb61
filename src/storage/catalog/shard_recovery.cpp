#include "storage/catalog/shard_recovery.h"

#include <set>

#include "storage/catalog/quorum_read.h"
#include "wire/common_codec.h"

namespace zephyr::storage {
namespace {

constexpr Duration discovery_duration = 2s;
constexpr Duration pull_retry_interval = 1s;
/// A large pull reads 16 such ranges of stream ids in parallel.
constexpr uint64_t streams_per_range = uint64_t{1} << 60;
/// Between two pages of the local store, so that the storage thread does other work too.
constexpr Duration local_page_delay = 1ms;
/// A `History` message.
constexpr std::string_view marker_key = "catalog/1/history";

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

}  // namespace

ShardRecovery::ShardRecovery(StorageContext& context, CatalogTable& table, BootId boot_id,
                             bool has_index, TimePoint now)
    : context_(context), table_(table), boot_id_(boot_id) {
  recent_boots_.add_boot(context.view.get_local_node(), boot_id, now + RecentBoots::lifetime);
  context.metadata.scan_prefix(
      marker_key, [this](std::string_view, ByteSpan value) { marker_ = to_bytes(value); });
  has_earlier_state_ = marker_ || has_index;
  const auto history =
      parse_message<catalog_pb::History>(marker_.value_or(Bytes())).value_or(catalog_pb::History());
  region_digest_ = history.region_digest();
  for (const catalog_pb::Shard& shard : history.shards()) {
    shards_[shard.region()] = {.members = decode_nodes(shard.members()), .is_intact = true};
  }
  reload_topology(now);
}

void ShardRecovery::reload_topology(TimePoint now) {
  const ShardMap& map = context_.catalog.get_shard_map();
  const bool has_same_regions =
      std::exchange(region_digest_, map.get_region_digest()) == map.get_region_digest();
  const std::map<ShardId, Shard> previous_shards = std::exchange(shards_, {});
  bool needs_round = round_ == 0;
  for (const auto& [id, members] : map.get_shards()) {
    if (!members.contains(context_.view.get_local_node())) {
      continue;
    }
    const auto previous = previous_shards.find(id);
    if (has_same_regions && previous != previous_shards.end() &&
        (previous->second.members == members ||
         is_single_step(previous->second.members, members))) {
      shards_[id] = previous->second;
    } else {
      needs_round = true;
    }
    shards_[id].members = members;
  }
  if (needs_round) {
    start_round(now);
  } else {
    start_pulls(now);
  }
}

void ShardRecovery::start_round(TimePoint now) {
  ++round_;
  sources_.clear();
  discovery_end_time_ = now + discovery_duration;
  start_pulls(now);
}

void ShardRecovery::start_pulls(TimePoint now) {
  context_.timers.cancel_timer(timer_);
  is_discovering_ = now < discovery_end_time_;
  TimePoint wakeup_time = is_discovering_ ? discovery_end_time_ : never;
  std::set<NodeId> needed_members;
  bool needs_history = false;
  for (auto& [id, shard] : shards_) {
    update_shard(id, shard);
    needs_history |= shard.is_recovered && !shard.is_settled;
    for (const NodeId member : shard.members) {
      const Shard* peer = find_peer_shard(member, id);
      if (!shard.is_recovered && (peer == nullptr || !peer->is_recovered)) {
        needed_members.insert(member);
      }
    }
  }
  const NodeId local_node = context_.view.get_local_node();
  const bool has_work = needs_history || !needed_members.empty();
  for (const NodeId node :
       has_work ? context_.view.get_topology().list_nodes() : std::vector<NodeId>()) {
    Source& source = sources_[node];
    source.has_records |= node == local_node;
    const bool needs_records = node != local_node && (needed_members.contains(node) ||
                                                      (needs_history && !source.has_records));
    const bool needs_inventory = needs_history && source.has_records && !source.has_inventory;
    if (source.is_pulling || (!needs_records && !needs_inventory) ||
        !context_.view.find_node_status(node)) {
      continue;
    }
    if (now >= source.next_pull_time) {
      start_pull(node, needs_inventory, now);
    } else {
      wakeup_time = std::min(wakeup_time, source.next_pull_time);
    }
  }
  if (wakeup_time != never) {
    timer_ = context_.timers.schedule_timer(wakeup_time,
                                            std::bind_front(&ShardRecovery::start_pulls, this));
  }
  save_marker();
}

void ShardRecovery::start_pull(NodeId node, bool is_inventory, TimePoint now) {
  sources_.at(node).is_pulling = true;
  const auto pull = std::make_shared<Pull>(node, round_);
  catalog_pb::Pull& request = *pull->request.mutable_catalog()->mutable_pull();
  request.set_region_digest(region_digest_);
  request.set_boot_id(std::to_underlying(boot_id_));
  request.set_is_inventory(is_inventory);
  for (const auto& [id, shard] : shards_) {
    if (!shard.is_settled) {
      encode_shard(id, {}, *request.add_shards());
    }
  }
  request_page(pull, {}, UINT64_MAX, now);
}

void ShardRecovery::request_page(const PullPtr& pull, const catalog_pb::PullCursor& cursor,
                                 uint64_t last_stream, TimePoint now) {
  catalog_pb::Pull& request = *pull->request.mutable_catalog()->mutable_pull();
  *request.mutable_cursor() = cursor;
  request.set_last_stream(last_stream);
  context_.rpc.start_call(pull->node, pull->request, {}, {},
                          std::bind_front(&ShardRecovery::handle_page, this, pull, last_stream),
                          now);
}

void ShardRecovery::handle_page(const PullPtr& pull, uint64_t last_stream, const Reply& reply,
                                TimePoint now) {
  if (pull->round != round_ || pull->is_finished) {
    return;
  }
  // Pages from two boots of the source are not one consistent pull.
  if (!reply.is_ok() || (pull->state && pull->boot_id != reply.boot_id)) {
    pull->state.reset();
    finish_pull(*pull, reply, now);
    return;
  }
  const catalog_pb::Response& page = reply.response.catalog();
  for (const catalog_pb::Record& record : page.records()) {
    table_.merge_record({StreamId{record.stream()}, record.name()}, decode_record(record), now);
  }
  if (!pull->state) {
    recent_boots_.read_boots(page, now);
    pull->boot_id = reply.boot_id;
    pull->state = page;
    pull->state->clear_records();
  }
  if (!page.has_next_cursor()) {
    if (--pull->range_count == 0) {
      finish_pull(*pull, reply, now);
    }
  } else if (pull->node == context_.view.get_local_node()) {
    context_.timers.schedule_timer(
        now + local_page_delay,
        std::bind_front(&ShardRecovery::request_page, this, pull, page.next_cursor(), last_stream));
  } else {
    // The rest is read in parallel ranges.
    uint64_t range_end = page.next_cursor().stream() | (streams_per_range - 1);
    request_page(pull, page.next_cursor(), range_end, now);
    for (; range_end < last_stream; range_end += streams_per_range) {
      catalog_pb::PullCursor cursor;
      cursor.set_stream(range_end + 1);
      ++pull->range_count;
      request_page(pull, cursor, range_end + streams_per_range, now);
    }
  }
}

void ShardRecovery::finish_pull(Pull& pull, const Reply& reply, TimePoint now) {
  pull.is_finished = true;
  Source& source = sources_.at(pull.node);
  source.is_pulling = false;
  source.has_failed = !pull.state;
  source.is_older_release |= is_older_release(reply);
  if (pull.state && pull.request.catalog().pull().is_inventory()) {
    source.has_inventory = true;
    source.is_older_release = false;
  } else if (pull.state) {
    source.has_earlier_state = pull.state->has_earlier_state();
    source.has_seen_restart = pull.state->has_seen_restart();
    source.shards.clear();
    for (const catalog_pb::Shard& shard : pull.state->shards()) {
      source.shards[shard.region()] = {decode_nodes(shard.members()), shard.is_recovered(),
                                       shard.is_settled(), shard.is_intact()};
    }
  }
  const bool had_records = std::exchange(source.has_records, source.has_records || pull.state);
  // Only a repetition waits.
  if (!pull.state || (had_records && !pull.request.catalog().pull().is_inventory())) {
    source.next_pull_time = now + pull_retry_interval;
  }
  start_pulls(now);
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
  for (const NodeId member : shard.members) {
    const Shard* peer = find_peer_shard(member, id);
    answer_count += peer != nullptr || get_source(member).is_older_release ? 1 : 0;
    recovered_count += peer != nullptr && peer->is_recovered ? 1 : 0;
    settled_count += peer != nullptr && peer->is_settled ? 1 : 0;
  }
  const size_t quorum_size = get_read_quorum_size(shard.members.size());
  shard.is_recovered |= recovered_count >= quorum_size || answer_count + 1 == shard.members.size();
  shard.is_settled =
      shard.is_recovered &&
      (settled_count >= quorum_size ||
       std::ranges::all_of(context_.view.get_topology().list_nodes(),
                           [&](NodeId node) { return get_source(node).has_inventory; }));
}

void ShardRecovery::encode_shard(const ShardId& id, const HolderSet& members,
                                 catalog_pb::Shard& output) {
  output.set_region(id);
  encode_nodes(members, output.mutable_members());
}

void ShardRecovery::save_marker() {
  catalog_pb::History history;
  history.set_region_digest(region_digest_);
  for (const auto& [id, shard] : shards_) {
    if (!has_history(id, /*has_entries=*/false)) {
      return;
    }
    encode_shard(id, shard.members, *history.add_shards());
  }
  // After a failed commit, the disk lacks a part of what has been pulled.
  if (Bytes marker = serialize_message(history);
      marker != marker_ && table_.get_failure_count() == 0) {
    marker_ = std::move(marker);
    context_.metadata.commit_writes({{std::string(marker_key), marker_}},
                                    [](const Result<void>&, TimePoint) {});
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
  bool is_new_deployment = true;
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
      const bool has_earlier_state = node == context_.view.get_local_node()
                                         ? has_earlier_state_
                                         : source.has_earlier_state || source.is_older_release;
      earlier_member_count += has_earlier_state && shard.members.contains(node) ? 1 : 0;
      is_new_deployment &= !has_earlier_state && !source.has_seen_restart;
    }
  }
  const size_t quorum_size = get_read_quorum_size(shard.members.size());
  const auto is_intact = [&](NodeId member) {
    const Shard* state =
        member == context_.view.get_local_node() ? &shard : find_peer_shard(member, id);
    return state != nullptr && state->is_intact;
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
  // Before the recovery, the records of members that have not recovered are pulled repeatedly.
  const auto is_awaited = [&](const auto& source) {
    return source.second.is_answering() && (shard.is_recovered || !source.second.has_records);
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
  recent_boots_.write_boots(response, now);
}

void ShardRecovery::describe_state(NodeId caller, BootId caller_boot_id, catalog_pb::Response& page,
                                   TimePoint now) {
  recent_boots_.add_boot(caller, caller_boot_id, now + RecentBoots::lifetime);
  recent_boots_.write_boots(page, now);
  page.set_has_earlier_state(has_earlier_state_);
  page.set_has_seen_restart(context_.peers.get_restart_time(caller) != TimePoint::min());
  for (const auto& [id, shard] : shards_) {
    if (shard.members.contains(caller)) {
      catalog_pb::Shard& encoded = *page.add_shards();
      encode_shard(id, shard.members, encoded);
      encoded.set_is_intact(shard.is_intact);
      encoded.set_is_recovered(shard.is_recovered);
      encoded.set_is_settled(shard.is_settled);
    }
  }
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
