#include "session/cold_start.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "session/incarnation.h"

namespace zephyr {
namespace {

constexpr size_t max_logged_node_count = 10;

std::string format_nodes(std::span<const NodeId> nodes, const Topology& topology) {
  std::vector<std::string> labels;
  for (const NodeId node : nodes.first(std::min(nodes.size(), max_logged_node_count))) {
    labels.push_back(topology.format_node(node));
  }
  return fmt::format("{}{}", fmt::join(labels, ", "),
                     nodes.size() > labels.size() ? " and others" : "");
}

}  // namespace

ColdStart::ColdStart(SessionContext& context, GenerationFloor& floor, const NodeSurvey& survey,
                     CellSpec cell, LocalDisk disk, uint64_t declared_incarnation)
    : context_(context),
      floor_(floor),
      survey_(survey),
      cell_(std::move(cell)),
      disk_(std::move(disk)),
      declared_incarnation_(declared_incarnation) {}

bool ColdStart::has_lost_local_disk() const {
  return disk_.is_damaged ||
         std::max(disk_.counter, disk_.former_counter) <
             survey_.get_witnessed_counter(cell_.region, context_.view.get_local_node(),
                                           context_.boot_id);
}

bool ColdStart::is_behind_witnesses(const Recovery::Peer& peer) const {
  return peer.status && std::max(peer.status->disk_counter(), peer.status->former_counter()) <
                            survey_.get_witnessed_counter(cell_.region, peer.node, peer.boot_id);
}

void ColdStart::fetch_replaced_member(const Recovery& recovery, TimePoint now) {
  std::optional<session_proto::ReplacedMember> member = disk_.replaced_member;
  for (const Recovery::Peer& peer : recovery.get_peers()) {
    member = member ? member : peer.replaced_member;
  }
  if (!replaced_member_fetch_ && member && member->cell_version() == cell_.version &&
      !is_cell_member(cell_, unpack_node_id(member->node())) && has_lost_quorum(recovery)) {
    replaced_member_fetch_.emplace(
        Recovery::create_replaced_member_fetch(context_, cell_, *member, now));
  }
  if (replaced_member_fetch_) {
    replaced_member_fetch_->advance_time(now);
  }
}

bool ColdStart::awaits_replaced_member() const {
  if (!replaced_member_fetch_) {
    return false;
  }
  const Recovery::Peer& peer = replaced_member_fetch_->get_peers().front();
  return !peer.has_sent_state && context_.view.get_topology().find_node(peer.node) != nullptr &&
         context_.view.find_protocol_version(peer.node).value_or(ProtocolVersion::current) >=
             ProtocolVersion::release_0_5;
}

bool ColdStart::has_entries_of_replaced_member() const {
  if (!replaced_member_fetch_) {
    return false;
  }
  const Recovery::Peer& peer = replaced_member_fetch_->get_peers().front();
  return peer.status && peer.status->former_counter() > 0 && !is_behind_witnesses(peer);
}

bool ColdStart::awaits_first_answer() const {
  return cell_.members.size() == 1 && !survey_.has_answer() && !survey_.has_all_answers();
}

void ColdStart::write_status(session_proto::ColdStartStatus& status) const {
  status.set_disk_counter(disk_.counter);
  status.set_former_counter(disk_.former_counter);
  status.set_has_lost_disk(has_lost_local_disk());
  status.set_has_missed_merge(disk_.has_missed_merge);
  status.set_declared_incarnation(declared_incarnation_);
}

std::vector<NodeId> ColdStart::list_lost_members(const Recovery& recovery) const {
  std::vector<NodeId> members;
  if (has_lost_local_disk()) {
    members.push_back(context_.view.get_local_node());
  }
  for (const Recovery::Peer& peer : recovery.get_peers()) {
    if (peer.status && (peer.status->has_lost_disk() || is_behind_witnesses(peer))) {
      members.push_back(peer.node);
    }
  }
  // A newcomer that has never recovered lacks what it should have taken from a lost disk. No cell
  // has one in version 1, where a disk without a counter may be from release 0.3.1.
  const auto has_former_entries = [&](const Recovery::Peer& peer) {
    return peer.has_sent_state && peer.has_merged_former_cell &&
           std::ranges::count(members, peer.node) == 0;
  };
  if (members.empty() || context_.view.get_topology().version <= 1 ||
      (disk_.has_merged_former_cell && !has_lost_local_disk()) ||
      std::ranges::any_of(recovery.get_peers(), has_former_entries)) {
    return members;
  }
  const size_t lost_disk_count = members.size();
  const auto add_newcomer = [&](NodeId node, uint64_t counter) {
    if (counter == 0 && std::ranges::count(members, node) == 0) {
      members.push_back(node);
    }
  };
  add_newcomer(context_.view.get_local_node(), disk_.counter);
  for (const Recovery::Peer& peer : recovery.get_peers()) {
    if (peer.status) {
      add_newcomer(peer.node, peer.status->disk_counter());
    }
  }
  // The replaced member's disk stands in for that of its successor.
  if (members.size() == lost_disk_count + 1 && has_entries_of_replaced_member()) {
    members.pop_back();
  }
  return members;
}

bool ColdStart::may_lack_former_quorum(const Recovery& recovery,
                                       std::span<const NodeId> lost_members) const {
  const auto is_lost = [&](NodeId node) { return std::ranges::count(lost_members, node) > 0; };
  const auto has_merged = [&](const Recovery::Peer& peer) {
    return peer.has_sent_state && !is_lost(peer.node) &&
           !(peer.status && peer.status->has_missed_merge());
  };
  return 2 * lost_members.size() == cell_.members.size() && recovery.is_complete() &&
         (disk_.has_missed_merge || is_lost(context_.view.get_local_node())) &&
         std::ranges::none_of(recovery.get_peers(), has_merged);
}

bool ColdStart::has_lost_quorum(const Recovery& recovery) const {
  const std::vector<NodeId> lost_members = list_lost_members(recovery);
  return lost_members.size() >= get_quorum_size(cell_) ||
         may_lack_former_quorum(recovery, lost_members);
}

uint64_t ColdStart::get_declared_incarnation(const Recovery& recovery) const {
  uint64_t incarnation = declared_incarnation_;
  for (const Recovery::Peer& peer : recovery.get_peers()) {
    incarnation = std::max(incarnation, peer.status ? peer.status->declared_incarnation() : 0);
  }
  return std::min(incarnation, max_incarnation);
}

bool ColdStart::try_reset_cell(const Recovery& recovery, uint64_t time_s) {
  // A reachable member that has not replied may complete a recovered quorum.
  const bool has_heard_members = recovery.has_started() && recovery.has_heard_reachable_peers();
  const size_t reply_count =
      1 + std::ranges::count_if(recovery.get_peers(), &Recovery::Peer::has_sent_state);
  if (has_reset_cell_ || !has_heard_members || reply_count < get_quorum_size(cell_) ||
      recovery.has_recovered_quorum() || survey_.awaits_reachable_node()) {
    return false;
  }
  const std::vector<NodeId> lost_members = list_lost_members(recovery);
  declared_incarnation_ = get_declared_incarnation(recovery);
  if (declared_incarnation_ == 0) {
    if (!has_lost_quorum(recovery)) {
      if (!std::exchange(is_blocked_, awaits_first_answer()) && is_blocked_) {
        log_blockage(lost_members);
      }
      return false;
    }
    // A silent node may be the only one that knows the latest incarnation.
    if (!survey_.has_all_answers()) {
      if (!std::exchange(is_blocked_, true)) {
        log_blockage(lost_members);
      }
      return false;
    }
    if (awaits_replaced_member()) {
      return false;
    }
  }
  // If every node is restored, only the clock or a declaration exceeds the later incarnations.
  if (disk_.is_damaged && context_.config.is_disk_restored &&
      declared_incarnation_ <= get_next_incarnation(survey_.get_highest_generation())) {
    floor_.raise_floor(get_clock_floor(time_s));
  }
  reset_cell();
  return true;
}

bool ColdStart::try_reset_sole_member() {
  if (has_reset_cell_ || !has_lost_local_disk()) {
    return false;
  }
  reset_cell();
  return true;
}

void ColdStart::reset_cell() {
  declared_incarnation_ =
      std::max(declared_incarnation_, get_next_incarnation(survey_.get_highest_generation()));
  floor_.raise_void_generation(cell_.region, get_incarnation_floor(declared_incarnation_));
  spdlog::warn(
      "the registrars of region \"{}\" have lost their quorum and continue in incarnation {}",
      cell_.region, declared_incarnation_);
  is_blocked_ = false;
  has_reset_cell_ = true;
}

void ColdStart::log_blockage(std::span<const NodeId> lost_members) const {
  const Topology& topology = context_.view.get_topology();
  const std::string cause =
      lost_members.empty()
          ? "no other node has confirmed that this disk is current"
          : fmt::format("{} lost their disk contents", format_nodes(lost_members, topology));
  spdlog::error(
      "the registrars of region \"{}\" accept no publisher: {}, and {} did not answer. Start those "
      "nodes. If they are gone, stop this relay, run `zephyr recover --data-dir DIRECTORY "
      "--incarnation N` and start it again. N must exceed every incarnation so far; the reachable "
      "nodes know {}",
      cell_.region, cause, format_nodes(survey_.list_silent_nodes(), topology),
      get_incarnation(survey_.get_highest_generation()));
}

bool ColdStart::is_complete(const Recovery& recovery) const {
  if (!has_reset_cell_) {
    return recovery.is_complete() && get_declared_incarnation(recovery) == 0 &&
           !has_lost_quorum(recovery) && !survey_.awaits_reachable_node() && !awaits_first_answer();
  }
  // A quorum refuses the void tickets, and none of its members is left waiting for a declaration.
  const auto follows_reset = [](const Recovery::Peer& peer) {
    return peer.has_sent_state && (!peer.status || peer.status->declared_incarnation() > 0);
  };
  return floor_.is_stored() &&
         std::cmp_greater_equal(1 + std::ranges::count_if(recovery.get_peers(), follows_reset),
                                get_quorum_size(cell_));
}

void ColdStart::open_incarnation(const Recovery& recovery) {
  is_blocked_ = false;
  const auto has_voted = [](const Recovery::Peer& peer) {
    return peer.status && peer.status->disk_counter() > 0;
  };
  const uint64_t highest_generation = survey_.get_highest_generation();
  // Even a rollback that no reachable node has witnessed then repeats no generation, unless it
  // goes back beyond the previous cold start.
  if (!has_reset_cell_ && (highest_generation > 0 || disk_.counter > 0 ||
                           std::ranges::any_of(recovery.get_peers(), has_voted))) {
    floor_.raise_floor(get_incarnation_floor(get_next_incarnation(highest_generation)));
  }
}

}  // namespace zephyr
