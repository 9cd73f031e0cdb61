#include "session/recovery.h"

namespace zephyr {
namespace {

/// Before a peer that was unrecovered is asked for all of its entries again.
constexpr Duration refetch_delay = 500ms;

}  // namespace

Recovery::Recovery(SessionContext& context, CellSpec cell, TimePoint start_time,
                   std::string importing_region)
    : context_(context),
      cell_(std::move(cell)),
      start_time_(start_time),
      importing_region_(std::move(importing_region)),
      nonce_(context.random()) {
  for (const NodeId member : cell_.members) {
    if (member != context.view.get_local_node() || !importing_region_.empty()) {
      peers_.push_back({.node = member, .next_request = start_time});
    }
  }
}

Recovery Recovery::create_merge(SessionContext& context, const CellSpec& cell,
                                const CellSpec& previous_cell, TimePoint now) {
  // With this member, a recovery quorum of `cell` is a quorum of `previous_cell`.
  Recovery merge(context, previous_cell, now);
  merge.cell_ = cell;
  merge.is_merge_ = true;
  return merge;
}

Recovery Recovery::create_replaced_member_fetch(SessionContext& context, const CellSpec& cell,
                                                const session_proto::ReplacedMember& member,
                                                TimePoint now) {
  Recovery fetch(context, {.members = {unpack_node_id(member.node())}}, now);
  fetch.cell_ = cell;
  fetch.replaced_cell_version_ = member.previous_cell_version();
  return fetch;
}

Recovery Recovery::create_ban_restore(SessionContext& context, const CellSpec& cell,
                                      std::span<const NodeId> silent_nodes, TimePoint now) {
  CellSpec sources{.members = context.view.get_topology().list_nodes()};
  std::erase_if(sources.members,
                [&](NodeId node) { return std::ranges::count(silent_nodes, node) > 0; });
  Recovery restore(context, std::move(sources), now);
  restore.cell_ = cell;
  restore.is_ban_restore_ = true;
  return restore;
}

bool Recovery::accept_reply(NodeId source, const session_proto::StateReply& reply, TimePoint now) {
  const auto peer = std::ranges::find(peers_, source, &Peer::node);
  if (peer == peers_.end() || reply.request().nonce() != nonce_ ||
      reply.request().first_stream() != peer->next_stream || peer->next_request == never) {
    return false;
  }
  peer->next_request = now;
  if (peer->next_stream == 0) {
    peer->boot_id = BootId{reply.boot_id()};
    peer->is_recovered = reply.is_recovered();
    peer->has_merged_former_cell = reply.has_merged_former_cell();
    if (reply.has_replaced_member()) {
      peer->replaced_member = reply.replaced_member();
    }
  } else if (peer->boot_id != BootId{reply.boot_id()} ||
             (peer->is_recovered && !reply.is_recovered())) {
    peer->next_stream = 0;
    return false;
  }
  peer->next_stream = reply.next_stream();
  if (reply.is_last_page()) {
    peer->next_stream = 0;
    peer->status = reply.has_cold_start() ? std::optional(reply.cold_start()) : std::nullopt;
    peer->has_sent_state = true;
    peer->has_sent_recovered_state |= peer->is_recovered;
    peer->next_request = peer->is_recovered ? never : now + refetch_delay;
  }
  return true;
}

bool Recovery::has_recovered_quorum() const {
  const auto recovered_count = std::ranges::count_if(peers_, &Peer::has_sent_recovered_state);
  return std::cmp_greater_equal(recovered_count, get_recovery_quorum_size(cell_));
}

bool Recovery::is_complete() const {
  const auto is_finished = [&](const Peer& peer) {
    return peer.has_sent_state || !is_cell_member(cell_, peer.node);
  };
  return has_started_ && (has_recovered_quorum() || std::ranges::all_of(peers_, is_finished));
}

bool Recovery::has_heard_reachable_peers() const {
  return std::ranges::all_of(peers_, [&](const Peer& peer) {
    return peer.has_sent_state || !context_.view.find_node_status(peer.node);
  });
}

bool Recovery::has_restored_bans() const {
  return std::ranges::all_of(peers_, [&](const Peer& peer) {
    return peer.has_sent_state || context_.view.get_topology().find_node(peer.node) == nullptr ||
           context_.view.find_protocol_version(peer.node).value_or(ProtocolVersion::current) <
               ProtocolVersion::release_0_5;
  });
}

std::optional<StreamRecord> Recovery::add_epoch_holder(NodeId source, const StreamName& name,
                                                       const StreamRecord& record,
                                                       bool has_local_epoch) {
  PendingEpoch& pending = pending_epochs_[name.get_text()];
  pending.record = std::max(pending.record, record);
  pending.holders.set(std::ranges::find(peers_, source, &Peer::node) - peers_.begin());
  if (pending.holders.count() + (has_local_epoch ? 1 : 0) < get_quorum_size(cell_)) {
    return std::nullopt;
  }
  return pending_epochs_.extract(name.get_text()).mapped().record;
}

bool Recovery::discard_pending_epochs(size_t max_count) {
  for (size_t count = 0; count < max_count && !pending_epochs_.empty(); ++count) {
    pending_epochs_.erase(pending_epochs_.begin());
  }
  return pending_epochs_.empty();
}

void Recovery::refetch_restarted_peers(TimePoint now) {
  for (Peer& peer : peers_) {
    if (const std::optional<NodeStatus> status = context_.view.find_node_status(peer.node);
        peer.next_request == never && status && status->boot_id != peer.boot_id &&
        std::exchange(peer.advertised_boot_id, status->boot_id) != status->boot_id) {
      peer.next_request = now;
    }
  }
}

void Recovery::advance_time(TimePoint now) {
  has_started_ = now >= start_time_;
  for (Peer& peer : peers_) {
    if (peer.next_request > now) {
      continue;
    }
    const Duration delay = context_.view.find_path_delay(peer.node.site).value_or(0ms);
    peer.next_request = now + 2 * delay + context_.config.heartbeat_interval;
    if (is_ban_restore_ &&
        !context_.view.supports_protocol_version(peer.node, ProtocolVersion::release_0_5)) {
      continue;
    }
    session_proto::Message message;
    message.mutable_state_request()->set_nonce(nonce_);
    message.mutable_state_request()->set_first_stream(peer.next_stream);
    message.mutable_state_request()->set_importing_region(importing_region_);
    message.mutable_state_request()->set_is_merge(is_merge_);
    message.mutable_state_request()->set_is_ban_restore(is_ban_restore_);
    if (replaced_cell_version_) {
      message.mutable_state_request()->set_replaced_cell_version(*replaced_cell_version_);
    }
    context_.send_message(peer.node, cell_, message, now);
  }
}

TimePoint Recovery::get_next_wakeup() const {
  TimePoint wakeup = has_started_ ? never : start_time_;
  for (const Peer& peer : peers_) {
    wakeup = std::min(wakeup, peer.next_request);
  }
  return wakeup;
}

}  // namespace zephyr
