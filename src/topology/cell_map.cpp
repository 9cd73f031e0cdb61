#include "topology/cell_map.h"

#include <fmt/format.h>

#include <algorithm>
#include <cassert>
#include <cmath>
#include <ranges>
#include <set>

#include "topology/short_digest.h"

namespace zephyr {
namespace {

constexpr size_t large_cell_size = 5;
constexpr size_t small_cell_size = 3;

uint64_t compute_rank(NodeId member, StreamId stream) {
  return mix_bits(std::to_underlying(stream) ^ mix_bits(pack_node_id(member) + uint64_t{1}));
}

CellSpec derive_cell(const Topology& topology, const std::string& region) {
  struct Candidate {
    bool is_borrowed = false;
    /// Rounded, so that hosts with different math libraries derive the same order.
    int64_t total_distance_km = 0;
    SiteId site{};

    auto operator<=>(const Candidate&) const = default;
  };
  std::vector<Candidate> candidates;
  for (const SiteSpec& site : topology.sites) {
    Candidate candidate{.is_borrowed = site.region != region, .site = site.id};
    for (const SiteSpec& other : topology.sites) {
      if (other.region == region) {
        candidate.total_distance_km += std::llround(
            compute_distance_km(site.latitude, site.longitude, other.latitude, other.longitude));
      }
    }
    candidates.push_back(candidate);
  }
  std::ranges::sort(candidates);

  size_t size = candidates.size() < small_cell_size ? 1 : small_cell_size;
  if (candidates.size() >= large_cell_size && !candidates[large_cell_size - 1].is_borrowed) {
    size = large_cell_size;
  }
  CellSpec cell{.region = region, .version = 0};
  for (const Candidate& candidate : std::span(candidates).first(size)) {
    cell.members.push_back({candidate.site, 0});
  }
  std::ranges::sort(cell.members);
  return cell;
}

}  // namespace

std::string format_cell(const CellSpec& cell, const Topology& topology) {
  std::vector<std::string> labels;
  labels.reserve(cell.members.size());
  for (const NodeId member : cell.members) {
    labels.push_back(topology.format_node(member));
  }
  return fmt::format("version {} and members {}", cell.version, fmt::join(labels, ", "));
}

bool is_single_step(const CellSpec& current, const CellSpec& next) {
  const auto retained_count = static_cast<size_t>(std::ranges::count_if(
      current.members, [&](NodeId member) { return is_cell_member(next, member); }));
  const size_t removed_count = current.members.size() - retained_count;
  const size_t added_count = next.members.size() - retained_count;
  return next.term == current.term && added_count <= 1 && removed_count <= 1 && retained_count > 0;
}

bool is_cell_member(const CellSpec& cell, NodeId node) {
  return std::ranges::find(cell.members, node) != cell.members.end();
}

std::vector<NodeId> rank_cell_members(const CellSpec& cell, StreamId stream) {
  std::vector<NodeId> members = cell.members;
  std::ranges::sort(members, std::greater{},
                    [&](NodeId member) { return compute_rank(member, stream); });
  return members;
}

std::vector<NodeId> rank_directory_members(const CellSpec& cell, StreamId stream,
                                           const NetworkView& view) {
  std::vector<NodeId> members = cell.members;
  std::ranges::sort(members, std::greater{}, [&](NodeId member) {
    return std::pair(!view.is_avoided_by_directory(member), compute_rank(member, stream));
  });
  return members;
}

CellMap::CellMap(const Topology& topology) {
  assert(!topology.sites.empty());
  std::set<std::string> regions;
  for (const SiteSpec& site : topology.sites) {
    regions.insert(site.region);
  }
  for (const CellSpec& cell : topology.cells) {
    if (cell.is_hash_target) {
      regions.insert(cell.region);
    } else {
      regions.erase(cell.region);
    }
  }
  for (const std::string& region : regions) {
    const auto configured = std::ranges::find(topology.cells, region, &CellSpec::region);
    set_cell(configured != topology.cells.end() ? *configured : derive_cell(topology, region));
  }
  for (const CellSpec& cell : topology.cells) {
    set_cell(cell);
  }
}

void CellMap::set_cell(const CellSpec& cell) {
  if (const auto known = std::ranges::find(cells_, cell.region, &CellSpec::region);
      known != cells_.end()) {
    *known = cell;
    return;
  }
  cells_.push_back(cell);
  region_hashes_.push_back(compute_short_digest(to_byte_span(cell.region)));
}

uint64_t CellMap::get_region_digest() const {
  uint64_t digest = 0;
  for (size_t index = 0; index < cells_.size(); ++index) {
    digest += cells_[index].is_hash_target ? region_hashes_[index] : 0;
  }
  return digest;
}

const CellSpec& CellMap::get_home_cell(const StreamName& name) const {
  const std::string_view text = name.get_text();
  if (const size_t dot = text.find('.'); dot != std::string_view::npos) {
    const auto cell = std::ranges::find(cells_, text.substr(0, dot), &CellSpec::region);
    if (cell != cells_.end()) {
      return *cell;
    }
  }
  return get_hashed_cell(name);
}

const CellSpec& CellMap::get_hashed_cell(const StreamName& name) const {
  const auto compute_score = [&](size_t index) {
    return std::pair(cells_[index].is_hash_target,
                     mix_bits(std::to_underlying(name.get_main_id()) ^ region_hashes_[index]));
  };
  return cells_[std::ranges::max(std::views::iota(size_t{0}, cells_.size()), {}, compute_score)];
}

uint64_t CellMap::get_cell_mask(const CellSpec& cell) const {
  const auto index = std::ranges::find(cells_, cell.region, &CellSpec::region) - cells_.begin();
  return uint64_t{1} << index % 64;
}

bool CellMap::is_member_recovered(const CellSpec& cell, NodeId member,
                                  const NetworkView& view) const {
  const std::optional<NodeStatus> status = view.find_node_status(member);
  return status && (status->is_registrar_recovered ||
                    (status->recovered_cell_mask & get_cell_mask(cell)) != 0);
}

bool CellMap::has_quorum(const CellSpec& cell, const NetworkView& view) const {
  const auto is_recovered = [&](NodeId member) { return is_member_recovered(cell, member, view); };
  return std::cmp_greater_equal(std::ranges::count_if(cell.members, is_recovered),
                                get_quorum_size(cell));
}

bool CellMap::may_have_unreachable_quorum(const CellSpec& cell, const NetworkView& view) const {
  const auto may_vote = [&](NodeId member) {
    return !view.find_node_status(member) || is_member_recovered(cell, member, view);
  };
  return !has_quorum(cell, view) &&
         std::cmp_greater_equal(std::ranges::count_if(cell.members, may_vote),
                                get_quorum_size(cell));
}

std::optional<NodeId> CellMap::find_root(const StreamName& name, const NetworkView& view) const {
  const CellSpec& cell = get_home_cell(name);
  for (const NodeId member : rank_directory_members(cell, name.get_main_id(), view)) {
    if (is_member_recovered(cell, member, view)) {
      return member;
    }
  }
  return std::nullopt;
}

}  // namespace zephyr
