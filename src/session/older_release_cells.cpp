#include "session/older_release_cells.h"

#include "session/cell_state.h"

namespace zephyr {
namespace {

constexpr std::string_view cells_key = "session/cells/1";

bool has_older_release_key(const KeyValueStore& store) {
  bool has_key = false;
  store.scan_prefix(older_release_key, [&](std::string_view, ByteSpan) { has_key = true; });
  return has_key;
}

}  // namespace

std::vector<CellSpec> read_older_release_cells(const KeyValueStore& store) {
  session_proto::StoredCells stored;
  store.scan_prefix(cells_key, [&](std::string_view, ByteSpan value) {
    stored = parse_message<session_proto::StoredCells>(value).value_or(stored);
  });
  // Releases up to 0.3.0 leave the stored cells as they are.
  if (stored.cells().empty() || has_older_release_key(store)) {
    return {};
  }
  // The list also has former cells, and each change of the regions has raised the term.
  const auto newest = std::ranges::max_element(
      stored.cells(), {}, [](const auto& state) { return state.status().term(); });
  std::vector<CellSpec> cells;
  for (const session_proto::CellState& state : stored.cells()) {
    const std::optional<CellSpec> cell = parse_cell(state.cell(), state.status());
    if (!cell || state.status().region_digest() != newest->status().region_digest()) {
      continue;
    }
    if (const auto known = std::ranges::find(cells, cell->region, &CellSpec::region);
        known == cells.end()) {
      cells.push_back(*cell);
    } else if (is_newer_cell(*cell, *known)) {
      *known = *cell;
    }
  }
  return cells;
}

OlderReleaseCells::OlderReleaseCells(SessionContext& context, KeyValueStore& store, TimePoint now)
    : context_(context),
      store_(store),
      has_older_release_key_(has_older_release_key(store)),
      key_removal_time_(now + context.config.boot_silence),
      next_poll_(now) {}

void OlderReleaseCells::handle_report(NodeId source, const session_proto::CellReport& report,
                                      TimePoint now) {
  if (report.acknowledged_sequence() == 0) {
    send_report(source, &report, now);
  }
  std::vector<CellSpec> cells;
  for (const session_proto::CellState& state : report.cells()) {
    const std::optional<CellSpec> cell = parse_cell(state.cell(), state.status());
    if (!cell || state.status().is_provisional() ||
        state.status().region_digest() != context_.cell_map.get_region_digest()) {
      return;
    }
    cells.push_back(*cell);
  }
  // A newer node can appear as 0.3.1, and may have cells that are no hash targets.
  if (context_.view.get_topology().is_provisional() && !report.is_from_newer_release() &&
      !cells.empty()) {
    cells_ = std::move(cells);
  }
}

void OlderReleaseCells::send_report(NodeId destination,
                                    const session_proto::CellReport* acknowledged, TimePoint now) {
  const Topology& topology = context_.view.get_topology();
  session_proto::Message message;
  session_proto::CellReport& report = *message.mutable_cell_report();
  for (const CellSpec& cell : context_.cell_map.get_cells()) {
    session_proto::CellState& state = *report.add_cells();
    to_proto(cell, state.mutable_cell());
    write_cell_status(cell, context_.cell_map, topology, state.mutable_status());
  }
  report.set_is_stored(true);
  report.set_is_from_newer_release(true);
  report.set_boot_id(std::to_underlying(context_.boot_id));
  report.set_sequence(topology.version + 1);
  if (acknowledged != nullptr) {
    report.set_acknowledged_boot_id(acknowledged->boot_id());
    report.set_acknowledged_sequence(acknowledged->sequence());
  }
  context_.send_message(destination, context_.cell_map.get_cells().front(), message, now);
}

void OlderReleaseCells::advance_time(TimePoint now) {
  if (now < next_poll_) {
    return;
  }
  const Topology& topology = context_.view.get_topology();
  if (topology.is_provisional()) {
    std::vector<NodeId> nodes = topology.list_nodes();
    std::erase_if(nodes, [&](NodeId node) {
      return context_.view.find_protocol_version(node) != ProtocolVersion::release_0_3_1;
    });
    if (!nodes.empty()) {
      send_report(nodes[next_node_index_++ % nodes.size()], nullptr, now);
    }
  } else if (now >= key_removal_time_ && std::exchange(has_older_release_key_, false)) {
    // If this fails, the next boot repeats it.
    store_.commit_writes(
        {{std::string(cells_key), std::nullopt}, {std::string(older_release_key), std::nullopt}},
        [](const Result<void>&, TimePoint) {});
  }
  next_poll_ = topology.is_provisional() || has_older_release_key_
                   ? now + context_.config.heartbeat_interval
                   : never;
}

}  // namespace zephyr
