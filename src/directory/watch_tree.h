#pragma once

#include <array>
#include <optional>
#include <vector>

#include "topology/network_view.h"

namespace zephyr {

/// The working links as adjacency lists.
class SiteGraph {
 public:
  struct Neighbor {
    SiteId site{};
    Duration base_delay{};

    bool operator==(const Neighbor&) const = default;
  };

  SiteGraph() = default;
  explicit SiteGraph(std::span<const WorkingLink> links);

  [[nodiscard]] std::span<const Neighbor> get_neighbors(SiteId site) const {
    const size_t slot = std::to_underlying(site);
    return std::span(neighbors_).subspan(offsets_[slot], offsets_[slot + 1] - offsets_[slot]);
  }
  /// The number of sites that have a neighbor.
  [[nodiscard]] size_t get_site_count() const { return site_count_; }

  bool operator==(const SiteGraph&) const = default;

 private:
  std::vector<Neighbor> neighbors_;
  /// By site id: the index of its first neighbor.
  std::array<uint16_t, max_site_count + 2> offsets_{};
  size_t site_count_ = 0;
};

SiteGraph build_site_graph(const NetworkView& view);

/// The tree along which watches travel to one root site. Nodes with the same view compute the same
/// tree. It follows base delay, and no site has more than `max_child_count` children.
class WatchTree {
 public:
  static constexpr uint8_t max_child_count = 8;

  WatchTree(const SiteGraph& graph, SiteId root);

  /// Empty for the root and for a site that cannot reach it.
  [[nodiscard]] std::optional<SiteId> find_parent(SiteId site) const {
    return vertices_[std::to_underlying(site)].parent;
  }

  [[nodiscard]] uint8_t get_child_count(SiteId site) const {
    return vertices_[std::to_underlying(site)].child_count;
  }

 private:
  struct Vertex {
    std::optional<SiteId> parent;
    uint8_t child_count = 0;
  };

  std::array<Vertex, max_site_count + 1> vertices_;
};

}  // namespace zephyr
