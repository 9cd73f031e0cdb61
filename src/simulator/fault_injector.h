#pragma once

#include "simulator/random_source.h"
#include "simulator/safety_checker.h"
#include "simulator/simulation.h"

namespace zephyr {

/// Applies random faults that overlap without limit, except that between two calls of `end_faults`
/// only one site loses durable data: that is the limit within which acknowledged segments survive.
class FaultInjector {
 public:
  FaultInjector(const Scenario& scenario, Simulation& simulation, SafetyChecker& checker,
                RandomSource& random);

  /// Starts one fault, which ends by itself or with `end_faults`.
  void inject_fault();
  void end_faults();

  /// A disk has lost data since the last `end_faults`.
  [[nodiscard]] bool has_lost_data() const { return lossy_site_.has_value(); }

 private:
  void crash_nodes();
  void roll_back_disks();
  void corrupt_segments();
  void fill_disk();
  void pause_nodes();
  void pause_thread();
  void partition_sites();
  void isolate_node();
  void degrade_link();
  void queue_node_datagrams();
  void skew_clock_rate();

  /// Records that the directions of `links` differ in delay. The result ends that.
  std::function<void()> mark_asymmetric(const std::vector<size_t>& links);
  void check_clock_assumptions();
  void start_dead_nodes(const std::vector<NodeId>& nodes);
  /// One node, one site or, rarely, a random subset or all of the nodes.
  std::vector<NodeId> draw_nodes();
  /// The nodes of the one site that may lose data.
  std::vector<NodeId> draw_lossy_nodes();
  /// Logs the fault, and runs `undo` after a random time or at `end_faults`.
  void register_fault(std::string_view description, const std::vector<NodeId>& nodes,
                      std::function<void()> undo);

  const Scenario& scenario_;
  const std::vector<NodeId> nodes_;
  Simulation& simulation_;
  SafetyChecker& checker_;
  RandomSource& random_;
  /// The drift that clock faults set.
  const double drift_ppm_;
  /// By site: when a node last booted.
  std::map<SiteId, Duration> boot_times_;
  /// The indexes of the links whose directions currently have different delays.
  std::multiset<size_t> asymmetric_links_;
  Duration asymmetry_end_time_{};
  /// The nodes whose clocks have `extreme_drift_ppm`.
  std::set<NodeId> drifting_nodes_;
  std::optional<SiteId> lossy_site_;
  std::map<uint64_t, std::function<void()>> undo_functions_;
  uint64_t next_fault_id_ = 0;
};

}  // namespace zephyr
