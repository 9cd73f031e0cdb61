#include "simulator/fault_campaign.h"

#include <spdlog/spdlog.h>

#include "base/metrics_buffer.h"
#include "simulator/fault_injector.h"
#include "simulator/random_scenario.h"
#include "simulator/simulated_moderator.h"
#include "simulator/simulated_publisher.h"
#include "simulator/simulated_viewers.h"
#include "simulator/topology_changer.h"

namespace zephyr {
namespace {

constexpr int round_count = 2;
constexpr Duration fault_phase_duration = 12s;
/// Covers the longest hold-down of a flapping link and the repair that follows.
constexpr Duration recovery_timeout = 90s;
constexpr Duration poll_interval = 500ms;
constexpr Duration replay_timeout = 30s;
/// Each stream is listed at this interval, at the nodes in turn.
constexpr Duration listing_interval = 1s;
constexpr Duration short_retention_age = 10s;

SimulationConfig make_simulation_config(const NodeCoreConfig& node_config, RandomSource& random) {
  SimulationConfig config{.node = node_config,
                          .max_disk_latency = random.draw_duration(1ms, 300ms),
                          .step_interval = 2ms,
                          .snapshot_interval = 3s};
  config.node.storage.scrub_pause = 5s;
  config.node.storage.replacement_delay = random.draw_chance(50) ? 3s : 30s;
  config.node.storage.max_queued_bytes =
      random.draw_chance(50) ? 50'000 : StorageConfig().max_queued_bytes;
  // The few small streams of a campaign fill these lanes, and a pause fills these mailboxes.
  config.node.backbone.shards = {
      .shard_count = 1 + random.draw_index(4),
      .max_lane_bps = random.draw_chance(50) ? 20e3 : ShardConfig().max_lane_bps,
      .max_mailbox_size = random.draw_chance(50) ? 64 : ShardConfig().max_mailbox_size};
  config.node.backbone.channel.key_lifetime_bits = 8;
  if (random.draw_chance(40)) {
    // Retransmissions never reach this target, so every lossy link gets a code across paths.
    config.node.backbone.forwarding.path_code_residual_loss = 1e-100;
    config.node.backbone.forwarding.min_burst_duration = 10ms;
  }
  return config;
}

class FaultCampaign final : public SimulationListener {
 public:
  FaultCampaign(uint64_t seed, const NodeCoreConfig& node_config, Duration promised_retention_age,
                bool changes_topology = false, bool moderates_streams = false)
      : changes_topology_(changes_topology),
        moderates_streams_(moderates_streams),
        random_(seed),
        scenario_(generate_random_scenario(random_)),
        nodes_(scenario_.list_nodes()),
        simulation_(make_simulation_config(node_config, random_), scenario_, seed, *this),
        checker_(promised_retention_age),
        injector_(scenario_, simulation_, checker_, random_),
        viewers_(simulation_, checker_) {
    for (const char* name : {"region0.first", "region1.second", "unprefixed"}) {
      publishers_.emplace_back(get_value_or_throw(StreamName::parse(name)),
                               PublisherId{publishers_.size() << 32}, nodes_, simulation_, checker_,
                               random_);
    }
  }

  CampaignResult run_rounds() {
    CampaignResult result;
    try {
      run_client_tick();
      run_listing_tick();
      for (int round = 0; round < round_count; ++round) {
        wait_for_recovery();
        run_fault_phase();
      }
      wait_for_recovery();
      count_recovered_packets();
      is_listing_ = false;
      replay_after_site_loss();
    } catch (const std::exception& error) {
      result.violation =
          fmt::format("at {} s: {}", to_seconds(simulation_.get_time()), error.what());
    }
    result.counters = counters_;
    result.counters.acknowledged_segment_count = checker_.get_acknowledgements().size();
    for (const SimulatedPublisher& publisher : publishers_) {
      result.counters.deleted_segment_count +=
          checker_.get_listing_checker(publisher.get_name().get_id()).get_deleted_count();
    }
    result.counters.configuration_commit_count = changer_.get_commit_count();
    result.counters.confirmed_moderation_count = moderator_.get_confirmed_count();
    result.counters.simulated_time = simulation_.get_time();
    result.trace_hash = simulation_.get_trace_hash();
    return result;
  }

  void handle_core_event(NodeId node, const CoreEvent& event) override {
    counters_.accepted_session_count += std::holds_alternative<ClaimAccepted>(event) ? 1 : 0;
    counters_.delivered_frame_count += std::holds_alternative<FrameDelivered>(event) ? 1 : 0;
    const auto* fetched = std::get_if<SegmentFetched>(&event);
    counters_.replayed_segment_count += fetched != nullptr && fetched->bytes ? 1 : 0;
    const auto* listed = std::get_if<SegmentsListed>(&event);
    counters_.listing_count += listed != nullptr && listed->segments ? 1 : 0;
    for (SimulatedPublisher& publisher : publishers_) {
      publisher.handle_core_event(event);
    }
    viewers_.handle_core_event(node, event);
    moderator_.handle_core_event(event);
  }

  void handle_node_exit(NodeId node) override {
    for (SimulatedPublisher& publisher : publishers_) {
      publisher.handle_node_exit(node);
    }
    viewers_.handle_node_exit(node);
    moderator_.handle_node_exit(node);
  }

 private:
  void run_client_tick() {
    changer_.check_documents();
    for (SimulatedPublisher& publisher : publishers_) {
      publisher.send_frames();
    }
    simulation_.schedule_action(simulation_.get_time() + SimulatedPublisher::frame_interval,
                                [this] { run_client_tick(); });
  }

  void run_listing_tick() {
    if (!is_listing_) {
      return;
    }
    for (const SimulatedPublisher& publisher : publishers_) {
      viewers_.start_listing(nodes_[listing_node_index_++ % nodes_.size()], publisher.get_name());
    }
    // The turn would otherwise give each stream the same nodes if their number is a multiple of 3.
    listing_node_index_ += nodes_.size() % publishers_.size() == 0 ? 1 : 0;
    simulation_.schedule_action(simulation_.get_time() + listing_interval,
                                [this] { run_listing_tick(); });
  }

  void run_fault_phase() {
    spdlog::info("{:.3f} s: the faults start", to_seconds(simulation_.get_time()));
    const Duration end_time = simulation_.get_time() + fault_phase_duration;
    const size_t fault_percent = 5 + random_.draw_index(25);
    while (simulation_.get_time() < end_time) {
      const NodeId node = random_.draw_element(nodes_);
      SimulatedPublisher& publisher = publishers_[random_.draw_index(publishers_.size())];
      if (random_.draw_chance(fault_percent)) {
        injector_.inject_fault();
        ++counters_.fault_count;
      } else if (random_.draw_chance(35)) {
        publisher.switch_session();
      } else if (random_.draw_chance(85)) {
        const RenditionIndex rendition = random_.draw_chance(30) ? 1 : 0;
        viewers_.set_subscribed(node, publisher.get_name().derive_rendition_name(rendition),
                                random_.draw_chance(75));
      } else {
        viewers_.start_replay(node, publisher.get_name(), 10, false);
      }
      if (changes_topology_ && random_.draw_chance(10)) {
        changer_.change_topology();
      }
      if (moderates_streams_ && random_.draw_chance(30)) {
        moderator_.send_random_request(publisher.get_name());
      }
      if (injector_.has_lost_data()) {
        viewers_.allow_incomplete_listings();
      }
      simulation_.run_for(random_.draw_duration(5ms, 500ms));
    }
    injector_.end_faults();
  }

  /// Returns what has not recovered since `start_time`, or nothing.
  std::optional<std::string> find_recovery_problem(Duration start_time) {
    for (const NodeId node : nodes_) {
      if (!simulation_.find_core(node)->is_healthy() || simulation_.is_paused(node)) {
        return fmt::format("node {} is not healthy", format_node(node));
      }
      const NetworkView& view = simulation_.find_core(node)->get_backbone().get_network_view();
      for (const NodeId peer : nodes_) {
        if (!view.find_node_status(peer)) {
          return fmt::format("node {} does not reach {}", format_node(node), format_node(peer));
        }
      }
    }
    if (auto problem = changer_.find_unfinished_change()) {
      return problem;
    }
    if (auto problem = moderator_.settle_requests()) {
      return problem;
    }
    for (const SimulatedPublisher& publisher : publishers_) {
      const std::string& name = publisher.get_name().get_text();
      const std::optional<Epoch> epoch = publisher.find_current_epoch();
      if (!epoch || !publisher.is_acknowledged_until(start_time)) {
        return fmt::format("{} has {}", name, epoch ? "unacknowledged segments" : "no session");
      }
      for (const RenditionIndex rendition : {0, 1}) {
        const StreamName stream = publisher.get_name().derive_rendition_name(rendition);
        if (const auto node = viewers_.find_stalled_viewer(stream.get_id(), *epoch)) {
          return fmt::format("the viewer of {} at {} receives no frames", stream.get_text(),
                             format_node(*node));
        }
      }
    }
    return find_missing_copy();
  }

  std::optional<std::string> find_missing_copy() {
    std::map<SegmentId, std::set<std::string_view>> regions;
    for (const NodeId node : nodes_) {
      for (const auto& [location, entry] : simulation_.get_segment_disk(node).get_snapshot()) {
        if (verify_segment(entry.bytes.get_span())) {
          regions[entry.record.id].insert(scenario_.get_site(node.site).region);
        }
      }
    }
    for (const auto& [id, acknowledgement] : checker_.get_acknowledgements()) {
      if (checker_.get_listing_checker(id.stream).may_be_deleted(id, simulation_.get_time())) {
        continue;
      }
      if (regions[id].empty()) {
        throw_error("durability: no disk has segment {}, acknowledged at {} s",
                    format_segment_id(id), to_seconds(acknowledgement.time));
      }
      if (regions[id].size() == 1) {
        return fmt::format("segment {}, acknowledged at {} s, is stored only in {}",
                           format_segment_id(id), to_seconds(acknowledgement.time),
                           *regions[id].begin());
      }
    }
    return std::nullopt;
  }

  void wait_for_recovery() {
    const Duration start_time = simulation_.get_time();
    wait_until_absent([&] { return find_recovery_problem(start_time); }, recovery_timeout);
  }

  void count_recovered_packets() {
    MetricsBuffer metrics;
    for (const NodeId node : nodes_) {
      simulation_.collect_metrics(node, metrics);
    }
    counters_.recovered_packet_count =
        static_cast<uint64_t>(metrics.sum_values("path_code_recovered_packets_total"));
  }

  void replay_after_site_loss() {
    const SiteId lost_site = random_.draw_element(nodes_).site;
    spdlog::info("{:.3f} s: kill {} and replay", to_seconds(simulation_.get_time()),
                 scenario_.get_site(lost_site).name);
    std::vector<NodeId> survivors;
    for (const NodeId node : nodes_) {
      node.site == lost_site ? simulation_.kill_node(node) : survivors.push_back(node);
    }
    for (SimulatedPublisher& publisher : publishers_) {
      publisher.end_stream();
      viewers_.start_replay(random_.draw_element(survivors), publisher.get_name(), 100, true);
    }
    const auto find_pending_request = [&]() -> std::optional<std::string> {
      const size_t count = viewers_.get_pending_request_count();
      return count == 0 ? std::nullopt
                        : std::optional(fmt::format("{} replay requests are unanswered", count));
    };
    wait_until_absent(find_pending_request, replay_timeout);
  }

  void wait_until_absent(const std::function<std::optional<std::string>()>& find_problem,
                         Duration timeout) {
    const Duration end_time = simulation_.get_time() + timeout;
    while (const std::optional<std::string> problem = find_problem()) {
      if (simulation_.get_time() >= end_time) {
        throw_error("liveness: after {} s without a fault, {}", to_seconds(timeout), *problem);
      }
      spdlog::debug("{:.3f} s: {}", to_seconds(simulation_.get_time()), *problem);
      simulation_.run_for(poll_interval);
    }
  }

  [[nodiscard]] std::string format_node(NodeId node) const {
    return scenario_.make_topology().format_node(node);
  }

  bool changes_topology_;
  bool moderates_streams_;
  RandomSource random_;
  const Scenario scenario_;
  const std::vector<NodeId> nodes_;
  Simulation simulation_;
  SafetyChecker checker_;
  FaultInjector injector_;
  TopologyChanger changer_{scenario_, simulation_, random_};
  SimulatedModerator moderator_{nodes_, simulation_, checker_, random_};
  SimulatedViewers viewers_;
  std::deque<SimulatedPublisher> publishers_;
  CampaignCounters counters_;
  bool is_listing_ = true;
  size_t listing_node_index_ = 0;
};

}  // namespace

CampaignCounters& CampaignCounters::operator+=(const CampaignCounters& other) {
  fault_count += other.fault_count;
  accepted_session_count += other.accepted_session_count;
  delivered_frame_count += other.delivered_frame_count;
  acknowledged_segment_count += other.acknowledged_segment_count;
  replayed_segment_count += other.replayed_segment_count;
  listing_count += other.listing_count;
  deleted_segment_count += other.deleted_segment_count;
  recovered_packet_count += other.recovered_packet_count;
  configuration_commit_count += other.configuration_commit_count;
  confirmed_moderation_count += other.confirmed_moderation_count;
  simulated_time += other.simulated_time;
  return *this;
}

CampaignResult run_fault_campaign(uint64_t seed, const NodeCoreConfig& node_config,
                                  bool changes_topology) {
  return FaultCampaign(seed, node_config, StorageConfig().retention_age, changes_topology)
      .run_rounds();
}

CampaignResult run_moderation_campaign(uint64_t seed, const NodeCoreConfig& node_config,
                                       bool changes_topology) {
  return FaultCampaign(seed, node_config, StorageConfig().retention_age, changes_topology,
                       /*moderates_streams=*/true)
      .run_rounds();
}

CampaignResult run_retention_campaign(uint64_t seed) {
  return FaultCampaign(seed, {.storage = {.retention_age = short_retention_age}},
                       short_retention_age)
      .run_rounds();
}

}  // namespace zephyr
