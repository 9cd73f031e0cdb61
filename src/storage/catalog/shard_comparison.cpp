#include "storage/catalog/shard_comparison.h"

namespace zephyr::storage {
namespace {

/// The pause between two rounds is this multiple of a round's duration, within the two limits.
constexpr int comparison_pause_factor = 100;
constexpr Duration min_comparison_pause = 1min;
constexpr Duration max_comparison_pause = 1h;
/// After a member's return. The merges that began during its absence have ended by then.
constexpr Duration min_return_comparison_delay = vote_timeout;

}  // namespace

ShardComparison::ShardComparison(StorageContext& context, CatalogTable& table,
                                 const ShardRecovery& recovery, BootId boot_id, TimePoint now)
    : context_(context), table_(table), recovery_(recovery), boot_id_(boot_id) {
  schedule_round(now + min_comparison_pause);
}

void ShardComparison::handle_peer_changes(const PeerTracker::Changes& changes, TimePoint now) {
  if (std::ranges::all_of(changes.arrived_nodes,
                          [this](NodeId node) { return list_common_shards(node).empty(); })) {
    return;
  }
  has_returned_member_ = true;
  if (!pull_) {
    schedule_round(
        std::min(timer_.first, now + std::max(min_return_comparison_delay, round_duration_)));
  }
}

std::vector<ShardId> ShardComparison::list_common_shards(NodeId member) const {
  const NodeId local_node = context_.view.get_local_node();
  std::vector<ShardId> shards;
  for (const auto& [id, members] : context_.catalog.get_shard_map().get_shards()) {
    if (member != local_node && members.contains(member) && members.contains(local_node) &&
        members.size() > get_write_quorum_size(members.size()) && recovery_.is_recovered(id)) {
      shards.push_back(id);
    }
  }
  return shards;
}

void ShardComparison::schedule_round(TimePoint time) {
  context_.timers.cancel_timer(timer_);
  timer_ =
      context_.timers.schedule_timer(time, std::bind_front(&ShardComparison::start_round, this));
}

void ShardComparison::start_round(TimePoint now) {
  round_start_time_ = now;
  has_returned_member_ = false;
  HolderSet peers;
  for (const auto& [id, members] : context_.catalog.get_shard_map().get_shards()) {
    if (members.contains(context_.view.get_local_node())) {
      peers.insert_all(members);
    }
  }
  remaining_members_.assign(peers.begin(), peers.end());
  pull_next_member(now);
}

void ShardComparison::pull_next_member(TimePoint now) {
  pull_.reset();
  while (!remaining_members_.empty()) {
    const NodeId member = remaining_members_.back();
    remaining_members_.pop_back();
    catalog_pb::Pull request;
    for (const ShardId& id : list_common_shards(member)) {
      encode_shard(id, {}, *request.add_shards());
    }
    if (request.shards().empty() || !context_.view.find_node_status(member)) {
      continue;
    }
    request.set_region_digest(context_.catalog.get_shard_map().get_region_digest());
    request.set_boot_id(std::to_underlying(boot_id_));
    // The next round repeats a pull that fails.
    pull_ = std::make_shared<CatalogPull>(
        context_, table_, member, std::move(request),
        [this](const std::optional<catalog_pb::Response>&, const Reply&, TimePoint time) {
          pull_next_member(time);
        });
    // Each member erases those at its own time, and would get them back from the others.
    pull_->skip_nameless_records();
    pull_->start_pull(now);
    return;
  }
  round_duration_ = now - round_start_time_;
  schedule_round(now + (has_returned_member_
                            ? std::max(min_return_comparison_delay, round_duration_)
                            : std::clamp(comparison_pause_factor * round_duration_,
                                         min_comparison_pause, max_comparison_pause)));
}

}  // namespace zephyr::storage
