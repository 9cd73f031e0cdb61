#pragma once

#include <map>

#include "simulator/random_source.h"
#include "simulator/simulation.h"

namespace zephyr {

/// An operator who changes the topology at random nodes, whatever faults are in force.
class TopologyChanger {
 public:
  /// The references outlive the object.
  TopologyChanger(const Scenario& scenario, Simulation& simulation, RandomSource& random)
      : nodes_(scenario.list_nodes()), simulation_(simulation), random_(random) {}

  /// Replaces a registrar or changes a link's capacity, by `apply` or by a reload.
  void change_topology();
  /// Throws if two nodes have ever had different documents of one version.
  void check_documents();
  /// Requires running nodes. Returns nothing once they all have one complete configuration.
  [[nodiscard]] std::optional<std::string> find_unfinished_change() const;
  /// The versions that have been committed after the first.
  [[nodiscard]] size_t get_commit_count() const;

 private:
  [[nodiscard]] const Configuration* find_configuration(NodeId node) const;

  std::vector<NodeId> nodes_;
  Simulation& simulation_;
  RandomSource& random_;
  /// By version.
  std::map<uint64_t, Configuration> documents_;
};

}  // namespace zephyr
