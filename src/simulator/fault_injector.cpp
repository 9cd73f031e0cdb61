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
      &FaultInjector::crash_nodes,      &FaultInjector::roll_back_disks,
      &FaultInjector::corrupt_segments, &FaultInjector::fill_disk,
      &FaultInjector::pause_nodes,      &FaultInjector::partition_sites,
      &FaultInjector::isolate_node,     &FaultInjector::degrade_link,
      &FaultInjector::skew_clock_rate};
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
      settling_end_times_[node.site] = simulation_.get_time() + settling_time;
    }
  }
  check_clock_assumptions();
}

void FaultInjector::check_clock_assumptions() {
  if (std::ranges::any_of(asymmetric_sites_, [&](SiteId site) {
        return settling_end_times_[site] > simulation_.get_time();
      })) {
    checker_.stop_checking_deadlines();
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

void FaultInjector::partition_sites() {
  const std::vector<NodeId> nodes = draw_nodes();
  SiteSet side;
  for (const NodeId node : nodes) {
    side.insert(node.site);
  }
  const bool cuts_outgoing = random_.draw_chance(75);
  const bool cuts_incoming = !cuts_outgoing || random_.draw_chance(66);
  const auto set_failed = [this, side, cuts_outgoing, cuts_incoming](bool is_failed) {
    for (DirectionIndex direction = 0; direction < 2 * scenario_.links.size(); ++direction) {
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
  const DirectionIndex direction = random_.draw_index(2 * scenario_.links.size());
  const SiteId source = scenario_.get_source_site(direction);
  const SiteId destination = scenario_.get_destination_site(direction);
  LinkModel& link = simulation_.get_link(source, destination);
  const LinkConditions original = scenario_.links[direction / 2].conditions;
  LinkConditions degraded = original;
  degraded.loss_percent = random_.draw_real(0, 60);
  degraded.jitter_ms = to_milliseconds(random_.draw_duration(1ms, 600ms));
  degraded.reorder_percent = random_.draw_real(0, 50);
  link.set_conditions(degraded);
  std::vector<std::multiset<SiteId>::iterator> ends;
  if (from_milliseconds(degraded.jitter_ms) > max_asymmetry) {
    ends = {asymmetric_sites_.insert(source), asymmetric_sites_.insert(destination)};
    check_clock_assumptions();
  }
  const auto restore_link = [this, &link, original, ends] {
    link.set_conditions(original);
    for (const auto end : ends) {
      asymmetric_sites_.erase(end);
    }
  };
  register_fault(fmt::format("set {:.0f}% loss and {:.0f} ms jitter between", degraded.loss_percent,
                             degraded.jitter_ms),
                 {{source}, {destination}}, restore_link);
}

void FaultInjector::skew_clock_rate() {
  const NodeId node = random_.draw_element(nodes_);
  const double drift_ppm = random_.draw_chance(50) ? drift_ppm_ : -drift_ppm_;
  simulation_.get_clock(node).set_drift(drift_ppm, simulation_.get_time());
  if (drift_ppm_ == extreme_drift_ppm) {
    checker_.stop_checking_deadlines();
  }
  register_fault(fmt::format("set a drift of {} ppm at", drift_ppm), {node}, [this, node] {
    simulation_.get_clock(node).set_drift(0, simulation_.get_time());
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
