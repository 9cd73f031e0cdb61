#include "simulator/path_fault_campaign.h"

#include <spdlog/spdlog.h>

#include "simulator/random_scenario.h"
#include "simulator/simulated_publisher.h"

namespace zephyr {
namespace {

constexpr size_t stream_count = 8;
constexpr size_t viewers_per_stream = 4;
/// Covers the registrars' recovery and a delayed claim.
constexpr Duration startup_time = 7s;
constexpr Duration min_path_fault_duration = 30s;
constexpr Duration max_path_fault_duration = 40s;
constexpr Duration recovery_time = 8s;
constexpr Duration max_stall = 1s;
/// For a stream to start after its viewer's or its publisher's node has become available.
constexpr Duration max_start_delay = 2s;
/// A simulated publisher delays a claim by up to 3 s, and a registrar that boots is silent for 2 s.
constexpr Duration max_claim_delay = 6s;
/// The site with the faults.
constexpr SiteId target_site{0};

class PathFaultCampaign final : public SimulationListener {
 public:
  explicit PathFaultCampaign(uint64_t seed)
      : random_(seed),
        scenario_(generate_large_site_scenario(random_)),
        nodes_(scenario_.list_nodes()),
        simulation_({.step_interval = 2ms}, scenario_, seed, *this) {
    for (const NodeId node : nodes_) {
      (node.site == target_site ? site_nodes_ : remote_nodes_).push_back(node);
    }
    for (size_t index = 0; index < stream_count; ++index) {
      const NodeId node = draw_client_node();
      const StreamName name = get_value_or_throw(StreamName::parse(fmt::format("stream{}", index)));
      streams_.emplace_back(node, SimulatedPublisher(name, PublisherId{index << 32}, {node},
                                                     simulation_, checker_, random_));
    }
  }

  CampaignResult run_phases(PathFault fault) {
    CampaignResult result;
    try {
      add_viewers();
      run_clients(startup_time + random_.draw_duration(1ms, 1s), false);
      start_fault(fault);
      ++counters_.fault_count;
      const Duration duration =
          random_.draw_duration(min_path_fault_duration, max_path_fault_duration);
      run_clients(duration / 4);
      add_viewers();
      run_clients(duration - duration / 4);
      end_fault();
      run_clients(recovery_time);
      check_recovery();
    } catch (const std::exception& error) {
      result.violation =
          fmt::format("at {} s: {}", to_seconds(simulation_.get_time()), error.what());
    }
    result.counters = counters_;
    result.counters.simulated_time = simulation_.get_time();
    result.trace_hash = simulation_.get_trace_hash();
    return result;
  }

  void handle_core_event(NodeId node, const CoreEvent& event) override {
    for (Stream& stream : streams_) {
      stream.publisher.handle_core_event(event);
    }
    if (const auto* delivered = std::get_if<FrameDelivered>(&event)) {
      ++counters_.delivered_frame_count;
      checker_.check_frame(node, *delivered->frame, simulation_.get_time());
      if (const auto viewer = viewers_.find({node, delivered->frame->stream});
          viewer != viewers_.end()) {
        viewer->second = simulation_.get_time() + max_stall;
      }
    } else if (const auto* reported = std::get_if<GapReported>(&event)) {
      checker_.check_gap(node, reported->gap);
    } else if (const auto* change = std::get_if<ConnectivityChanged>(&event)) {
      spdlog::info("{:.3f} s: {} is {}", to_seconds(simulation_.get_time()), format_node(node),
                   change->is_isolated ? "unavailable" : "available");
    }
  }

  void handle_node_exit(NodeId node) override {
    for (Stream& stream : streams_) {
      stream.publisher.handle_node_exit(node);
    }
    std::erase_if(viewers_, [&](const auto& viewer) { return viewer.first.first == node; });
  }

 private:
  struct Stream {
    NodeId node;
    SimulatedPublisher publisher;
    /// For the publisher to have a session.
    Duration claim_deadline{};
  };

  NodeId draw_client_node() {
    return random_.draw_element(random_.draw_chance(50) ? site_nodes_ : remote_nodes_);
  }

  void add_viewers() {
    for (const Stream& stream : streams_) {
      const StreamName& name = stream.publisher.get_name();
      for (size_t count = 0; count < viewers_per_stream / 2; ++count) {
        const NodeId node = draw_client_node();
        if (simulation_.find_core(node) != nullptr &&
            viewers_.try_emplace({node, name.get_id()}, simulation_.get_time() + max_start_delay)
                .second) {
          checker_.reset_viewer(node, name.get_id());
          simulation_.submit_command(node, SetViewerCount{name, 1});
        }
      }
    }
  }

  /// Removes `count` random nodes from `nodes`, and returns them.
  std::vector<NodeId> take_nodes(std::vector<NodeId>& nodes, size_t count) {
    std::vector<NodeId> taken_nodes;
    while (taken_nodes.size() < count) {
      taken_nodes.push_back(random_.draw_element(nodes));
      std::erase(nodes, taken_nodes.back());
    }
    return taken_nodes;
  }

  void start_fault(PathFault fault) {
    std::vector<NodeId> others = site_nodes_;
    const size_t group_size = 1 + random_.draw_index(site_nodes_.size() / 2);
    switch (fault) {
      case PathFault::node_without_links: {
        std::vector<NodeId> peers = remote_nodes_;
        if (random_.draw_chance(30)) {
          const SiteId site = random_.draw_element(peers).site;
          std::erase_if(peers, [site](NodeId node) { return node.site != site; });
        }
        cut_paths(take_nodes(others, 1), peers);
        break;
      }
      case PathFault::node_pair: {
        const std::vector<NodeId> first = take_nodes(others, 1);
        cut_paths(first, take_nodes(others, 1));
        break;
      }
      case PathFault::split_site: {
        const std::vector<NodeId> group = take_nodes(others, group_size);
        cut_paths(group, others);
        // Of two equal halves, the one with node 0 stays.
        const bool is_group_excluded = group.size() < others.size() || others.front().index == 0;
        excused_nodes_ = is_group_excluded ? group : others;
        break;
      }
      case PathFault::isolated_nodes:
        excused_nodes_ = take_nodes(others, group_size);
        others.insert(others.end(), remote_nodes_.begin(), remote_nodes_.end());
        cut_paths(excused_nodes_, others);
        break;
      case PathFault::dead_nodes:
        kill_adjacent_nodes();
        break;
      case PathFault::random_paths:
        cut_random_paths();
        break;
    }
  }

  /// In one of the two directions, or in both.
  void cut_paths(const std::vector<NodeId>& nodes, const std::vector<NodeId>& peers) {
    const bool cuts_outgoing = random_.draw_chance(75);
    const bool cuts_incoming = !cuts_outgoing || random_.draw_chance(66);
    for (const NodeId node : nodes) {
      for (const NodeId peer : peers) {
        if (cuts_outgoing) {
          cut_path(node, peer);
        }
        if (cuts_incoming) {
          cut_path(peer, node);
        }
      }
    }
  }

  void cut_random_paths() {
    const size_t percent = 3 + random_.draw_index(20);
    for (const NodeId source : nodes_) {
      for (const NodeId destination : nodes_) {
        if (source != destination &&
            (source.site == target_site || destination.site == target_site) &&
            random_.draw_chance(percent)) {
          cut_path(source, destination);
        }
      }
    }
    excused_nodes_ = site_nodes_;
  }

  void cut_path(NodeId source, NodeId destination) {
    spdlog::info("{:.3f} s: cut the path from {} to {}", to_seconds(simulation_.get_time()),
                 format_node(source), format_node(destination));
    simulation_.set_path_failed(source, destination, true);
  }

  void kill_adjacent_nodes() {
    const size_t first = random_.draw_index(site_nodes_.size());
    const size_t count = 1 + random_.draw_index(site_nodes_.size() - 1);
    for (size_t offset = 0; offset < count; ++offset) {
      const NodeId node = site_nodes_[(first + offset) % site_nodes_.size()];
      spdlog::info("{:.3f} s: kill {}", to_seconds(simulation_.get_time()), format_node(node));
      simulation_.kill_node(node);
      excused_nodes_.push_back(node);
    }
  }

  void end_fault() {
    spdlog::info("{:.3f} s: the fault ends", to_seconds(simulation_.get_time()));
    for (const NodeId source : nodes_) {
      for (const NodeId destination : nodes_) {
        simulation_.set_path_failed(source, destination, false);
      }
      if (simulation_.find_core(source) == nullptr) {
        simulation_.restart_node(source);
      }
    }
  }

  void run_clients(Duration duration, bool checks_clients = true) {
    for (const Duration end_time = simulation_.get_time() + duration;
         simulation_.get_time() < end_time;) {
      for (Stream& stream : streams_) {
        stream.publisher.send_frames();
      }
      simulation_.run_for(SimulatedPublisher::frame_interval);
      if (checks_clients) {
        check_availability();
        std::ranges::for_each(streams_, std::bind_front(&PathFaultCampaign::check_stream, this));
      }
    }
  }

  /// False if the node is dead, or has told its clients to move.
  [[nodiscard]] bool is_available(NodeId node) const {
    const NodeCore* core = simulation_.find_core(node);
    return core != nullptr && !core->get_sessions().is_isolated();
  }

  void check_availability() const {
    for (const NodeId node : nodes_) {
      if (!is_available(node) && std::ranges::count(excused_nodes_, node) == 0) {
        throw_error("availability: {} tells its clients to move", format_node(node));
      }
    }
  }

  void check_stream(Stream& stream) {
    const Duration time = simulation_.get_time();
    const StreamName& name = stream.publisher.get_name();
    const bool has_session = stream.publisher.find_current_epoch().has_value();
    if (has_session || !is_available(stream.node)) {
      stream.claim_deadline = time + max_claim_delay;
    } else if (time > stream.claim_deadline) {
      throw_error("stall: {} has no session at {}", name.get_text(), format_node(stream.node));
    }
    for (auto& [key, deadline] : viewers_) {
      if (key.second != name.get_id()) {
        continue;
      }
      if (!has_session || !is_available(stream.node) || !is_available(key.first)) {
        deadline = time + max_start_delay;
      } else if (time > deadline) {
        throw_error("stall: the viewer at {} gets no frame of {} from {}", format_node(key.first),
                    name.get_text(), format_node(stream.node));
      }
    }
  }

  void check_recovery() const {
    for (const NodeId node : nodes_) {
      const NodeCore& core = *simulation_.find_core(node);
      if (!core.is_healthy() ||
          core.get_backbone().get_network_view().get_live_nodes(target_site).size() !=
              site_nodes_.size()) {
        throw_error("liveness: {} is not healthy, or lacks a node of {}", format_node(node),
                    scenario_.get_site(target_site).name);
      }
    }
  }

  [[nodiscard]] std::string format_node(NodeId node) const {
    return fmt::format("{}/{}", scenario_.get_site(node.site).name, node.index);
  }

  RandomSource random_;
  const Scenario scenario_;
  const std::vector<NodeId> nodes_;
  /// Those of `target_site`, and the others.
  std::vector<NodeId> site_nodes_;
  std::vector<NodeId> remote_nodes_;
  /// The nodes that the fault may make unavailable.
  std::vector<NodeId> excused_nodes_;
  Simulation simulation_;
  SafetyChecker checker_;
  std::deque<Stream> streams_;
  /// For each viewer, the time by which it must get its next frame.
  std::map<std::pair<NodeId, StreamId>, Duration> viewers_;
  CampaignCounters counters_;
};

}  // namespace

CampaignResult run_path_fault_campaign(uint64_t seed, PathFault fault) {
  return PathFaultCampaign(seed).run_phases(fault);
}

}  // namespace zephyr
