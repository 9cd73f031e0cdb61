#include "session/cell_report_exchange.h"

#include <set>

namespace zephyr {
namespace {

/// Releases up to 0.3.0 never reply.
constexpr Duration max_retry_delay = 2s;

}  // namespace

void to_proto(const CellReport& report, session_proto::CellReport* output) {
  for (const CellState& cell : report.cells) {
    to_proto(cell, output->add_cells());
  }
  for (const CellState& cell : report.former_cells) {
    to_proto(cell, output->add_former_cells());
  }
  for (const CellState& cell : report.activated_cells) {
    to_proto(cell, output->add_activated_cells());
  }
  output->set_is_stored(report.is_stored);
}

void CellReportExchange::set_local_report(CellReport report) {
  // Only a node that boots needs the activated cells, and it gets the latest report anyway.
  const bool has_changed = report.cells != local_report_.cells ||
                           report.former_cells != local_report_.former_cells ||
                           report.is_stored != local_report_.is_stored;
  local_report_ = std::move(report);
  if (!has_changed) {
    return;
  }
  ++sequence_;
  for (auto& [node, peer] : peers_) {
    peer.next_send = immediately;
  }
  needs_poll_ = true;
  next_poll_ = immediately;
}

const CellReport* CellReportExchange::handle_report(NodeId source,
                                                    const session_proto::CellReport& input,
                                                    TimePoint now) {
  Peer& peer = peers_[source];
  if (peer.boot_id != BootId{input.boot_id()}) {
    peer = {.boot_id = BootId{input.boot_id()}};
    needs_poll_ = true;
  }
  if (input.acknowledged_sequence() == 0) {
    send_report(source, &input, now);
  } else if (BootId{input.acknowledged_boot_id()} == context_.boot_id) {
    peer.acknowledged_sequence =
        std::max(peer.acknowledged_sequence, input.acknowledged_sequence());
    peer.retry_delay = {};
  }
  if (input.sequence() < peer.sequence) {
    return nullptr;
  }
  peer.sequence = input.sequence();
  return &peer.report.emplace(CellReport{parse_cell_states(input.cells()),
                                         parse_cell_states(input.former_cells()), input.is_stored(),
                                         parse_cell_states(input.activated_cells())});
}

void CellReportExchange::handle_older_release_cell(NodeId source, const CellState& cell) {
  // Otherwise the message may be from before the sender's upgrade.
  if (!is_report_missing(source)) {
    return;
  }
  std::optional<CellReport>& report = peers_[source].report;
  if (!report || !report->is_from_older_release) {
    report = CellReport{.is_stored = true, .is_from_older_release = true};
  }
  std::erase_if(report->cells,
                [&](const CellState& other) { return other.spec.region == cell.spec.region; });
  report->cells.push_back(cell);
}

bool CellReportExchange::is_report_missing(NodeId node) const {
  const std::optional<NodeStatus> status = context_.view.find_node_status(node);
  const auto peer = peers_.find(node);
  return node != context_.view.get_local_node() && status &&
         (peer == peers_.end() || peer->second.boot_id != status->boot_id);
}

const CellReport* CellReportExchange::find_report(NodeId node) const {
  if (node == context_.view.get_local_node()) {
    return &local_report_;
  }
  const auto peer = peers_.find(node);
  return peer != peers_.end() && peer->second.report ? &*peer->second.report : nullptr;
}

std::vector<NodeId> CellReportExchange::list_peers() const {
  std::set<NodeId> members;
  for (const auto* cells : {&local_report_.cells, &local_report_.former_cells}) {
    for (const CellState& cell : *cells) {
      members.insert(cell.spec.members.begin(), cell.spec.members.end());
    }
  }
  if (!members.contains(context_.view.get_local_node())) {
    return {members.begin(), members.end()};
  }
  std::vector<NodeId> nodes = context_.view.get_topology().list_nodes();
  std::erase(nodes, context_.view.get_local_node());
  return nodes;
}

void CellReportExchange::send_report(NodeId destination,
                                     const session_proto::CellReport* acknowledged, TimePoint now) {
  session_proto::Message message;
  session_proto::CellReport& report = *message.mutable_cell_report();
  to_proto(local_report_, &report);
  report.set_boot_id(std::to_underlying(context_.boot_id));
  report.set_sequence(sequence_);
  if (acknowledged != nullptr) {
    report.set_acknowledged_boot_id(acknowledged->boot_id());
    report.set_acknowledged_sequence(acknowledged->sequence());
  }
  context_.send_message(destination, local_report_.cells.front().spec, message, now);
}

void CellReportExchange::advance_time(TimePoint now) {
  if (get_next_wakeup() > now) {
    return;
  }
  needs_poll_ = false;
  next_poll_ = now + context_.config.heartbeat_interval;
  for (const NodeId node : list_peers()) {
    Peer& peer = peers_[node];
    const std::optional<NodeStatus> status = context_.view.find_node_status(node);
    if (!status || (status->boot_id == peer.boot_id && peer.acknowledged_sequence == sequence_)) {
      peer.next_send = immediately;
      peer.retry_delay = {};
      continue;
    }
    needs_poll_ = true;
    if (peer.next_send <= now) {
      peer.retry_delay =
          std::min(2 * peer.retry_delay + context_.config.heartbeat_interval, max_retry_delay);
      peer.next_send =
          now + 2 * context_.view.find_path_delay(node.site).value_or(0ms) + peer.retry_delay;
      send_report(node, nullptr, now);
    }
  }
}

}  // namespace zephyr
