// Runs a scenario's joins in the simulator, through the edge's subscriptions and the last mile, and
// prints their times. It has no CPU time, faults or recording, so a seed always gives one result.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <numeric>

#include "simulated_phone.h"
#include "testbed/checker/fault_timeline.h"
#include "testbed/load/watch_time.h"

namespace zephyr {
namespace {

/// Scenario time 0, after the nodes have booted.
constexpr Duration start_time = 5s;
constexpr Duration tick_interval = 1ms;
constexpr Duration max_end_reaction_time = 2s;

struct Figures {
  FetchFigures fetches;
  /// By profile.
  std::map<std::string, ViewFigures> views;
  uint64_t link_bytes = 0;
};

class JoinSimulation final : SimulationListener {
 public:
  JoinSimulation(const Scenario& scenario, Figures& figures)
      : scenario_(scenario),
        figures_(figures),
        simulation_({.max_clock_drift_ppm = 0, .step_interval = 500us}, scenario, scenario.seed,
                    *this) {
    for (const NodeId node : scenario.list_nodes()) {
      edges_.try_emplace(node, simulation_, node);
    }
    for (const PublisherPlan& plan : workload_.get_publishers()) {
      const StreamName name = *StreamName::parse(workload_.format_stream_name(plan.stream));
      sources_.emplace_back(simulation_, scenario.get_stream_group(plan.stream), plan, name,
                            start_time);
      for (RenditionIndex rendition = 0; rendition < max_rendition_count; ++rendition) {
        ingest_sites_[get_rendition_id(name.get_id(), rendition)] = plan.edge.site;
      }
    }
    for (ViewerPlan& plan : plans_) {
      simulation_.schedule_action(start_time + plan.start_time, [&] { add_phone(plan); });
    }
  }

  void run_scenario() {
    while (simulation_.get_time() < start_time + scenario_.duration) {
      simulation_.run_for(tick_interval);
      for (SimulatedPhone& phone : phones_) {
        phone.advance_time();
      }
      for (auto& [node, edge] : edges_) {
        edge.advance_time();
      }
    }
    for (const LinkModel& link : simulation_.get_links()) {
      figures_.link_bytes += link.get_counters().ip_bytes;
    }
  }

 private:
  void handle_core_event(NodeId node, const CoreEvent& event) override {
    SimulatedEdge& edge = edges_.at(node);
    const auto record_leg = [&](StreamId stream) {
      const double delay_ms = timeline_.get_phases()[0]
                                  .get_paths(ingest_sites_.at(stream))
                                  .delay_ms[std::to_underlying(node.site)];
      edge.record_fetch_leg(event, from_milliseconds(2 * delay_ms), figures_.fetches);
    };
    if (const auto* issued = std::get_if<TicketIssued>(&event)) {
      sources_[std::to_underlying(issued->publisher)].handle_ticket(*issued);
    } else if (const auto* accepted = std::get_if<ClaimAccepted>(&event)) {
      sources_[std::to_underlying(accepted->publisher)].handle_acceptance();
    } else if (const auto* request = std::get_if<KeyframeRequested>(&event)) {
      sources_[std::to_underlying(request->publisher)].handle_keyframe_request();
    } else if (const auto* delivered = std::get_if<FrameDelivered>(&event)) {
      record_leg(delivered->frame->stream);
    } else if (const auto* fetched = std::get_if<ReferenceFramesFetched>(&event)) {
      record_leg(fetched->frames[0]->stream);
    }
    edge.handle_event(event);
  }

  void add_phone(ViewerPlan& plan) {
    const ViewerGroup& group = scenario_.viewers.at(plan.viewer_group_index.value());
    const LastMileProfile profile = group.profile_index
                                        ? scenario_.profiles[*group.profile_index]
                                        : LastMileProfile{"none", {.round_trip_ms = 0.2}};
    SimulatedPhone& phone = phones_.emplace_back(simulation_, edges_.at(plan.edge), profile,
                                                 plan.random(), figures_.views[profile.name]);
    open_view(phone, group, plan.stream, PrefetchMode::none);
    start_view(phone, plan, /*is_first=*/true);
  }

  void open_view(SimulatedPhone& phone, const ViewerGroup& group, StreamIndex stream,
                 PrefetchMode prefetch) {
    const PublisherGroup& publishers = scenario_.get_stream_group(stream);
    const uint32_t first = (stream - publishers.first_stream) / group.room_size * group.room_size;
    std::vector<const SimulatedSource*> sources;
    for (uint32_t index = first; index < std::min(first + group.room_size, publishers.count);
         ++index) {
      sources.push_back(&sources_[publishers.first_stream + index]);
    }
    phone.open_view(
        sources,
        {.uses_fast_start = group.uses_fast_start, .uses_catch_up = true, .prefetch = prefetch});
  }

  /// Schedules the next view as the testbed's viewers do.
  void start_view(SimulatedPhone& phone, ViewerPlan& plan, bool is_first) {
    phone.start_view();
    const ViewerGroup& group = scenario_.viewers[*plan.viewer_group_index];
    Duration end_time = simulation_.get_time();
    if (group.first_group_index && is_first) {
      end_time = std::max(end_time, sources_[plan.stream].get_stop_time()) +
                 plan.random.draw_duration(max_end_reaction_time);
    } else if (group.has_measured_watch_time) {
      end_time += compute_measured_watch_time(plan.random.draw_real(0, 1));
    } else if (group.mean_watch) {
      end_time += from_seconds(
          std::exponential_distribution(1 / to_seconds(*group.mean_watch))(plan.random));
    } else {
      return;
    }
    const Duration lead = group.prefetch == PrefetchMode::none ? 0ms : group.prefetch_lead;
    simulation_.schedule_action(end_time - lead, [&, end_time] {
      open_view(phone, group, workload_.draw_stream(*plan.viewer_group_index, plan.random),
                group.prefetch);
      simulation_.schedule_action(end_time, [&] { start_view(phone, plan, /*is_first=*/false); });
    });
  }

  const Scenario& scenario_;
  Figures& figures_;
  Workload workload_{scenario_};
  FaultTimeline timeline_{scenario_};
  std::vector<ViewerPlan> plans_ = workload_.plan_viewers([](NodeId /*edge*/) { return true; });
  Simulation simulation_;
  std::map<NodeId, SimulatedEdge> edges_;
  std::deque<SimulatedSource> sources_;
  absl::flat_hash_map<StreamId, SiteId> ingest_sites_;
  std::deque<SimulatedPhone> phones_;
};

void print_distribution(std::string_view name, const DurationHistogram& histogram) {
  fmt::print("{:26} {:6} {:5} {:5} {:5} {:5}\n", name, histogram.get_count(),
             histogram.get_quantile(0.5) / 1ms, histogram.get_quantile(0.95) / 1ms,
             histogram.get_quantile(0.99) / 1ms, histogram.get_maximum() / 1ms);
}

void print_figures(const Figures& figures) {
  fmt::print("{:26} {:>6} {:>5} {:>5} {:>5} {:>5}\n", "ms", "count", "p50", "p95", "p99", "max");
  print_distribution("fetch: round trip", figures.fetches.round_trip);
  print_distribution("fetch: first frame beyond", figures.fetches.first_frame_excess);
  print_distribution("fetch: group after that", figures.fetches.group_delay);
  print_distribution("fetch: total", figures.fetches.total);
  DurationHistogram all_joins;
  for (const auto& [profile, views] : figures.views) {
    all_joins.merge_histogram(views.join);
    print_distribution("join: " + profile, views.join);
    print_distribution("swipe: " + profile, views.swipe_join);
  }
  print_distribution("join", all_joins);
  for (const auto& [profile, views] : figures.views) {
    const auto expected_count = static_cast<double>(views.expected_count);
    const double decodable_count =
        std::accumulate(views.decodable_counts.begin(), views.decodable_counts.end(), 0.0);
    fmt::print("{}: decodable video {:.5f}, by rendition {}, downlink bytes per picture {:.0f}\n",
               profile, decodable_count / expected_count, fmt::join(views.decodable_counts, " "),
               static_cast<double>(views.downlink_bytes) / expected_count);
  }
  fmt::print("link MB {}\n", figures.link_bytes / 1'000'000);
}

}  // namespace
}  // namespace zephyr

int main(int argc, char** argv) try {
  using namespace zephyr;
  spdlog::set_level(spdlog::level::warn);
  std::string path;
  std::vector<uint64_t> seeds{1};
  CLI::App application("Runs the joins of a scenario in the simulator.");
  application.add_option("scenario", path, "Scenario file")->required();
  application.add_option("--seeds", seeds, "The figures cover a run with each")->delimiter(',');
  CLI11_PARSE(application, argc, argv);
  Scenario scenario = load_scenario(path);
  Figures figures;
  for (const uint64_t seed : seeds) {
    scenario.seed = seed;
    JoinSimulation(scenario, figures).run_scenario();
  }
  print_figures(figures);
} catch (const std::exception& error) {
  fmt::print(stderr, "join_simulation: {}\n", error.what());
  return 1;
}
