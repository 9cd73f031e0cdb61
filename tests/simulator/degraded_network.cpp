#include "simulator/degraded_network.h"

#include <fmt/format.h>

#include "simulator/simulation.h"

namespace zephyr {
namespace {

constexpr Duration last_mile_delay = 50ms;
/// An edge sends no older frame to a viewer behind `last_mile_delay`.
constexpr Duration max_timely_frame_age = 400ms;
/// A client leaves an edge whose datagrams pause for this time.
constexpr Duration edge_silence_timeout = 250ms + 2 * last_mile_delay;
/// From a client's decision until its request has reached the next edge, after a handshake.
constexpr Duration reconnection_time = 3 * last_mile_delay;
constexpr Duration failed_edge_avoidance_time = 3s;
constexpr Duration keyframe_request_interval = 500ms;

constexpr size_t streams_per_direction = 6;
constexpr Duration sweep_frame_interval = 33ms;
constexpr uint64_t frames_per_keyframe = 60;
constexpr size_t delta_frame_bytes = 2000;
constexpr size_t keyframe_bytes = 8 * delta_frame_bytes;
constexpr double direction_load_mbps = 3.5;
/// A link model needs a positive capacity.
constexpr double min_capacity_mbps = 1e-4;

constexpr Duration stream_start_time = 4s;
constexpr Duration fault_start_time = 7s;
constexpr Duration fault_step_interval = 10ms;
constexpr Duration observation_duration = 7s;

constexpr std::string_view sweep_scenario = R"(
duration_s = 60
sites = [
  {{name = "sin", region = "asia", latitude = 1, longitude = 104, nodes = {0}}},
  {{name = "cgk", region = "asia", latitude = -6, longitude = 107, nodes = {0}}},
  {{name = "bkk", region = "asia", latitude = 14, longitude = 100, nodes = {0}}},
  {{name = "fra", region = "europe", latitude = 50, longitude = 9, nodes = {0}}},
  {{name = "lon", region = "europe", latitude = 51, longitude = 0, nodes = {0}}},
]
links = [
  {{sites = ["sin", "cgk"], delay_ms = 8, capacity_mbps = 1000}},
  {{sites = ["sin", "bkk"], delay_ms = 13, capacity_mbps = 1000}},
  {{sites = ["cgk", "bkk"], delay_ms = 18, capacity_mbps = 1000}},
  {{sites = ["fra", "bkk"], delay_ms = 90, capacity_mbps = 1000}},
  {{sites = ["lon", "cgk"], delay_ms = 100, capacity_mbps = 1000}},
  {{sites = ["fra", "lon"], delay_ms = 8, capacity_mbps = 1000}},
]
)";

class DegradedNetwork final : SimulationListener {
 public:
  DegradedNetwork(const Degradation& degradation, bool is_traced)
      : degradation_(degradation), is_traced_(is_traced) {
    for (size_t index = 0; index < 2 * streams_per_direction; ++index) {
      const bool is_from_sin = index < streams_per_direction;
      const auto list_edges = [&](std::string_view first, std::string_view second) {
        const auto node = static_cast<NodeIndex>(index % degradation.node_count);
        return std::array{NodeId{get_site(first), node}, NodeId{get_site(second), node}};
      };
      const std::array asian_edges = list_edges("sin", "cgk");
      const std::array european_edges = list_edges("fra", "lon");
      streams_.push_back({.name = *StreamName::parse(fmt::format("asia.stream{}", index))});
      clients_.push_back({.stream = index,
                          .is_publisher = true,
                          .edges = is_from_sin ? asian_edges : european_edges});
      clients_.push_back({.stream = index, .edges = is_from_sin ? european_edges : asian_edges});
      clients_.push_back({.stream = index, .edges = list_edges("cgk", "bkk")});
    }
  }

  DegradationOutcome run_fault() {
    simulation_.run_until(stream_start_time);
    for (Client& client : clients_) {
      connect_client(client, /*is_resumed=*/false);
    }
    for (size_t index = 0; index < streams_.size(); ++index) {
      simulation_.schedule_action(stream_start_time + index * 2ms,
                                  [this, index] { publish_frame(index); });
    }
    simulation_.run_until(fault_start_time);
    outcome_ = {};
    for (Duration time{}; time < degradation_.ramp_duration + observation_duration;
         time += fault_step_interval) {
      if (time <= degradation_.ramp_duration) {
        apply_fault(degradation_.amount * to_seconds(time + fault_step_interval) /
                    to_seconds(degradation_.ramp_duration + fault_step_interval));
      }
      simulation_.run_for(fault_step_interval);
    }
    for (Client& client : clients_) {
      if (!client.is_publisher) {
        record_progress(client, simulation_.get_time(), /*is_decodable=*/true);
      }
    }
    return outcome_;
  }

 private:
  struct Stream {
    StreamName name;
    Bytes ticket;
    uint32_t attempt = 0;
    /// The accepted session, which the publisher uses until the next one is accepted.
    std::optional<std::pair<NodeId, PublisherId>> session;
    FrameSequence next_sequence;
    bool needs_keyframe = false;
  };

  struct Client {
    size_t stream = 0;
    bool is_publisher = false;
    /// The first one is the current edge.
    std::array<NodeId, 2> edges;
    Duration next_move_time{};
    Duration last_frame_time{};
    Duration last_picture_time{};
    Duration last_request_time{};
    std::optional<std::pair<Epoch, FrameSequence>> next_decodable_frame;
  };

  [[nodiscard]] SiteId get_site(std::string_view name) const { return *scenario_.find_site(name); }
  [[nodiscard]] NodeId get_degraded_node() const { return {get_site("sin"), 0}; }
  [[nodiscard]] Duration get_send_delay(NodeId node) const {
    return node == get_degraded_node() ? host_send_delay_ : 0us;
  }
  [[nodiscard]] Duration get_receive_delay(NodeId node) const {
    return node == get_degraded_node() ? host_receive_delay_ : 0us;
  }
  [[nodiscard]] PublisherId get_publisher_id(size_t stream) const {
    return PublisherId{streams_[stream].attempt * streams_.size() + stream};
  }

  void trace_event(std::string_view text) const {
    if (is_traced_) {
      fmt::print("{:6} ms {}\n", (simulation_.get_time() - fault_start_time) / 1ms, text);
    }
  }

  void apply_fault(double amount) {
    using enum DegradedPart;
    switch (degradation_.part) {
      case short_link:
        return degrade_links({"bkk"}, "sin", amount);
      case long_link:
        return degrade_links({"fra"}, "bkk", amount);
      case edge_site:
        return degrade_links({"bkk", "cgk"}, "sin", amount);
      case transit_site:
        return degrade_links({"sin", "cgk", "fra"}, "bkk", amount);
      case node:
        return degrade_node(amount);
    }
  }

  static double compute_capacity_mbps(double lost_percent) {
    return std::max(2 * direction_load_mbps * (1 - lost_percent / 100), min_capacity_mbps);
  }

  void degrade_links(std::initializer_list<std::string_view> neighbors, std::string_view site,
                     double amount) {
    const auto degrade_link = [&](SiteId from, SiteId to) {
      LinkModel& link = simulation_.get_link(from, to);
      LinkConditions conditions =
          healthy_conditions_.try_emplace({from, to}, link.get_conditions()).first->second;
      if (degradation_.kind == DegradationKind::delay) {
        conditions.delay_ms += amount;
      } else if (degradation_.kind == DegradationKind::loss) {
        conditions.loss_percent = amount;
      } else {
        conditions.capacity_mbps = compute_capacity_mbps(amount);
      }
      link.set_conditions(conditions);
    };
    for (const std::string_view neighbor : neighbors) {
      if (degradation_.direction != DegradedDirection::outgoing) {
        degrade_link(get_site(neighbor), get_site(site));
      }
      if (degradation_.direction != DegradedDirection::incoming) {
        degrade_link(get_site(site), get_site(neighbor));
      }
    }
  }

  /// A `HostNetwork` limits only the outgoing direction.
  void degrade_node(double amount) {
    const NodeId node = get_degraded_node();
    const double incoming_amount =
        degradation_.direction != DegradedDirection::outgoing ? amount : 0;
    const double outgoing_amount =
        degradation_.direction != DegradedDirection::incoming ? amount : 0;
    if (degradation_.kind == DegradationKind::delay) {
      const Duration previous_delay =
          std::exchange(host_send_delay_, from_seconds(outgoing_amount / 1000));
      host_receive_delay_ = from_seconds(incoming_amount / 1000);
      simulation_.set_node_delay(node, host_send_delay_, host_receive_delay_);
      if (host_send_delay_ - previous_delay > edge_silence_timeout) {
        move_clients(node, edge_silence_timeout + last_mile_delay);
      }
    } else if (degradation_.kind == DegradationKind::loss) {
      for (const NodeId peer : scenario_.list_nodes()) {
        simulation_.set_path_loss(peer, node, incoming_amount / 100);
        simulation_.set_path_loss(node, peer, outgoing_amount / 100);
      }
    } else if (outgoing_amount > 0) {
      host_network_.capacity_bps = 1e6 * compute_capacity_mbps(outgoing_amount);
      simulation_.set_host_network(node, host_network_);
    }
  }

  /// The clients of `node` decide to leave it after `delay`.
  void move_clients(NodeId node, Duration delay) {
    const Duration decision_time = simulation_.get_time() + delay;
    const bool is_degraded =
        degradation_.part == DegradedPart::node
            ? node == get_degraded_node()
            : degradation_.part == DegradedPart::edge_site && node.site == get_site("sin");
    for (Client& client : clients_) {
      if (client.edges[0] != node || decision_time < client.next_move_time ||
          unavailable_nodes_.contains(client.edges[1])) {
        continue;
      }
      ++(is_degraded ? outcome_.degraded_move_count : outcome_.healthy_move_count);
      client.next_move_time = decision_time + failed_edge_avoidance_time;
      simulation_.schedule_action(decision_time + reconnection_time, [this, &client] {
        std::swap(client.edges[0], client.edges[1]);
        connect_client(client, /*is_resumed=*/true);
      });
    }
  }

  void connect_client(const Client& client, bool is_resumed) {
    Stream& stream = streams_[client.stream];
    if (client.is_publisher && is_resumed) {
      ++stream.attempt;
      send_claim(client.edges[0], client.stream);
    } else if (client.is_publisher) {
      simulation_.submit_command(client.edges[0],
                                 RequestTicket{get_publisher_id(client.stream), stream.name});
    } else {
      update_viewer_count(client.edges[0], client.stream, is_resumed);
      simulation_.submit_command(client.edges[0], RequestKeyframe{stream.name});
      simulation_.schedule_action(simulation_.get_time() + 600ms, [this, client] {
        update_viewer_count(client.edges[1], client.stream, /*is_resumed=*/false);
      });
    }
  }

  void update_viewer_count(NodeId node, size_t stream, bool is_resumed) {
    const auto count = std::ranges::count_if(clients_, [&](const Client& client) {
      return !client.is_publisher && client.stream == stream && client.edges[0] == node;
    });
    simulation_.submit_command(
        node, SetViewerCount{streams_[stream].name, static_cast<uint32_t>(count), is_resumed});
  }

  void send_claim(NodeId node, size_t index) {
    const Stream& stream = streams_[index];
    simulation_.submit_command(node,
                               ClaimStream{get_publisher_id(index),
                                           stream.name,
                                           stream.ticket,
                                           stream.attempt,
                                           {.record = false, .accepts_keyframe_requests = true}});
  }

  void publish_frame(size_t index) {
    Stream& stream = streams_[index];
    const Duration now = simulation_.get_time();
    simulation_.schedule_action(now + sweep_frame_interval,
                                [this, index] { publish_frame(index); });
    if (!stream.session) {
      return;
    }
    const FrameSequence sequence = std::exchange(stream.next_sequence, stream.next_sequence + 1);
    const bool is_keyframe =
        std::exchange(stream.needs_keyframe, false) ||
        (sequence.value + index * frames_per_keyframe / streams_.size()) % frames_per_keyframe == 0;
    const auto [node, publisher] = *stream.session;
    // The frame's age starts at its arrival, which the decode time carries to the viewers.
    simulation_.schedule_action(now + get_receive_delay(node), [=, this] {
      simulation_.submit_command(
          node, PublishFrame{publisher,
                             sequence,
                             simulation_.get_node_time(node),
                             {.is_keyframe = is_keyframe,
                              .decode_time = simulation_.get_time(),
                              .payload = payload_.get_slice(
                                  is_keyframe ? 0 : keyframe_bytes - delta_frame_bytes)}});
    });
  }

  void handle_core_event(NodeId node, const CoreEvent& event) override {
    const auto get_stream_index = [&](PublisherId id) {
      return std::to_underlying(id) % streams_.size();
    };
    const Duration reply_time = simulation_.get_time() + get_send_delay(node) + 2 * last_mile_delay;
    if (const auto* delivery = std::get_if<FrameDelivered>(&event)) {
      for (Client& client : clients_) {
        if (!client.is_publisher &&
            streams_[client.stream].name.get_id() == delivery->frame->stream &&
            std::ranges::count(client.edges, node) > 0) {
          receive_frame(client, node, *delivery->frame);
        }
      }
    } else if (const auto* issued = std::get_if<TicketIssued>(&event)) {
      streams_[get_stream_index(issued->publisher)].ticket = issued->ticket;
      send_claim(node, get_stream_index(issued->publisher));
    } else if (const auto* accepted = std::get_if<ClaimAccepted>(&event)) {
      // The library sends its frames with the claim, and the edge holds them until the acceptance.
      Stream& stream = streams_[get_stream_index(accepted->publisher)];
      stream.session = {node, accepted->publisher};
      stream.next_sequence = {};
      stream.needs_keyframe = true;
      trace_event(fmt::format("{} is accepted", stream.name.get_text()));
    } else if (const auto* request = std::get_if<KeyframeRequested>(&event)) {
      simulation_.schedule_action(reply_time, [this, index = get_stream_index(request->publisher)] {
        streams_[index].needs_keyframe = true;
      });
    } else if (const auto* change = std::get_if<ConnectivityChanged>(&event)) {
      trace_event(fmt::format("{}/{} is {}", scenario_.get_site(node.site).name, node.index,
                              change->is_isolated ? "unavailable" : "available"));
      if (change->is_isolated) {
        unavailable_nodes_.insert(node);
        move_clients(node, get_send_delay(node) + last_mile_delay);
      } else {
        unavailable_nodes_.erase(node);
      }
    }
  }

  void receive_frame(Client& viewer, NodeId node, const Frame& frame) {
    const Duration now = simulation_.get_time();
    const Duration send_time = now + get_send_delay(node);
    const std::pair position(frame.epoch, frame.sequence);
    if (send_time - frame.media.decode_time > max_timely_frame_age ||
        (node != viewer.edges[0] && now > viewer.next_move_time - 2s) ||
        (viewer.next_decodable_frame && position < *viewer.next_decodable_frame)) {
      return;
    }
    const bool is_decodable = frame.media.is_keyframe || position == viewer.next_decodable_frame;
    record_progress(viewer, send_time, is_decodable);
    if (is_decodable) {
      viewer.next_decodable_frame = {frame.epoch, frame.sequence + 1};
    } else if (now >= viewer.last_request_time + keyframe_request_interval) {
      viewer.last_request_time = now;
      simulation_.submit_command(node, RequestKeyframe{streams_[viewer.stream].name});
    }
  }

  void record_progress(Client& viewer, Duration time, bool is_decodable) {
    outcome_.max_frame_stall =
        std::max(outcome_.max_frame_stall, time - std::exchange(viewer.last_frame_time, time));
    if (!is_decodable) {
      return;
    }
    const Duration stall = time - std::exchange(viewer.last_picture_time, time);
    if (stall > outcome_.max_picture_stall) {
      outcome_.max_picture_stall = stall;
      outcome_.stall_end_time = time - fault_start_time;
    }
    if (stall > 700ms && time > fault_start_time) {
      trace_event(fmt::format("{} at {} resumes after {} ms",
                              streams_[viewer.stream].name.get_text(),
                              scenario_.get_site(viewer.edges[0].site).name, stall / 1ms));
    }
  }

  Degradation degradation_;
  bool is_traced_;
  Scenario scenario_ =
      parse_scenario(fmt::format(sweep_scenario, degradation_.node_count), "sweep");
  HostNetwork host_network_{.max_wait = 50ms};
  Simulation simulation_{{.step_interval = 1ms}, scenario_, degradation_.seed, *this};
  SharedBytes payload_{Bytes(keyframe_bytes)};
  std::vector<Stream> streams_;
  std::vector<Client> clients_;
  std::map<std::pair<SiteId, SiteId>, LinkConditions> healthy_conditions_;
  std::set<NodeId> unavailable_nodes_;
  Duration host_send_delay_{};
  Duration host_receive_delay_{};
  DegradationOutcome outcome_;
};

}  // namespace

std::string format_degradation(const Degradation& degradation) {
  return fmt::format("{} {} {} amount={} ramp_ms={} nodes={} seed={}",
                     degraded_part_names.at(std::to_underlying(degradation.part)),
                     degradation_kind_names.at(std::to_underlying(degradation.kind)),
                     degraded_direction_names.at(std::to_underlying(degradation.direction)),
                     degradation.amount, degradation.ramp_duration / 1ms, degradation.node_count,
                     degradation.seed);
}

DegradationOutcome simulate_degradation(const Degradation& degradation, bool is_traced) {
  return DegradedNetwork(degradation, is_traced).run_fault();
}

}  // namespace zephyr
