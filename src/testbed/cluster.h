#pragma once

#include <map>
#include <memory>
#include <set>

#include "auth/publish_token.h"
#include "base/clock.h"
#include "testbed/cluster_layout.h"
#include "testbed/emulator/emulator_process.h"
#include "testbed/node_disk.h"
#include "testbed/port_reservation.h"

namespace zephyr {

struct ClusterOptions {
  /// Holds the secret, the topologies, and each node's configuration, log and data.
  std::filesystem::path state_directory;
  HostOptions hosts;
  /// If set, the cluster secret is copied from it; otherwise a missing one is generated.
  std::filesystem::path secret_file;
  /// If set, the native ports accept only TLS, with the PEM certificate and key in this file.
  std::filesystem::path certificate_file;
  /// `KEY=VALUE`, passed to every relay.
  std::vector<std::string> relay_settings;
  /// If set, each node runs this executable until its first restart.
  std::filesystem::path initial_executable;
  /// If false, linked sites exchange packets directly, and link events have no effect.
  bool uses_emulator = true;
  /// A longer tick saves wake-ups, and adds up to its length to each hop's delay.
  Duration emulator_tick_interval = LinkEmulator::default_tick_interval;
  /// The nodes whose disks are copied periodically, for restarts with `disk = "stale"`.
  std::set<NodeId> snapshot_nodes;
};

/// The relay processes of this machine, and the emulator of the links that leave them.
/// Use it from one thread; the processes end with that thread.
class Cluster {
 public:
  static constexpr Duration start_timeout = 60s;
  /// A common tolerance of server oscillators.
  static constexpr int64_t max_clock_drift_ppm = 50;

  /// Starts the processes. `scenario` must outlive the cluster.
  Cluster(const Scenario& scenario, ClusterOptions options);
  ~Cluster();

  /// Waits until every local relay's `/healthz` answers 200, and it reaches every quorum. Throws if
  /// a relay exits, at `deadline`, and on a shutdown signal. With `accepts_unhealthy`, any answer
  /// suffices at `deadline`.
  void wait_until_ready(TimePoint deadline, bool accepts_unhealthy = false);

  /// Writes `cluster.json`, now and after each restart.
  void write_description();

  /// Applies the part of a link, site, node or clock event that concerns this machine.
  void apply_event(const ScenarioEvent& event);

  /// Ends pauses, copies disks and notices exits. Call it every few milliseconds.
  void update_nodes();

  /// The sum over the local node's processes so far, ended ones included.
  ProcessUsage measure_usage(NodeId id);

  /// The local nodes that are neither dead nor paused.
  [[nodiscard]] std::vector<NodeId> list_running_nodes() const;
  /// These take a local node. The id is that of its latest process.
  [[nodiscard]] pid_t get_pid(NodeId node) const { return nodes_.at(node).last_pid; }
  [[nodiscard]] const std::filesystem::path& get_node_directory(NodeId node) const {
    return nodes_.at(node).directory;
  }
  /// One description for each relay that ended without being killed.
  [[nodiscard]] const std::vector<std::string>& get_crashes() const { return crashes_; }
  [[nodiscard]] const ClusterLayout& get_layout() const { return layout_; }
  /// With the nodes' real addresses.
  [[nodiscard]] const Topology& get_topology() const { return topology_; }
  /// Null without an emulator.
  [[nodiscard]] EmulatorProcess* get_emulator() { return emulator_.get(); }

 private:
  static constexpr std::string_view wall_offset_file_name = "wall-offset-ms";

  struct Node {
    explicit Node(const std::filesystem::path& path) : directory(path), disk(path) {}

    std::filesystem::path directory;
    NodeDisk disk;
    /// Null while the node is dead.
    std::unique_ptr<ChildProcess> process;
    ProcessUsage ended_usage;
    pid_t last_pid = 0;
    TimePoint death_time;
    std::optional<TimePoint> resume_time;
    /// Set while the node drains for a graceful restart.
    std::optional<DiskState> restart_disk;
    double wall_offset_ms = 0;
  };

  void start_emulator_and_write_topologies();
  void write_node_config(NodeId id, const Node& node) const;
  void start_node(Node& node, const std::string& executable);
  void restart_node(NodeId id, Node& node, DiskState disk);
  void reap_node(Node& node);
  void apply_node_event(const ScenarioEvent& event, NodeId id, Node& node);

  const Scenario& scenario_;
  PortReservation ports_;
  ClusterLayout layout_;
  ClusterOptions options_;
  Topology topology_;
  Clock clock_;
  std::unique_ptr<EmulatorProcess> emulator_;
  std::map<NodeId, Node> nodes_;
  std::vector<std::string> crashes_;
  bool has_description_ = false;
};

}  // namespace zephyr
