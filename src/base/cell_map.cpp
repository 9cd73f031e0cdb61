#include "base/cell_map.h"

#include <fmt/format.h>

#include <algorithm>
#include <cassert>
#include <cmath>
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

Result<void> validate_cell_change(const CellSpec& current, const CellSpec& next,
                                  const Topology& topology) {
  const auto retained_count = static_cast<size_t>(std::ranges::count_if(
      current.members, [&](NodeId member) { return is_cell_member(next, member); }));
  const size_t removed_count = current.members.size() - retained_count;
  const size_t added_count = next.members.size() - retained_count;
  const bool is_unchanged =
      removed_count == 0 && added_count == 0 && next.version >= current.version;
  const bool is_single_step = added_count == 1 && removed_count <= 1 && retained_count > 0 &&
                              next.version > current.version;
  if ((is_unchanged || is_single_step) && next.members.size() <= max_cell_size) {
    return {};
  }
  std::vector<std::string> labels;
  labels.reserve(current.members.size());
  for (const NodeId member : current.members) {
    labels.push_back(topology.format_node(member));
  }
  return make_error(
      "the cell of region \"{}\" has version {} and members {}; list those members in the "
      "topology's cells, or raise the version and add or replace exactly one member (a cell has "
      "at most {} members, and a sole member cannot be replaced)",
      current.region, current.version, fmt::join(labels, ", "), max_cell_size);
}

}  // namespace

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

std::optional<CellSpec> CellMap::adopt_cell(const CellSpec& cell) {
  const auto current = std::ranges::find(cells_, cell.region, &CellSpec::region);
  if (current == cells_.end() || cell.version <= current->version) {
    return std::nullopt;
  }
  return std::exchange(*current, cell);
}

const CellSpec& CellMap::get_home_cell(const StreamName& name) const {
  const std::string_view text = name.get_text();
  if (const size_t dot = text.find('.'); dot != std::string_view::npos) {
    const auto cell = std::ranges::find(cells_, text.substr(0, dot), &CellSpec::region);
    if (cell != cells_.end()) {
      return *cell;
    }
  }
  const auto highest = std::ranges::max_element(region_hashes_, {}, [&](uint64_t region_hash) {
    return mix_bits(std::to_underlying(name.get_main_id()) ^ region_hash);
  });
  return cells_[highest - region_hashes_.begin()];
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

std::optional<NodeId> CellMap::find_root(const StreamName& name, const NetworkView& view) const {
  const CellSpec& cell = get_home_cell(name);
  for (const NodeId member : rank_cell_members(cell, name.get_main_id())) {
    if (is_member_recovered(cell, member, view)) {
      return member;
    }
  }
  return std::nullopt;
}

Result<void> CellMap::validate_change(const Topology& next) const {
  const CellMap next_map(next);
  if (region_hashes_ != next_map.region_hashes_) {
    return make_error(
        "the set of regions changed, which moves stream names between cells; stop every relay "
        "before adding or removing a region");
  }
  for (size_t index = 0; index < cells_.size(); ++index) {
    if (auto result = validate_cell_change(cells_[index], next_map.cells_[index], next); !result) {
      return result;
    }
  }
  return {};
}

}  // namespace zephyr
