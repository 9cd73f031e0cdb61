#pragma once

#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>

#include "relay/core/node_core.h"
#include "simulator/host_network.h"
#include "simulator/simulated_clock.h"
#include "storage/memory_key_value_store.h"
#include "storage/memory_segment_disk.h"
#include "storage/spool/memory_spool_disk.h"
#include "testbed/scenario.h"

namespace zephyr {

struct SimulationConfig {
  NodeCoreConfig node;
  /// Each boot draws a clock offset, and a drift within this bound.
  double max_clock_drift_ppm = 100;
  Duration in_site_delay = 100us;
  /// The pending operations of each disk complete together, after a time drawn from this range.
  Duration min_disk_latency = 500us;
  Duration max_disk_latency = 5ms;
  /// The shortest time between two event loop iterations of a node. Longer ones simulate faster.
  Duration step_interval = 250us;
  /// `DiskState::stale` restores the disk as it was one to two of these intervals before the kill.
  Duration snapshot_interval = 10s;
  /// The deployment has been founded with this part of the scenario's topology; by default, with
  /// all of it. The other nodes do not boot until `restart_node`.
  std::optional<Topology> initial_topology;
};

class SimulationListener {
 public:
  virtual ~SimulationListener() = default;

  /// Called between event loop iterations, so it may call any function of the simulation other
  /// than `run_until` and `run_for`. Each node has one edge worker.
  virtual void handle_core_event(NodeId node, const CoreEvent& event) = 0;

  /// The node's process was killed, and its clients' connections with it.
  virtual void handle_node_exit(NodeId /*node*/) {}
};

/// Runs the `NodeCore` of every node of a scenario on one thread, with virtual time, clocks, links
/// and disks. The same arguments and calls give the same run. While a simulation exists, an abort,
/// such as a failed assertion, prints its seed and time. docs/testing/simulator.md describes the
/// model.
class Simulation {
 public:
  /// Boots every node at time 0. Only the sites and links of `scenario` are used.
  Simulation(const SimulationConfig& config, const Scenario& scenario, uint64_t seed,
             SimulationListener& listener);
  ~Simulation();

  /// Simulation time, which no node can read.
  [[nodiscard]] Duration get_time() const { return time_; }
  [[nodiscard]] uint64_t get_seed() const { return seed_; }
  [[nodiscard]] size_t get_shard_count() const { return config_.node.backbone.shards.shard_count; }
  void run_until(Duration time);
  void run_for(Duration duration) { run_until(time_ + duration); }

  /// Actions with equal times run in call order; a past time means now.
  void schedule_action(Duration time, std::function<void()> action);

  /// The command waits while the node is paused, and is lost if the node is or gets killed.
  void submit_command(NodeId node, EdgeCommand command);

  using CoreTask = std::function<void(NodeCore& core, TimePoint now)>;
  /// The same for a request of the admin API.
  void run_core_task(NodeId node, CoreTask task);

  /// Sets what the running node advertises of its edge, until its next boot.
  void set_accepting_clients(NodeId node, bool is_accepting);

  /// The node's own clock, as for `PublishFrame::ingest_time`.
  [[nodiscard]] TimePoint get_node_time(NodeId node) const;
  [[nodiscard]] SimulatedClock& get_clock(NodeId node);

  /// Loses memory and unsynced writes. No effect on a dead node.
  void kill_node(NodeId node);
  /// Kills the node if it runs, and boots it with a new boot id and clock.
  void restart_node(NodeId node, DiskState disk = DiskState::kept);
  /// Freezes the node; its clock runs and its datagrams queue. No effect on a dead node.
  void pause_node(NodeId node, Duration duration);
  /// Freezes one of the node's shards, as if its thread got no CPU.
  void pause_shard(NodeId node, ShardIndex shard, Duration duration);
  /// The same for the control part, while the shards run.
  void pause_control(NodeId node, Duration duration);
  /// The same for the storage actor.
  void pause_storage(NodeId node, Duration duration);
  /// While set, every datagram from and to the node is lost, also within its site.
  void set_node_isolated(NodeId node, bool is_isolated);
  /// While set, every datagram from `source` to `destination` is lost.
  void set_path_failed(NodeId source, NodeId destination, bool is_failed);
  /// Delays every later datagram from `source` to `destination`.
  void set_path_delay(NodeId source, NodeId destination, Duration delay);
  /// Drops this share of the datagrams from `source` to `destination`.
  void set_path_loss(NodeId source, NodeId destination, double loss_ratio);
  /// Delays every later datagram from and to the node, like a queue in its host's network.
  void set_node_delay(NodeId node, Duration send_delay, Duration receive_delay);
  void set_node_delay(NodeId node, Duration delay) { set_node_delay(node, delay, delay); }
  /// Drops this share of the datagrams from and to the node.
  void set_node_loss(NodeId node, double loss_ratio);
  /// Every later datagram from the node passes `network`, which outlives the simulation.
  void set_host_network(NodeId node, HostNetwork& network);
  /// Applies a link, site or node event now. `skew_clock` does nothing: all cores have one wall
  /// clock.
  void apply_event(const ScenarioEvent& event);

  /// Replaces the node's topology file, and reloads it if the node runs, as SIGHUP does.
  Result<void> reload_topology(NodeId node, const Topology& topology);
  /// As `zephyr topology apply` at a running node. A kill of the node discards `callback`.
  void apply_topology(
      NodeId node, const Topology& topology, bool is_forced = false,
      ConfigurationService::ChangeCallback callback = [](const auto&) {});
  /// Makes the node run with `topology`, also after a boot, and commits nothing. This prolongs the
  /// moment in which the nodes have different versions.
  void override_topology(NodeId node, const Topology& topology);

  /// One direction of a configured link.
  [[nodiscard]] LinkModel& get_link(SiteId from, SiteId to);
  /// Indexed by `DirectionIndex`.
  [[nodiscard]] const std::vector<LinkModel>& get_links() const { return links_; }
  [[nodiscard]] MemoryKeyValueStore& get_metadata_store(NodeId node);
  [[nodiscard]] MemorySegmentDisk& get_segment_disk(NodeId node);
  [[nodiscard]] MemorySpoolDisk& get_spool_disk(NodeId node);

  /// Null while the node is dead.
  [[nodiscard]] const NodeCore* find_core(NodeId node) const;
  /// Of the core, its shards and its storage actor; none while the node is dead.
  void collect_metrics(NodeId node, MetricsSink& sink) const;
  /// The node, or any part of it.
  [[nodiscard]] bool is_paused(NodeId node) const;

  /// A hash of the time, the endpoints and the bytes of every datagram delivered so far.
  [[nodiscard]] uint64_t get_trace_hash() const { return trace_hash_; }

 private:
  class Node;

  [[nodiscard]] Node& get_node(NodeId node) const;
  void boot_node(Node& node, LocalConfiguration local);
  void step_node(Node& node);
  /// Returns the shards that run in this step, in a random order.
  std::vector<ShardIndex> draw_running_shards(const Node& node);
  void deliver_datagrams(Node& node, std::span<const ShardIndex> running_shards, TimePoint now);
  void step_control(Node& node, TimePoint now);
  void step_storage(Node& node, TimePoint now);
  /// Draws the completion times of the disk operations that the step has started.
  void schedule_disk_completions(Node& node);
  void request_step(Node& node, Duration time);
  MutableByteSpan transmit_datagram(const Node& source, NodeId destination, size_t size);
  void take_disk_snapshots();

  SimulationConfig config_;
  uint64_t seed_;
  SimulationListener& listener_;
  std::mt19937_64 random_;
  Duration time_{};
  /// By site id, then node index.
  std::vector<std::vector<std::unique_ptr<Node>>> nodes_;
  std::vector<LinkModel> links_;
  absl::flat_hash_map<std::pair<SiteId, SiteId>, DirectionIndex> link_indexes_;
  std::multimap<Duration, std::function<void()>> actions_;
  /// The next event loop iteration of each running node.
  std::set<std::pair<Duration, NodeId>> steps_;
  /// Takes the bytes of dropped datagrams.
  Bytes discard_buffer_;
  uint64_t datagram_count_ = 0;
  uint64_t trace_hash_ = 0;
};

}  // namespace zephyr
