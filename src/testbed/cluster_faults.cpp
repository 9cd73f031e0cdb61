#include <spdlog/spdlog.h>

#include <csignal>

#include "base/executable_paths.h"
#include "base/file_io.h"
#include "testbed/cluster.h"

// This file kills, pauses and restarts a cluster's nodes; cluster.cpp configures and starts them.

namespace zephyr {

void Cluster::apply_event(const ScenarioEvent& event) {
  if (emulator_ && !event.directions.empty()) {
    emulator_->apply_event(event);
  }
  // A site's nodes die together, before the wait for any one of them.
  for (auto& [id, node] : nodes_) {
    if ((event.is_kill_event() || event.is_restart_event()) && !event.is_graceful && node.process &&
        std::ranges::count(event.nodes, id) != 0) {
      node.process->send_signal(SIGKILL);
    }
  }
  for (const NodeId id : event.nodes) {
    if (const auto entry = nodes_.find(id); entry != nodes_.end()) {
      apply_node_event(event, id, entry->second);
    }
  }
  if (event.is_restart_event() && has_description_) {
    write_description();
  }
}

void Cluster::apply_node_event(const ScenarioEvent& event, NodeId id, Node& node) {
  if (event.type == EventType::skew_clock) {
    node.wall_offset_ms += event.offset_ms;
    write_file_atomically(node.directory / wall_offset_file_name,
                          fmt::format("{}\n", node.wall_offset_ms));
  } else if (event.is_pause_event()) {
    if (node.process) {
      node.process->send_signal(SIGSTOP);
      node.resume_time = std::max(node.resume_time, {clock_.get_time() + event.duration});
    }
  } else if (event.is_graceful && node.process) {
    node.process->send_signal(SIGTERM);
    node.restart_disk = event.disk;
  } else {
    reap_node(node);
    if (event.is_restart_event()) {
      restart_node(id, node, event.disk);
    }
  }
}

void Cluster::restart_node(NodeId id, Node& node, DiskState disk) {
  spdlog::info("restarting {} with {}", topology_.format_node(id),
               node.disk.replace_data(disk, node.death_time));
  start_node(node, get_relay_executable());
}

void Cluster::update_nodes() {
  const TimePoint now = clock_.get_time();
  for (auto& [id, node] : nodes_) {
    if (!node.process) {
      continue;
    }
    if (node.restart_disk && node.process->has_exited() && node.process->has_succeeded()) {
      const DiskState disk = *node.restart_disk;
      reap_node(node);
      restart_node(id, node, disk);
      if (has_description_) {
        write_description();
      }
    } else if (node.process->has_exited()) {
      crashes_.push_back(
          fmt::format("relay {} {}", topology_.format_node(id), node.process->describe_exit()));
      spdlog::error("{}", crashes_.back());
      reap_node(node);
      continue;
    }
    if (node.resume_time && now >= *node.resume_time) {
      node.resume_time.reset();
      node.process->send_signal(SIGCONT);
    }
    if (options_.snapshot_nodes.contains(id)) {
      node.disk.update_snapshots(now);
    }
  }
}

void Cluster::reap_node(Node& node) {
  node.restart_disk.reset();
  if (node.process) {
    node.ended_usage.add_usage(node.process->measure_usage());
    node.process.reset();
    node.resume_time.reset();
    node.death_time = clock_.get_time();
  }
}

}  // namespace zephyr
