#include "session/cell_agreement.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace zephyr {
namespace {

constexpr std::string_view cells_key = "session/cells/1";
constexpr Duration commit_retry_delay = 1s;

bool has_cell(const CellReport& report, const CellState& cell) {
  return std::ranges::any_of(report.cells,
                             [&](const CellState& other) { return other.is_same_cell(cell); });
}

/// Whether the sender of `report` has stored a successor of `former`, so that it cannot return.
bool has_left_cell(const CellReport& report, const CellState& former) {
  return report.is_stored && std::ranges::any_of(report.cells, [&](const CellState& cell) {
           return !cell.is_provisional && cell.shares_names_with(former) &&
                  !cell.is_same_cell(former) && !former.is_newer_than(cell);
         });
}

}  // namespace

CellAgreement::CellAgreement(SessionContext& context, KeyValueStore& store,
                             const NodeSurvey& survey, ChangeCallback handle_change, TimePoint now)
    : context_(context),
      store_(store),
      survey_(survey),
      handle_change_(std::move(handle_change)),
      exchange_(context),
      silence_end_(now + context.config.boot_silence),
      next_check_(silence_end_) {
  for (const CellSpec& cell : context.cell_map.get_cells()) {
    context.cell_states[cell.region] = {.spec = cell,
                                        .region_digest = context.cell_map.get_region_digest(),
                                        .is_provisional = true};
    configured_cells_[cell.region] = cell;
    unchecked_regions_.insert(cell.region);
  }
  Topology topology = context.view.get_topology();
  topology.cells.clear();
  const CellMap default_cells(topology);
  for (const CellSpec& cell : default_cells.get_cells()) {
    context.default_cells[cell.region] = cell;
  }
  load_cells();
  publish_report();
}

void CellAgreement::load_cells() {
  store_.scan_prefix(cells_key, [this](std::string_view, ByteSpan value) {
    stored_value_.assign(value.begin(), value.end());
  });
  store_.scan_prefix(older_release_key,
                     [this](std::string_view, ByteSpan) { has_older_release_key_ = true; });
  const auto stored = parse_message<session_proto::StoredCells>(stored_value_);
  if (!stored) {
    return;
  }
  for (const CellState& cell : parse_cell_states(stored->cells())) {
    // An older release has used the cells of the file since.
    const auto configured = context_.cell_states.find(cell.spec.region);
    if (has_older_release_key_ &&
        (configured == context_.cell_states.end() || !configured->second.is_same_cell(cell))) {
      obsolete_cells_.push_back(cell);
    } else {
      add_former_cell(cell);
    }
  }
  if (!has_older_release_key_) {
    for (const CellState& cell : parse_cell_states(stored->activated_cells())) {
      activated_cells_[{cell.region_digest, cell.spec.region}] = cell;
    }
  }
}

bool CellAgreement::has_member_without_report(const CellSpec& cell) const {
  return std::ranges::any_of(cell.members,
                             [&](NodeId member) { return exchange_.is_report_missing(member); });
}

Result<CellSpec> CellAgreement::resolve_cell(const CellSpec& configured,
                                             const Topology& topology) const {
  const CellState& current = context_.cell_states.at(configured.region);
  // Members of releases up to 0.3.0 may be using a cell that is still provisional here.
  if (awaits_agreement(configured.region) && !has_member_without_report(current.spec)) {
    return configured;
  }
  // A default cell does not follow the sites, and a file can lag behind other nodes' reloads.
  if (configured.version >= configured_cells_.at(configured.region).version &&
      (configured.version == 0 || configured.version < current.spec.version) &&
      std::ranges::none_of(current.spec.members, [&](NodeId member) {
        return context_.view.get_topology().find_node(member) && !topology.find_node(member);
      })) {
    return current.spec;
  }
  Result<void> result =
      validate_cell_change(current.spec, configured, context_.view.get_topology());
  if (result && !current.is_provisional) {
    result = context_.cell_map.validate_live_members(configured, context_.view);
    // A node that this file adds cannot be live yet. It applies the step when it boots.
    if (!result && std::ranges::any_of(configured.members, [&](NodeId member) {
          return !context_.view.get_topology().find_node(member);
        })) {
      return current.spec;
    }
  }
  if (!result) {
    return std::unexpected(result.error());
  }
  return configured;
}

Result<void> CellAgreement::reload_cells(const Topology& topology, TimePoint now) {
  const CellMap configured(topology);
  if (Result<void> result = context_.cell_map.validate_regions(configured); !result) {
    return result;
  }
  std::vector<CellState> next_cells;
  for (const CellSpec& cell : configured.get_cells()) {
    const Result<CellSpec> resolved = resolve_cell(cell, topology);
    if (!resolved) {
      return std::unexpected(resolved.error());
    }
    next_cells.emplace_back(context_.cell_states.at(cell.region)).spec = *resolved;
  }
  for (const CellState& cell : next_cells) {
    set_cell(cell, now);
  }
  for (const CellSpec& cell : configured.get_cells()) {
    configured_cells_[cell.region] = cell;
    unchecked_regions_.insert(cell.region);
    if (!is_provisional(cell.region) && context_.cell_states.at(cell.region).spec != cell) {
      keep_cell(cell, topology);
    }
  }
  return {};
}

void CellAgreement::keep_cell(const CellSpec& configured, const Topology& topology) {
  unchecked_regions_.erase(configured.region);
  kept_regions_.insert(configured.region);
  spdlog::warn("the cell of region \"{}\" keeps {}, although the topology file gives {}",
               configured.region,
               format_cell(context_.cell_states.at(configured.region).spec, topology),
               format_cell(configured, topology));
}

void CellAgreement::handle_recovered_registrar(const std::string& region, TimePoint now) {
  const CellState& current = context_.cell_states.at(region);
  if (current.is_provisional || now < silence_end_) {
    return;
  }
  if (is_cell_member(current.spec, context_.view.get_local_node()) && !has_former_cell(region)) {
    add_activated_cell(current);
  }
  if (unchecked_regions_.erase(region) == 0) {
    return;
  }
  const Topology& topology = context_.view.get_topology();
  const CellSpec& configured = configured_cells_.at(region);
  CellState cell = current;
  const Result<CellSpec> resolved = resolve_cell(configured, topology);
  if (!resolved) {
    spdlog::error("a cell of the topology file is refused; the running cell stays: {}",
                  resolved.error().message);
  } else if (*resolved != configured) {
    keep_cell(configured, topology);
  } else {
    cell.spec = configured;
    set_cell(cell, now);
  }
}

bool CellAgreement::handle_message(NodeId source, const session_proto::Message& message,
                                   TimePoint now) {
  if (message.has_cell_report()) {
    if (const CellReport* report = exchange_.handle_report(source, message.cell_report(), now)) {
      merge_report(source, *report, now);
    }
    return true;
  }
  std::optional<CellState> remote = parse_cell_state(message.cell(), message.cell_status());
  const auto found = context_.cell_states.find(message.cell().region());
  if (!remote || found == context_.cell_states.end()) {
    return false;
  }
  const CellState& local = found->second;
  // Releases up to 0.3.0 send no reports. Otherwise a provisional cell waits for one, because only
  // a report has the former cells.
  if (!message.has_cell_status()) {
    merge_older_release_cell(source, *remote, now);
  } else if (!local.is_provisional) {
    merge_cell(*remote, now);
  }
  return local.is_same_cell(*remote) ||
         (!local.is_provisional && !remote->is_provisional && local.term == remote->term &&
          local.region_digest == remote->region_digest && local.is_newer_than(*remote));
}

bool CellAgreement::precedes_provisional_cell(const CellState& former) const {
  return std::ranges::any_of(context_.cell_states, [&](const auto& item) {
    return item.second.is_provisional && item.second.shares_names_with(former);
  });
}

void CellAgreement::merge_report(NodeId source, const CellReport& report, TimePoint now) {
  for (const CellState& cell : report.former_cells) {
    if (precedes_provisional_cell(cell)) {
      add_former_cell(cell);
    }
  }
  for (const CellState& cell : report.cells) {
    if (cell.region_digest == context_.cell_map.get_region_digest()) {
      if (rivals_kept_cell(cell)) {
        // New nodes have established it before they reached this deployment.
        CellState kept = context_.cell_states.at(cell.spec.region);
        ++kept.term;
        set_cell(kept, now);
      }
      merge_cell(cell, now);
    } else if (!cell.is_provisional) {
      if (precedes_provisional_cell(cell)) {
        add_former_cell(cell);
      }
      if (!std::exchange(has_logged_other_regions_, true)) {
        spdlog::error(
            "{} runs with another set of regions, and shares no session with this node; stop "
            "every relay before adding or removing a region",
            context_.view.get_topology().format_node(source));
      }
    }
  }
  for (const CellState& cell : report.activated_cells) {
    // Only together with a cell that is as new, which `merge_cell` can choose in place of those
    // that `cell` retires.
    const auto local = context_.cell_states.find(cell.spec.region);
    if (precedes_provisional_cell(cell) ||
        (local != context_.cell_states.end() && local->second.region_digest == cell.region_digest &&
         !cell.is_newer_than(local->second))) {
      add_activated_cell(cell);
    }
  }
}

void CellAgreement::merge_older_release_cell(NodeId source, CellState& remote, TimePoint now) {
  const CellState& local = context_.cell_states.at(remote.spec.region);
  remote.region_digest = local.region_digest;
  // Those releases order cells by version alone.
  const CellState* newest = local.is_provisional ? find_newest_former_cell(local) : &local;
  remote.term = newest ? newest->term : 0;
  exchange_.handle_older_release_cell(source, remote);
  // The sender derives its default cell from the file and adopts no other of version 0, so the
  // kept cell yields, provided that enough of its members will follow.
  if (rivals_kept_cell(remote) && !is_recovery_blocked(remote) &&
      intersects_every_quorum(local.spec, [&](NodeId member, const CellReport&) {
        return member == source || !exchange_.is_report_missing(member);
      })) {
    ++remote.term;
  }
  merge_cell(remote, now);
}

bool CellAgreement::is_recovery_blocked(const CellState& cell) const {
  const CellState& local = context_.cell_states.at(cell.spec.region);
  bool has_upgraded_member = false;
  bool has_unavailable_member = false;
  for (const NodeId member : cell.spec.members) {
    const CellReport* report = exchange_.find_report(member);
    if (!context_.view.find_node_status(member)) {
      has_unavailable_member = true;
    } else if (!exchange_.is_report_missing(member)) {
      has_upgraded_member = true;
    } else if (is_cell_member(local.spec, member)) {
      // An older release that has refused the reload uses `local` until it restarts.
      has_unavailable_member |= !report || !has_cell(*report, cell);
    }
  }
  // Without an upgraded member, `cell` may have recovered already, and `local` must stop voting.
  return has_unavailable_member && has_upgraded_member;
}

bool CellAgreement::rivals_kept_cell(const CellState& remote) const {
  const std::string& region = remote.spec.region;
  if (!kept_regions_.contains(region)) {
    return false;
  }
  const CellState& local = context_.cell_states.at(region);
  return !remote.is_provisional && remote.term == local.term &&
         remote.spec.version == local.spec.version && !remote.is_same_cell(local) &&
         remote.is_same_cell({configured_cells_.at(region), local.region_digest});
}

CellState CellAgreement::supersede_obsolete_cells(CellState cell) const {
  // Nodes that were down during the rollback still have them. Another cell than the file's may
  // come from a node that lags behind, and must not outrank the running one.
  const bool is_configured =
      cell.is_same_cell({configured_cells_.at(cell.spec.region), cell.region_digest});
  for (const CellState& obsolete : obsolete_cells_) {
    if (obsolete.is_same_cell(cell)) {
      cell.term = std::max(cell.term, obsolete.term);
    } else if (is_configured && obsolete.shares_names_with(cell) && !cell.is_newer_than(obsolete)) {
      cell.term = obsolete.term + 1;
    }
  }
  return cell;
}

void CellAgreement::add_activated_cell(const CellState& cell) {
  const std::pair key(cell.region_digest, cell.spec.region);
  const auto known = activated_cells_.find(key);
  if (!cell.is_newer_than(known != activated_cells_.end() ? known->second
                                                          : CellState{.spec = {.version = 0}})) {
    return;
  }
  activated_cells_[key] = cell;
  std::erase_if(former_cells_, [&](const FormerCell& former) { return is_retired(former.state); });
  save_cells();
}

bool CellAgreement::is_retired(const CellState& former) const {
  const auto has_successor = [&](const CellState& cell) {
    const auto activated = activated_cells_.find({cell.region_digest, cell.spec.region});
    return activated != activated_cells_.end() && activated->second.is_newer_than(former);
  };
  return has_successor(former) ||
         (former.region_digest != context_.cell_map.get_region_digest() &&
          std::ranges::all_of(context_.cell_states | std::views::values, has_successor));
}

bool CellAgreement::lacks_recovery_members(const CellSpec& cell) const {
  const size_t removed_count = count_members(cell, [](NodeId, const CellReport&) { return false; });
  const auto configured = configured_cells_.find(cell.region);
  return removed_count > 0 &&
         cell.members.size() - removed_count <= get_recovery_quorum_size(cell) &&
         configured != configured_cells_.end() && configured->second.version >= cell.version;
}

bool CellAgreement::must_replace_cell(const CellState& cell) const {
  const NodeId node = context_.view.get_local_node();
  return lacks_recovery_members(cell.spec) &&
         (is_cell_member(cell.spec, node) ||
          (is_cell_member(configured_cells_.at(cell.spec.region), node) &&
           !has_running_member(cell)));
}

bool CellAgreement::has_running_member(const CellState& cell) const {
  return std::ranges::any_of(cell.spec.members, [&](NodeId member) {
    const CellReport* report = exchange_.find_report(member);
    return report && std::ranges::any_of(report->cells, [&](const CellState& other) {
             return !other.is_provisional && other.is_same_cell(cell);
           });
  });
}

void CellAgreement::merge_cell(const CellState& remote, TimePoint now) {
  const auto found = context_.cell_states.find(remote.spec.region);
  if (found == context_.cell_states.end() || found->second.region_digest != remote.region_digest) {
    return;
  }
  const CellState& local = found->second;
  if (local.is_provisional && !remote.is_provisional) {
    const CellState* stored = find_newest_former_cell(local);
    const CellState& newest = stored && stored->is_newer_than(remote) ? *stored : remote;
    if (&newest == &remote && must_replace_cell(remote)) {
      // Adopting it would pass it on to each member that restarts later.
      add_former_cell(remote);
    } else if (newest.region_digest == local.region_digest) {
      set_cell(newest, now);
    }
  } else if (local.is_provisional == remote.is_provisional && remote.is_newer_than(local)) {
    set_cell(remote, now);
  }
}

void CellAgreement::set_cell(CellState next, TimePoint now) {
  CellState& cell = context_.cell_states.at(next.spec.region);
  if (cell.is_provisional && !next.is_provisional) {
    next = supersede_obsolete_cells(std::move(next));
  }
  const CellState previous = std::exchange(cell, std::move(next));
  if (!cell.is_same_cell(previous)) {
    kept_regions_.erase(cell.spec.region);
    spdlog::info("the cell of region \"{}\" changes to {}", cell.spec.region,
                 format_cell(cell.spec, context_.view.get_topology()));
    if (!previous.is_provisional) {
      add_former_cell(previous);
    }
    handle_change_(cell.spec,
                   !previous.is_provisional && previous.term == cell.term &&
                       is_single_step(previous.spec, cell.spec),
                   now);
  } else if (cell.term == previous.term && cell.is_provisional == previous.is_provisional) {
    return;
  }
  if (!cell.is_provisional) {
    std::erase_if(former_cells_,
                  [&](const FormerCell& former) { return former.state.is_same_cell(cell); });
    save_cells();
  }
  next_check_ = std::min(next_check_, std::max(now, silence_end_));
  publish_report();
}

void CellAgreement::add_former_cell(const CellState& state) {
  if (is_retired(state)) {
    return;
  }
  for (FormerCell& former : former_cells_) {
    if (former.state.is_same_cell(state)) {
      if (state.term > former.state.term) {
        former = {state};
      }
      return;
    }
  }
  former_cells_.push_back({state});
  if (std::ranges::any_of(context_.cell_states, [&](const auto& item) {
        const CellState& cell = item.second;
        return cell.is_provisional && cell.shares_names_with(state) && !cell.is_same_cell(state);
      })) {
    spdlog::info(
        "region \"{}\" had a cell with {}; the topology file replaces it only once a majority "
        "of those have restarted with that file or left the topology",
        state.spec.region, format_cell(state.spec, context_.view.get_topology()));
  }
}

const CellState* CellAgreement::find_newest_former_cell(const CellState& cell) const {
  const CellState* newest = nullptr;
  for (const FormerCell& former : former_cells_) {
    if (former.state.shares_names_with(cell) && (!newest || former.state.is_newer_than(*newest))) {
      newest = &former.state;
    }
  }
  return newest;
}

size_t CellAgreement::count_members(const CellSpec& cell, const MemberPredicate& predicate) const {
  const auto is_counted = [&](NodeId member) {
    const CellReport* report = exchange_.find_report(member);
    return !context_.view.get_topology().find_node(member) ||
           (report && predicate(member, *report));
  };
  return std::ranges::count_if(cell.members, is_counted);
}

void CellAgreement::try_establish_cell(const CellState& cell, TimePoint now) {
  // A running member may still have a quorum with one that this node's topology lacks.
  if (const CellState* former = find_newest_former_cell(cell);
      former && former->region_digest == cell.region_digest && must_replace_cell(*former) &&
      has_running_member(*former)) {
    if (!std::exchange(has_logged_removed_members_, true)) {
      spdlog::error(
          "the running cell of region \"{}\" has {}, and cannot recover with this topology file; "
          "restart its other members with the same file, or restore the removed nodes",
          cell.spec.region, format_cell(former->spec, context_.view.get_topology()));
    }
    return;
  }
  const auto has_booted_with_cell = [&](NodeId node) {
    const CellReport* report = exchange_.find_report(node);
    return report && has_cell(*report, cell);
  };
  if (!std::ranges::all_of(cell.spec.members, has_booted_with_cell)) {
    return;
  }
  CellState established{.spec = cell.spec, .region_digest = cell.region_digest};
  for (const auto& [former, expiry] : former_cells_) {
    if (!former.shares_names_with(cell)) {
      continue;
    }
    // Half of the members would not do: the other half could choose another successor.
    if (count_members(former.spec, [&](NodeId, const CellReport& report) {
          return has_cell(report, cell);
        }) < get_quorum_size(former.spec)) {
      return;
    }
    established.term =
        std::max(established.term, former.term + (former.is_same_cell(cell) ? 0 : 1));
  }
  set_cell(established, now);
}

void CellAgreement::expire_former_cells(TimePoint now) {
  const SessionConfig& config = context_.config;
  for (FormerCell& former : former_cells_) {
    // The answer to the survey has the member's entries.
    const auto has_handed_over = [&](NodeId member, const CellReport& report) {
      return has_left_cell(report, former.state) &&
             (report.is_from_older_release || !survey_.awaits_answer(member));
    };
    if (former.expiry == never && intersects_every_quorum(former.state.spec, has_handed_over)) {
      former.expiry =
          now + std::chrono::ceil<Duration>(config.max_lease * config.lease_wait_factor);
    }
  }
  // A provisional cell still takes its term from its former cells.
  const auto is_obsolete = [&](const FormerCell& former) {
    return former.expiry <= now && !precedes_provisional_cell(former.state);
  };
  if (std::erase_if(former_cells_, is_obsolete) > 0) {
    save_cells();
  }
}

bool CellAgreement::is_provisional(const std::string& region) const {
  return context_.cell_states.at(region).is_provisional;
}

bool CellAgreement::awaits_agreement(const std::string& region) const {
  const CellState& cell = context_.cell_states.at(region);
  return cell.is_provisional && std::ranges::any_of(cell.spec.members, [&](NodeId member) {
           const CellReport* report = exchange_.find_report(member);
           return report && !report->is_from_older_release;
         });
}

bool CellAgreement::has_lost_quorum_to_other_regions(const CellSpec& cell) const {
  const auto has_other_regions = [&](NodeId member) {
    const CellReport* report = exchange_.find_report(member);
    return report && !exchange_.is_report_missing(member) &&
           std::ranges::any_of(report->cells, [&](const CellState& other) {
             return other.region_digest != context_.cell_map.get_region_digest();
           });
  };
  return std::cmp_greater_equal(std::ranges::count_if(cell.members, has_other_regions),
                                get_recovery_quorum_size(cell));
}

bool CellAgreement::has_former_cell(const std::string& region) const {
  return std::ranges::any_of(former_cells_, [&](const FormerCell& former) {
    return former.expiry > last_check_ &&
           former.state.shares_names_with(context_.cell_states.at(region));
  });
}

bool CellAgreement::has_lost_former_entries(const std::string& region) const {
  const CellState& cell = context_.cell_states.at(region);
  return !cell.is_provisional && std::ranges::any_of(former_cells_, [&](const FormerCell& former) {
    return former.state.shares_names_with(cell) &&
           count_members(former.state.spec, [](NodeId, const CellReport&) { return false; }) >=
               get_quorum_size(former.state.spec);
  });
}

void CellAgreement::publish_report() {
  CellReport report{.is_stored = is_stored_};
  for (const auto& [region, cell] : context_.cell_states) {
    report.cells.push_back(cell);
  }
  for (const FormerCell& former : former_cells_) {
    report.former_cells.push_back(former.state);
  }
  for (const auto& [key, cell] : activated_cells_) {
    report.activated_cells.push_back(cell);
  }
  exchange_.set_local_report(std::move(report));
}

void CellAgreement::save_cells() {
  // Sorted, so that a boot which establishes the stored cells again writes nothing.
  std::map<Bytes, session_proto::CellState> cells;
  const auto add_cell = [&](const CellState& cell) {
    session_proto::CellState encoded;
    to_proto(cell, &encoded);
    cells.emplace(serialize_message(encoded), encoded);
  };
  for (const auto& [region, cell] : context_.cell_states) {
    if (!cell.is_provisional) {
      add_cell(cell);
    }
  }
  for (const FormerCell& former : former_cells_) {
    add_cell(former.state);
  }
  session_proto::StoredCells stored;
  for (const auto& [key, cell] : cells) {
    *stored.add_cells() = cell;
  }
  for (const auto& [key, cell] : activated_cells_) {
    to_proto(cell, stored.add_activated_cells());
  }
  const Bytes value = serialize_message(stored);
  is_stored_ = !is_committing_ && value == stored_value_ && !has_older_release_key_;
  if (is_stored_ || std::exchange(is_committing_, true)) {
    return;
  }
  store_.commit_writes(
      {{std::string(cells_key), value}, {std::string(older_release_key), std::nullopt}},
      [this, value](const Result<void>& result, TimePoint now) {
        is_committing_ = false;
        has_older_release_key_ &= !result;
        stored_value_ = result ? value : Bytes();
        next_commit_ = result ? now : now + commit_retry_delay;
      });
}

void CellAgreement::handle_network_change() {
  exchange_.handle_network_change();
}

void CellAgreement::advance_time(TimePoint now) {
  if (next_commit_ <= now) {
    next_commit_ = never;
    save_cells();
    if (is_stored_) {
      publish_report();
    }
  }
  if (next_check_ <= now) {
    last_check_ = now;
    bool has_provisional_cell = false;
    for (const auto& [region, cell] : context_.cell_states) {
      if (cell.is_provisional) {
        try_establish_cell(cell, now);
      }
      has_provisional_cell |= cell.is_provisional;
      if (cell.is_provisional && has_member_without_report(cell.spec)) {
        unconfirmed_regions_.push_back(region);
      }
    }
    expire_former_cells(now);
    next_check_ = has_provisional_cell || !former_cells_.empty()
                      ? now + context_.config.heartbeat_interval
                      : never;
  }
  exchange_.advance_time(now);
}

TimePoint CellAgreement::get_next_wakeup() const {
  return std::min({next_check_, next_commit_, exchange_.get_next_wakeup()});
}

}  // namespace zephyr
