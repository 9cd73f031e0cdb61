#include "topology/cell_map.h"

#include <fmt/format.h>

#include <algorithm>
#include <cassert>
#include <cmath>
#include <ranges>
#include <set>

#include "base/byte_codec.h"
#include "base/digest.h"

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
  const bool is_unchanged =
      removed_count == 0 && added_count == 0 && next.version >= current.version;
  const bool has_one_new_member = added_count == 1 && removed_count <= 1 && retained_count > 0 &&
                                  next.version > current.version;
  return (is_unchanged || has_one_new_member) && next.members.size() <= max_cell_size;
}

Result<void> validate_cell_change(const CellSpec& current, const CellSpec& next,
                                  const Topology& topology) {
  if (is_single_step(current, next)) {
    return {};
  }
  return make_error(
      "the cell of region \"{}\" has {}; list those members in the "
      "topology's cells, or raise the version and add or replace exactly one member (a cell has "
      "at most {} members, and a sole member cannot be replaced); any other change needs a stop "
      "of every relay",
      current.region, format_cell(current, topology), max_cell_size);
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

CellMap::CellMap(const Topology& topology) {
  assert(!topology.sites.empty());
  std::set<std::string> regions;
  for (const SiteSpec& site : topology.sites) {
    regions.insert(site.region);
  }
  for (const CellSpec& cell : topology.cells) {
    regions.insert(cell.region);
  }
  for (const std::string& region : regions) {
    const auto configured = std::ranges::find(topology.cells, region, &CellSpec::region);
    cells_.push_back(configured != topology.cells.end() ? *configured
                                                        : derive_cell(topology, region));
    const Digest digest = compute_sha256(to_byte_span(region));
    region_hashes_.push_back(ByteReader(digest).read_uint<8>());
  }
}

void CellMap::set_cell(const CellSpec& cell) {
  *std::ranges::find(cells_, cell.region, &CellSpec::region) = cell;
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
  for (const NodeId member : rank_cell_members(cell, name.get_main_id())) {
    if (is_member_recovered(cell, member, view)) {
      return member;
    }
  }
  return std::nullopt;
}

Result<void> CellMap::validate_regions(const CellMap& next) const {
  if (region_hashes_ != next.region_hashes_) {
    return make_error(
        "the set of regions changed, which moves stream names between cells; stop every relay "
        "before adding or removing a region");
  }
  return {};
}

Result<void> CellMap::validate_live_members(const CellSpec& next, const NetworkView& view) const {
  const CellSpec& current = *std::ranges::find(cells_, next.region, &CellSpec::region);
  size_t recovered_count = 0;
  std::vector<std::string> unavailable_labels;
  for (const NodeId member : next.members) {
    const bool is_retained = is_cell_member(current, member);
    if (is_retained && is_member_recovered(current, member, view)) {
      ++recovered_count;
    } else if (is_retained || !view.find_node_status(member)) {
      unavailable_labels.push_back(is_retained ? view.get_topology().format_node(member)
                                               : "the new member");
    }
  }
  // Recovery also completes from all other members, recovered or not.
  const bool are_all_live = std::ranges::all_of(
      next.members, [&](NodeId member) { return view.find_node_status(member).has_value(); });
  if (std::ranges::is_permutation(current.members, next.members) || are_all_live ||
      (recovered_count >= get_recovery_quorum_size(next) &&
       next.members.size() - unavailable_labels.size() >= get_quorum_size(next))) {
    return {};
  }
  return make_error(
      "version {} of the cell of region \"{}\" would have no quorum, because these members are "
      "down or have not recovered: {}; start them first, or replace a member that is down",
      next.version, next.region, fmt::join(unavailable_labels, ", "));
}

}  // namespace zephyr
