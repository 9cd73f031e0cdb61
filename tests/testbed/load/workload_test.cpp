#include "testbed/load/workload.h"

#include <gmock/gmock.h>

#include "testbed/history_fixture.h"
#include "testbed/load/synthetic_payload.h"

namespace zephyr {
namespace {

using testing::ElementsAre;

Scenario parse_workload(std::string_view tables) {
  const std::string_view topology =
      triangle_scenario.substr(0, triangle_scenario.find("publishers"));
  return parse_scenario(std::string(topology) + std::string(tables), "test.toml");
}

bool select_every_node(NodeId /*node*/) {
  return true;
}

TEST(WorkloadTest, MachinesPartitionTheSameViewers) {
  const Scenario scenario = parse_workload(R"(
publishers = [{group = "live", count = 20}]
viewers = [{group = "live", count = 300, ramp_s = 5}])");
  const std::vector<ViewerPlan> all_plans = Workload(scenario).plan_viewers(select_every_node);
  size_t plan_count = 0;
  for (const NodeId machine : scenario.list_nodes()) {
    for (const ViewerPlan& plan :
         Workload(scenario).plan_viewers([&](NodeId node) { return node == machine; })) {
      const ViewerPlan& expected = all_plans.at(plan.viewer_id);
      EXPECT_EQ(std::tie(plan.edge, plan.stream, plan.start_time),
                std::tie(machine, expected.stream, expected.start_time));
      ++plan_count;
    }
  }
  EXPECT_EQ(plan_count, 300);
}

TEST(WorkloadTest, DrawsStreamsByZipfPopularity) {
  const Scenario scenario = parse_workload(R"(
publishers = [{group = "other", count = 2}, {group = "live", count = 3}]
viewers = [{group = "live", count = 11000, zipf_exponent = 1}])");
  std::array<double, 5> viewer_counts{};
  for (const ViewerPlan& plan : Workload(scenario).plan_viewers(select_every_node)) {
    ++viewer_counts.at(plan.stream);
  }
  EXPECT_THAT(viewer_counts,
              testing::Pointwise(testing::DoubleNear(200), {0, 0, 6000, 3000, 2000}));
}

TEST(WorkloadTest, PlansClientEventsForTheFirstClients) {
  const Scenario scenario = parse_workload(R"(
publishers = [{group = "live", count = 3, sites = ["sin"]}]
viewers = [{group = "live", count = 3}]
events = [
  {at_s = 1, type = "stall_viewers", group = "live", count = 2, duration_s = 2},
  {at_s = 2, type = "stall_viewers", group = "live", count = 1, duration_s = 3},
  {at_s = 4, type = "switch_publisher", group = "live", count = 2, to_sites = ["sin", "fra"]}])");
  const Workload workload(scenario);
  const std::vector<ViewerPlan> viewers = workload.plan_viewers(select_every_node);
  EXPECT_THAT(viewers[0].read_pauses, ElementsAre(TimeRange{1s, 5s}));
  EXPECT_THAT(viewers[1].read_pauses, ElementsAre(TimeRange{1s, 3s}));
  EXPECT_THAT(viewers[2].read_pauses, ElementsAre());
  EXPECT_EQ(workload.get_publishers()[1].switches.at(0).edge.site, scenario.find_site("fra"));
  EXPECT_TRUE(workload.get_publishers()[2].switches.empty());
  EXPECT_EQ(workload.format_stream_name(1), "asia.live-1");
}

TEST(SyntheticPayloadTest, DetectsEveryKindOfDifference) {
  constexpr StreamIndex stream = 3;
  const std::array positions{SessionPosition{1, {900}}, SessionPosition{2, {4}}};
  Frame frame{.epoch = {.attempt = 2}, .sequence = {4}, .media = {.decode_time = 1s}};
  frame.media.payload = make_synthetic_payload(stream, frame.media, positions, 100'000);
  ASSERT_EQ(frame.media.payload.size(), 100'000);
  EXPECT_TRUE(verify_synthetic_payload(stream, frame));
  EXPECT_FALSE(verify_synthetic_payload(stream + 1, frame));

  const auto verify_changed = [&](const auto& change) {
    Frame copy = frame;
    Bytes bytes = to_bytes(frame.media.payload.get_span());
    change(copy, bytes);
    copy.media.payload = SharedBytes(std::move(bytes));
    return verify_synthetic_payload(stream, copy);
  };
  EXPECT_FALSE(verify_changed([](Frame& copy, Bytes&) { copy.sequence = {900}; }));
  EXPECT_FALSE(verify_changed([](Frame& copy, Bytes&) { copy.epoch.attempt = 1; }));
  EXPECT_FALSE(verify_changed([](Frame& copy, Bytes&) { copy.media.is_keyframe = true; }));
  EXPECT_FALSE(verify_changed([](Frame& copy, Bytes&) { copy.media.decode_time = 2s; }));
  EXPECT_FALSE(verify_changed([](Frame&, Bytes& bytes) { bytes.pop_back(); }));
  EXPECT_FALSE(verify_changed([](Frame&, Bytes& bytes) { bytes.clear(); }));
  for (const size_t offset : {0, 2, 7, 20, 70'000, 99'999}) {
    EXPECT_FALSE(verify_changed([&](Frame&, Bytes& bytes) { bytes[offset] ^= 1; })) << offset;
  }
}

}  // namespace
}  // namespace zephyr
