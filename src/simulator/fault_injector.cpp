#include "simulator/fault_injector.h"

#include <spdlog/spdlog.h>

namespace zephyr {
namespace {

constexpr Duration min_fault_duration = 20ms;
/// Longer than every timeout of the session protocol but that of orphans.
constexpr Duration max_fault_duration = 8s;
/// Two such clocks stay within the 5% that `SessionConfig::lease_wait_factor` allows.
constexpr double extreme_drift_ppm = 23'000;
/// Half of a delay difference becomes clock offset error, which the deadline margin must cover.
constexpr Duration max_asymmetry = 2 * (frame_deadline - relay_frame_deadline);
/// Covers a channel's handshake and the first measurement of its clock offset.
constexpr Duration settling_time = 3s;
/// Up to this length, half of a queue is within the deadline.
constexpr Duration max_queue_delay = 2 * relay_frame_deadline;

}  // namespace

FaultInjector::FaultInjector(const Scenario& scenario, Simulation& simulation,
                             SafetyChecker& checker, RandomSource& random)
    : scenario_(scenario),
      nodes_(scenario.list_nodes()),
      simulation_(simulation),
      checker_(checker),
      random_(random),
      drift_ppm_(random.draw_chance(30) ? extreme_drift_ppm
                                        : SimulationConfig().max_clock_drift_ppm) {}

void FaultInjector::inject_fault() {
  static constexpr std::array faults{
      &FaultInjector::crash_nodes,          &FaultInjector::roll_back_disks,
      &FaultInjector::corrupt_segments,     &FaultInjector::fill_disk,
      &FaultInjector::pause_nodes,          &FaultInjector::partition_sites,
      &FaultInjector::isolate_node,         &FaultInjector::degrade_link,
      &FaultInjector::queue_node_datagrams, &FaultInjector::skew_clock_rate,
      &FaultInjector::pause_thread};
  (this->*random_.draw_element(faults))();
}

void FaultInjector::end_faults() {
  for (const auto& [id, undo] : std::exchange(undo_functions_, {})) {
    undo();
  }
  lossy_site_.reset();
}

void FaultInjector::crash_nodes() {
  const std::vector<NodeId> nodes = draw_nodes();
  for (const NodeId node : nodes) {
    simulation_.kill_node(node);
  }
  register_fault("kill", nodes, [this, nodes] { start_dead_nodes(nodes); });
}

void FaultInjector::roll_back_disks() {
  const std::vector<NodeId> nodes = draw_lossy_nodes();
  const DiskState disk = random_.draw_chance(50) ? DiskState::stale : DiskState::empty;
  for (const NodeId node : nodes) {
    simulation_.restart_node(node, disk);
    simulation_.kill_node(node);
  }
  register_fault(disk == DiskState::stale ? "roll back the disk of" : "erase the disk of", nodes,
                 [this, nodes] { start_dead_nodes(nodes); });
}

void FaultInjector::start_dead_nodes(const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) {
    if (simulation_.find_core(node) == nullptr) {
      simulation_.restart_node(node);
      boot_times_[node.site] = simulation_.get_time();
    }
  }
  check_clock_assumptions();
}

std::function<void()> FaultInjector::mark_asymmetric(const std::vector<size_t>& links) {
  asymmetric_links_.insert(links.begin(), links.end());
  check_clock_assumptions();
  return [this, links] {
    for (const size_t link : links) {
      asymmetric_links_.erase(asymmetric_links_.find(link));
    }
    asymmetry_end_time_ = simulation_.get_time();
    simulation_.schedule_action(asymmetry_end_time_ + settling_time, [this] {
      if (asymmetric_links_.empty() &&
          simulation_.get_time() >= asymmetry_end_time_ + settling_time) {
        checker_.resume_checking_deadlines();
      }
    });
  };
}

void FaultInjector::check_clock_assumptions() {
  // Such a drift cannot be told from a queue that moves to the other direction.
  if (!drifting_nodes_.empty() && !asymmetric_links_.empty()) {
    checker_.stop_checking_deadlines();
  }
  const auto get_uptime = [&](SiteId site) {
    return boot_times_.contains(site) ? simulation_.get_time() - boot_times_[site]
                                      : Duration::max();
  };
  for (const size_t link : asymmetric_links_) {
    const auto [shorter, longer] =
        std::minmax({get_uptime(scenario_.get_source_site(2 * link)),
                     get_uptime(scenario_.get_destination_site(2 * link))});
    // Neither end knows the link's delay if one boots, and the other booted while that one was
    // dead.
    if (shorter < settling_time && longer < settling_time + max_fault_duration) {
      checker_.stop_checking_deadlines();
    }
  }
}

void FaultInjector::corrupt_segments() {
  const NodeId node = random_.draw_element(draw_lossy_nodes());
  MemorySegmentDisk& disk = simulation_.get_segment_disk(node);
  for (const auto& [location, entry] : disk.get_snapshot()) {
    if (random_.draw_chance(10)) {
      disk.corrupt_segment(entry.record.id);
    }
  }
  register_fault("corrupt segments of", {node}, [] {});
}

void FaultInjector::fill_disk() {
  const std::vector<NodeId> nodes = draw_nodes();
  const auto set_full = [this, nodes, includes_metadata = random_.draw_chance(30)](bool is_full) {
    for (const NodeId node : nodes) {
      simulation_.get_segment_disk(node).set_full(is_full);
      simulation_.get_metadata_store(node).set_full(is_full && includes_metadata);
    }
  };
  set_full(true);
  register_fault("fill the disk of", nodes, std::bind_front(set_full, false));
}

void FaultInjector::pause_nodes() {
  const std::vector<NodeId> nodes = draw_nodes();
  const Duration duration = random_.draw_duration(min_fault_duration, max_fault_duration);
  for (const NodeId node : nodes) {
    simulation_.pause_node(node, duration);
  }
  register_fault(fmt::format("pause for {} s", to_seconds(duration)), nodes, [] {});
}

void FaultInjector::pause_thread() {
  const NodeId node = random_.draw_element(nodes_);
  const Duration duration = random_.draw_duration(min_fault_duration, max_fault_duration);
  if (random_.draw_chance(30)) {
    simulation_.pause_storage(node, duration);
    register_fault(fmt::format("pause for {} s the storage actor of", to_seconds(duration)), {node},
                   [] {});
    return;
  }
  const size_t shard = random_.draw_index(simulation_.get_shard_count() + 1);
  const bool is_control = shard == simulation_.get_shard_count();
  if (is_control) {
    simulation_.pause_control(node, duration);
  } else {
    simulation_.pause_shard(node, shard, duration);
  }
  register_fault(fmt::format("pause for {} s {} of", to_seconds(duration),
                             is_control ? "the control part" : fmt::format("shard {}", shard)),
                 {node}, [] {});
}

void FaultInjector::partition_sites() {
  const std::vector<NodeId> nodes = draw_nodes();
  SiteSet side;
  for (const NodeId node : nodes) {
    side.insert(node.site);
  }
  const bool cuts_outgoing = random_.draw_chance(75);
  const bool cuts_incoming = !cuts_outgoing || random_.draw_chance(66);
  const auto set_failed = [this, side, cuts_outgoing, cuts_incoming](bool is_failed) {
    for (DirectionIndex direction = 0; direction < scenario_.get_direction_count(); ++direction) {
      const SiteId source = scenario_.get_source_site(direction);
      const SiteId destination = scenario_.get_destination_site(direction);
      if (side.contains(source) != side.contains(destination) &&
          (side.contains(source) ? cuts_outgoing : cuts_incoming)) {
        simulation_.get_link(source, destination).set_failed(is_failed);
      }
    }
  };
  set_failed(true);
  register_fault(fmt::format("partition (outgoing {}, incoming {}) the sites of", cuts_outgoing,
                             cuts_incoming),
                 nodes, std::bind_front(set_failed, false));
}

void FaultInjector::isolate_node() {
  const NodeId node = random_.draw_element(nodes_);
  simulation_.set_node_isolated(node, true);
  register_fault("isolate", {node}, [this, node] { simulation_.set_node_isolated(node, false); });
}

void FaultInjector::degrade_link() {
  const DirectionIndex direction = random_.draw_index(scenario_.get_direction_count());
  const SiteId source = scenario_.get_source_site(direction);
  const SiteId destination = scenario_.get_destination_site(direction);
  LinkModel& link = simulation_.get_link(source, destination);
  const LinkConditions original = scenario_.links[direction / 2].conditions;
  LinkConditions degraded = original;
  degraded.loss_percent = random_.draw_real(0, 60);
  degraded.loss_burst_ms = random_.draw_chance(30) ? random_.draw_real(1, 60) : 0;
  degraded.jitter_ms = to_milliseconds(random_.draw_duration(1ms, 600ms));
  degraded.reorder_percent = random_.draw_real(0, 50);
  link.set_conditions(degraded);
  const bool is_asymmetric = from_milliseconds(degraded.jitter_ms) > max_asymmetry;
  const auto end_asymmetry =
      mark_asymmetric(is_asymmetric ? std::vector<size_t>{direction / 2} : std::vector<size_t>{});
  const auto restore_link = [&link, original, end_asymmetry] {
    link.set_conditions(original);
    end_asymmetry();
  };
  register_fault(fmt::format("set {:.0f}% loss and {:.0f} ms jitter between", degraded.loss_percent,
                             degraded.jitter_ms),
                 {{source}, {destination}}, restore_link);
}

void FaultInjector::queue_node_datagrams() {
  const NodeId node = random_.draw_element(nodes_);
  const Duration delay = random_.draw_duration(max_asymmetry, max_queue_delay);
  const bool is_outgoing = random_.draw_chance(50);
  const bool reopens_channels = random_.draw_chance(50);
  simulation_.set_node_delay(node, is_outgoing ? delay : 0ms, is_outgoing ? 0ms : delay);
  if (reopens_channels) {
    simulation_.kill_node(node);
    start_dead_nodes({node});
  }
  std::vector<size_t> links;
  for (DirectionIndex direction = 0; direction < scenario_.get_direction_count(); ++direction) {
    if (scenario_.get_source_site(direction) == node.site) {
      links.push_back(direction / 2);
    }
  }
  register_fault(fmt::format("queue for {} s (outgoing {}, restart {}) the datagrams of",
                             to_seconds(delay), is_outgoing, reopens_channels),
                 {node}, [this, node, end_asymmetry = mark_asymmetric(links)] {
                   simulation_.set_node_delay(node, 0ms);
                   end_asymmetry();
                 });
}

void FaultInjector::skew_clock_rate() {
  const NodeId node = random_.draw_element(nodes_);
  const double drift_ppm = random_.draw_chance(50) ? drift_ppm_ : -drift_ppm_;
  simulation_.get_clock(node).set_drift(drift_ppm, simulation_.get_time());
  if (drift_ppm_ == extreme_drift_ppm) {
    drifting_nodes_.insert(node);
    check_clock_assumptions();
  }
  register_fault(fmt::format("set a drift of {} ppm at", drift_ppm), {node}, [this, node] {
    simulation_.get_clock(node).set_drift(0, simulation_.get_time());
    drifting_nodes_.erase(node);
  });
}

std::vector<NodeId> FaultInjector::draw_nodes() {
  const NodeId first = random_.draw_element(nodes_);
  const bool includes_site = random_.draw_chance(50);
  const size_t other_percent = random_.draw_element(std::array{0, 0, 0, 0, 0, 0, 0, 30, 50, 100});
  std::vector<NodeId> nodes;
  std::ranges::copy_if(nodes_, std::back_inserter(nodes), [&](NodeId node) {
    return node == first || (includes_site && node.site == first.site) ||
           random_.draw_chance(other_percent);
  });
  return nodes;
}

std::vector<NodeId> FaultInjector::draw_lossy_nodes() {
  if (!lossy_site_) {
    lossy_site_ = random_.draw_element(nodes_).site;
  }
  std::vector<NodeId> nodes;
  std::ranges::copy_if(nodes_, std::back_inserter(nodes),
                       [&](NodeId node) { return node.site == lossy_site_; });
  return nodes;
}

void FaultInjector::register_fault(std::string_view description, const std::vector<NodeId>& nodes,
                                   std::function<void()> undo) {
  const uint64_t id = next_fault_id_++;
  const Duration time = simulation_.get_time();
  const Duration end_time = time + random_.draw_duration(min_fault_duration, max_fault_duration);
  std::string names;
  for (const NodeId node : nodes) {
    names += fmt::format(" {}/{}", scenario_.get_site(node.site).name, node.index);
  }
  spdlog::info("{:.3f} s to {:.3f} s: {}{}", to_seconds(time), to_seconds(end_time), description,
               names);
  undo_functions_[id] = std::move(undo);
  simulation_.schedule_action(end_time, [this, id] {
    if (const auto entry = undo_functions_.extract(id)) {
      entry.mapped()();
    }
  });
}

}  // namespace zephyr
