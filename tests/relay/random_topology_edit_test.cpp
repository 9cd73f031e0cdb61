// Random valid and slightly wrong edits, each with one fault or late nodes, lose nothing that was
// confirmed, and the previous topology can be applied again.

#include <gmock/gmock.h>

#include "configuration/change_planner.h"
#include "relay/simulated_workload.h"
#include "simulator/random_source.h"
#include "storage/events/event_service.h"
#include "topology/cell_map.h"

namespace zephyr {
namespace {

/// Three regions of three sites, in a full mesh. No edit removes the first site.
Scenario create_mesh_scenario() {
  constexpr size_t site_count = 9;
  std::string text = R"(name = "edits"
duration_s = 3600
publishers = [{group = "s", count = 4, sites = ["s0"], bitrate_kbps = 20, ramp_s = 0.2}]
)";
  for (size_t site = 0; site < site_count; ++site) {
    text += fmt::format("[[sites]]\nname = 's{}'\nregion = 'r{}'\nlatitude = 0\nlongitude = {}\n",
                        site, site / 3, site + site / 3 * 20);
    for (size_t other = 0; other < site; ++other) {
      text += fmt::format("[[links]]\nsites = ['s{}', 's{}']\ndelay_ms = {}\ncapacity_mbps = 100\n",
                          other, site, site / 3 == other / 3 ? 5 : 40);
    }
  }
  return parse_scenario(text, "edits");
}

class TopologyEditor {
 public:
  /// With `has_limited_data`, two streams are recorded only in region r1, and the event logs have
  /// many pages.
  TopologyEditor(uint64_t seed, bool has_limited_data)
      : random_(seed), has_limited_data_(has_limited_data) {
    for (StreamIndex stream = 0; has_limited_data && stream < 2; ++stream) {
      workload_.set_recording_regions(stream, {"r1"});
    }
    workload_.set_event_observer([this](const CoreEvent& event) {
      if (const auto* segment = std::get_if<SegmentAcknowledged>(&event); segment != nullptr) {
        acknowledged_ids_.insert(segment->id);
      } else if (const auto* listing = std::get_if<SegmentsListed>(&event)) {
        listing_ = *listing;
      }
    });
    workload_.run_until(8s);
    if (has_limited_data) {
      fill_event_logs();
    }
  }

  void run_edit() {
    const std::set<SiteId> previous_sites = sites_;
    Topology previous = get_document().target;
    std::erase_if(previous.cells, [&](const CellSpec&) { return random_.draw_chance(50); });
    const Topology edited = draw_edit();
    const NodeId faulty_node = random_.draw_element(previous.list_nodes());
    const size_t fault = faulty_node == operator_node ? 0 : random_.draw_index(5);
    if (fault == 1) {
      simulation_.kill_node(faulty_node);
      simulation_.run_for(random_.draw_duration(50ms, 5s));
    }
    const std::string refusal = apply_topology(edited);
    SCOPED_TRACE(fmt::format("fault {} at {}; refusal \"{}\"; sites {} after {}", fault,
                             previous.format_node(faulty_node), refusal, edited.format_site_names(),
                             previous.format_site_names()));
    sites_ = refusal.empty() ? sites_ : previous_sites;
    const bool starts_nodes = random_.draw_chance(75);
    simulation_.schedule_action(simulation_.get_time() + random_.draw_duration(50ms, 8s), [&] {
      if (starts_nodes) {
        start_nodes();
      }
    });
    simulation_.run_for(random_.draw_duration(50ms, 4s));
    if (fault == 2) {
      simulation_.kill_node(faulty_node);
    }
    simulation_.set_node_isolated(faulty_node, fault == 3);
    simulation_.run_for(random_.draw_duration(8s, 12s));
    simulation_.set_node_isolated(faulty_node, false);
    if (fault == 1 || fault == 2) {
      simulation_.restart_node(faulty_node, fault == 1 ? DiskState::empty : DiskState::kept);
    }
    if (starts_nodes) {
      ASSERT_NO_FATAL_FAILURE(complete_change());
    }
    if (!starts_nodes || !can_keep_two_copies() || random_.draw_chance(50)) {
      std::string message;
      ASSERT_TRUE(wait_until([&] { return (message = apply_topology(previous)).empty(); }))
          << message;
      sites_ = previous_sites;
      start_nodes();
      ASSERT_NO_FATAL_FAILURE(complete_change());
    }
  }

 private:
  static constexpr NodeId operator_node{SiteId{0}, 0};

  [[nodiscard]] Topology build_topology() const {
    Topology topology = scenario_.make_topology();
    std::erase_if(topology.sites, [&](const SiteSpec& site) { return !sites_.contains(site.id); });
    std::erase_if(topology.links, [&](const LinkSpec& link) {
      return !sites_.contains(link.first) || !sites_.contains(link.second);
    });
    return topology;
  }

  [[nodiscard]] size_t count_limited_sites() const {
    return std::ranges::count_if(sites_,
                                 [](SiteId site) { return std::to_underlying(site) / 3 == 1; });
  }
  [[nodiscard]] bool can_keep_two_copies() const {
    return !has_limited_data_ || count_limited_sites() >= 2;
  }

  void fill_event_logs() {
    constexpr size_t broadcast_count = 4000;
    for (const NodeId node : started_nodes_) {
      simulation_.run_core_task(node, [](NodeCore& core, TimePoint now) {
        for (size_t index = 0; index < broadcast_count; ++index) {
          const StreamName name =
              StreamName::parse(fmt::format("r{}.past{}", index % 2, index)).value();
          for (const StreamState state : {StreamState::live, StreamState::ended}) {
            core.get_storage().get_actor().get_events().add_broadcast_fact(
                name, {.epoch = {1}, .state = state}, now);
          }
        }
      });
    }
    simulation_.run_for(10s);
    check_events();
    EXPECT_GE(event_ids_.size(), 2 * broadcast_count);
  }

  /// Adds and removes sites of one region, and updates `sites_`. Two regions and three sites stay.
  Topology draw_edit() {
    const std::set<SiteId> previous_sites = sites_;
    Topology topology;
    do {
      sites_ = previous_sites;
      const size_t first_site = 3 * random_.draw_index(3);
      for (size_t site = std::max<size_t>(first_site, 1); site < first_site + 3; ++site) {
        if (random_.draw_chance(50) && sites_.erase(static_cast<SiteId>(site)) == 0) {
          sites_.insert(static_cast<SiteId>(site));
        }
      }
      topology = build_topology();
    } while (sites_.size() < 3 || topology.sites.back().region == "r0" ||
             (has_limited_data_ && count_limited_sites() == 0));
    const size_t variant = random_.draw_index(8);
    if (variant == 0) {
      const SiteId site = *std::ranges::find_if(previous_sites.rbegin(), previous_sites.rend(),
                                                [&](SiteId id) { return sites_.contains(id); });
      std::erase_if(topology.links, [&](const LinkSpec& link) {
        return link.first == site || link.second == site;
      });
    } else if (variant <= 2) {
      std::vector<NodeId> nodes = topology.list_nodes();
      while (nodes.size() > 3) {
        std::erase(nodes, NodeId(random_.draw_element(nodes)));
      }
      topology.cells = {{.region = "r0", .members = nodes}};
    }
    return topology;
  }

  [[nodiscard]] const NodeCore& get_core() const { return *simulation_.find_core(operator_node); }
  [[nodiscard]] const Configuration& get_document() const {
    return *get_core().get_configuration().get_local().find_configuration();
  }

  /// Returns the error message, or "" once the change is committed.
  std::string apply_topology(const Topology& topology) {
    std::optional<std::string> message;
    simulation_.apply_topology(
        operator_node, topology, /*is_forced=*/false,
        [&](const Result<uint64_t>& result) { message = result ? "" : result.error().message; });
    while (!message) {
      simulation_.run_for(10ms);
    }
    return *message;
  }

  void start_nodes() {
    const Topology target = get_document().target;
    for (const NodeId node : target.list_nodes()) {
      if (started_nodes_.insert(node).second) {
        simulation_.kill_node(node);
        std::ignore = simulation_.reload_topology(node, target);
        simulation_.restart_node(node, DiskState::empty);
      }
    }
  }

  bool wait_until(const std::function<bool()>& is_done) {
    for (const Duration deadline = simulation_.get_time() + 120s; !is_done();
         simulation_.run_for(500ms)) {
      if (simulation_.get_time() >= deadline) {
        return false;
      }
    }
    return true;
  }

  /// Discards the disks of the removed nodes as soon as the change is complete.
  void complete_change() {
    std::vector<std::string> steps;
    ASSERT_TRUE(wait_until([&] {
      steps = describe_pending_steps(get_document(), get_core().get_backbone().get_network_view());
      return steps.empty();
    })) << testing::PrintToString(steps);
    std::erase_if(started_nodes_, [&](NodeId node) {
      const bool is_removed = get_document().topology.find_node(node) == nullptr;
      if (is_removed) {
        simulation_.kill_node(node);
      }
      return is_removed;
    });
    const size_t acknowledged_count = acknowledged_ids_.size();
    ASSERT_TRUE(wait_until([&] {
      return acknowledged_ids_.size() > acknowledged_count + 8 &&
             std::ranges::all_of(started_nodes_, [&](NodeId node) {
               const NodeCore& core = *simulation_.find_core(node);
               return core.is_healthy() &&
                      (!can_keep_two_copies() ||
                       core.get_storage().get_status().single_region_segment_count == 0);
             });
    })) << "the nodes do not become healthy, acknowledge and repair";
    check_segments();
    check_events();
  }

  void check_segments() {
    std::set<SegmentId> unstored_ids = acknowledged_ids_;
    std::set<SegmentId> unlisted_ids = acknowledged_ids_;
    for (const NodeId node : started_nodes_) {
      EXPECT_EQ(simulation_.find_core(node)->get_storage().get_status().missing_segment_count, 0);
      for (const auto& [location, entry] : simulation_.get_segment_disk(node).get_snapshot()) {
        unstored_ids.erase(entry.record.id);
      }
    }
    ASSERT_EQ(unstored_ids.size(), 0);
    for (StreamIndex stream = 0; stream < 4; ++stream) {
      listing_.reset();
      simulation_.submit_command(
          operator_node, ListSegments{RequestId{stream}, workload_.get_stream_name(stream)});
      ASSERT_TRUE(wait_until([&] { return listing_.has_value(); }));
      ASSERT_TRUE(listing_.value().segments) << listing_.value().segments.error().message;
      for (const SegmentInfo& segment : *listing_.value().segments) {
        unlisted_ids.erase(segment.id);
      }
    }
    EXPECT_EQ(unlisted_ids.size(), 0);
  }

  void check_events() {
    std::set<std::string> ids;
    for (std::optional<EventList> list = EventList{.has_more = true}; list.value().has_more;) {
      const event_pb::Cursor cursor = std::exchange(list, std::nullopt).value().next_cursor;
      simulation_.run_core_task(operator_node, [&](NodeCore& core, TimePoint now) {
        core.get_storage().get_actor().get_events().read_events(
            cursor, 1000, [&](EventList result) { list = std::move(result); }, now);
      });
      ASSERT_TRUE(wait_until([&] { return list.has_value(); }));
      for (const event_pb::Event& event : list.value().events) {
        ids.insert(event.id());
      }
    }
    EXPECT_GE(ids.size(), 4);
    EXPECT_TRUE(std::ranges::includes(ids, std::exchange(event_ids_, ids)));
  }

  RandomSource random_;
  const bool has_limited_data_;
  const Scenario scenario_ = create_mesh_scenario();
  std::set<SiteId> sites_{SiteId{0}, SiteId{1}, SiteId{2}, SiteId{3}, SiteId{4}};
  std::set<NodeId> started_nodes_ = [this] {
    const std::vector<NodeId> nodes = build_topology().list_nodes();
    return std::set(nodes.begin(), nodes.end());
  }();
  SimulatedWorkload workload_{{.node = {.storage = {.replacement_delay = 10s}},
                               .step_interval = 4ms,
                               .initial_topology = build_topology()},
                              scenario_};
  Simulation& simulation_ = workload_.get_simulation();
  std::set<SegmentId> acknowledged_ids_;
  std::set<std::string> event_ids_;
  std::optional<SegmentsListed> listing_;
};

/// `--gtest_shuffle --gtest_repeat=N` runs further seeds.
void run_edit_seeds(uint64_t seed_count, bool has_limited_data) {
  const uint64_t batch =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0;
  for (uint64_t seed = batch * seed_count; seed < (batch + 1) * seed_count; ++seed) {
    TopologyEditor editor(seed, has_limited_data);
    for (int edit = 0; edit < 3; ++edit) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", edit " << edit);
      ASSERT_NO_FATAL_FAILURE(editor.run_edit());
    }
  }
}

TEST(RandomTopologyEditTest, LosesNothingAndCanBeReverted) {
  run_edit_seeds(4, /*has_limited_data=*/false);
}

TEST(RandomTopologyEditTest, LosesNoRegionLimitedSegmentAndNoEventOfLongLogs) {
  run_edit_seeds(2, /*has_limited_data=*/true);
}

}  // namespace
}  // namespace zephyr
