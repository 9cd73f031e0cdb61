#pragma once

#include <array>
#include <optional>
#include <vector>

#include "topology/network_view.h"

namespace zephyr {

/// By site id: each neighbor over a working link, and the link's base delay.
using SiteGraph = std::vector<std::vector<std::pair<SiteId, Duration>>>;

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
