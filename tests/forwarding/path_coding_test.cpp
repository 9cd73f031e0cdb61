#include <gtest/gtest.h>

#include "forwarding/path_code_model.h"
#include "forwarding/test_overlay.h"

namespace zephyr {
namespace {

constexpr uint64_t coded_stream_count = 8;
/// Of all streams, at 12,000 bytes per frame.
constexpr double media_mbps = 23.3;
/// Lets the links measure their bursts and advertise them.
constexpr Duration warm_up_time = 10s;

constexpr NodeId source = make_node(0);
constexpr NodeId fork_node = make_node(1);
constexpr NodeId join_node = make_node(5);
constexpr NodeId viewer = make_node(6);

/// 0 - 1 - {2, 3, 4} - 5 - 6. The links from 2, 3 and 4 to 5 have `conditions`.
std::vector<TestLink> make_parallel_links(const LinkConditions& conditions) {
  std::vector<TestLink> links{{0, 1, {.delay_ms = 10}}, {5, 6, {.delay_ms = 10}}};
  for (int site = 2; site <= 4; ++site) {
    links.push_back({1, site, {.delay_ms = 5.0 * site}});
    links.push_back({site, 5, conditions});
  }
  return links;
}

std::vector<TestLink> make_bursty_links() {
  return make_parallel_links({.delay_ms = 150, .loss_percent = 5, .loss_burst_ms = 20});
}

class PathCodingTest : public testing::Test {
 protected:
  void start_streams(const std::vector<TestLink>& links, const BackboneConfig& config = {},
                     const std::vector<NodeId>& viewers = {viewer}, int node_count = 1) {
    overlay.emplace(std::vector(7, node_count), links, config);
    for (uint64_t index = 0; index < coded_stream_count; ++index) {
      overlay->start_stream(StreamId{index}, source, viewers);
    }
    overlay->run_for(warm_up_time);
  }

  uint64_t count_lost_frames(NodeId node, Duration duration) {
    const auto count_gap_frames = [&] {
      return overlay->read_metric(node, "egress_gap_frames_total");
    };
    const double previous_count = count_gap_frames();
    const size_t previous_frame_count = overlay->get_log(node, StreamId{0}).sequences.size();
    overlay->run_for(duration);
    EXPECT_GT(overlay->get_log(node, StreamId{0}).sequences.size(), previous_frame_count);
    return static_cast<uint64_t>(count_gap_frames() - previous_count);
  }

  double read_source_bytes(NodeId node) {
    return overlay->read_metric(node, "path_code_source_bytes_total");
  }

  double measure_link_mbps(int from, int to, Duration duration) {
    const uint64_t previous_bytes = overlay->get_link(from, to).get_counters().ip_bytes;
    overlay->run_for(duration);
    return 8e-6 * (overlay->get_link(from, to).get_counters().ip_bytes - previous_bytes) /
           to_seconds(duration);
  }

  std::optional<TestOverlay> overlay;
};

TEST_F(PathCodingTest, RepairsBurstsThatOnePathDoesNot) {
  start_streams(make_bursty_links(), {.forwarding = {.enable_path_coding = false}});
  EXPECT_GT(count_lost_frames(viewer, 20s), 5);
  start_streams(make_bursty_links(), {.shards = {.shard_count = 3}});
  EXPECT_EQ(count_lost_frames(viewer, 20s), 0);
  EXPECT_EQ(overlay->read_metric(join_node, "path_code_malformed_packets_total"), 0);
  // Recovered frames keep their ingest time.
  EXPECT_LT(overlay->get_log(viewer, StreamId{0}).max_ingest_time_error, 3ms);
}

TEST_F(PathCodingTest, AddsNothingToLinksThatAllPathsShare) {
  start_streams(make_bursty_links());
  EXPECT_EQ(read_source_bytes(source), 0);
  EXPECT_GT(read_source_bytes(fork_node), 0);
  EXPECT_LT(measure_link_mbps(0, 1, 3s), 1.1 * media_mbps);
  EXPECT_LT(measure_link_mbps(5, 6, 3s), 1.1 * media_mbps);
}

TEST_F(PathCodingTest, ServesEveryDestinationOfATreeAndOfASite) {
  const std::vector viewers{make_node(2, 1), make_node(5, 0), make_node(5, 1), make_node(6, 1)};
  start_streams(make_bursty_links(), {}, viewers, 2);
  for (const NodeId node : viewers) {
    EXPECT_EQ(count_lost_frames(node, 4s), 0);
  }
}

TEST_F(PathCodingTest, StaysOffForShortBursts) {
  start_streams(make_parallel_links({.delay_ms = 150, .loss_percent = 5, .loss_burst_packets = 4}));
  EXPECT_EQ(read_source_bytes(fork_node), 0);
}

TEST_F(PathCodingTest, StaysOffWhereRetransmissionsSuffice) {
  start_streams(make_parallel_links({.delay_ms = 10, .loss_percent = 3, .loss_burst_ms = 20}));
  EXPECT_EQ(read_source_bytes(fork_node), 0);
}

TEST_F(PathCodingTest, AddsNoLoadToAFullLink) {
  std::vector<TestLink> links = make_bursty_links();
  links.at(6).conditions.capacity_mbps = 10;
  start_streams(links);
  EXPECT_NEAR(measure_link_mbps(1, 4, 3s), 7, 0.7);
  overlay->start_stream(StreamId{100}, fork_node, {make_node(4)}, 33'000);
  overlay->run_for(8s);
  // That stream needs 8.4 Mbit/s.
  EXPECT_LT(measure_link_mbps(1, 4, 3s), 8.7);
  EXPECT_GT(measure_link_mbps(1, 3, 2s), 0.5 * media_mbps);
}

TEST_F(PathCodingTest, SurvivesTheFailureOfAPath) {
  start_streams(make_bursty_links());
  overlay->kill_node(make_node(3));
  overlay->run_for(2s);
  EXPECT_LT(overlay->get_log(viewer, StreamId{0}).max_stall, 700ms);
  EXPECT_EQ(count_lost_frames(viewer, 5s), 0);
}

const PerPath<CodePath> model_paths(
    3, {.delay = 180ms, .loss_ratio = 0.05, .burst_duration = 20ms, .retransmission_delay = 300ms});
constexpr CodeTarget model_target{450ms, 1.5e-5};

TEST(PathCodeModelTest, AgreesWithTheSimulation) {
  // experiments/path-coding-model.cpp: 15 per million are late at a ratio of 0.5.
  const PathCodeModel model(model_paths, std::array{1.0 / 3, 1.0 / 3, 1.0 / 3}, model_target);
  EXPECT_NEAR(model.compute_parity_ratio(HUGE_VAL), 0.5, 0.03);
  EXPECT_GT(model.compute_parity_ratio(3), 1);
}

TEST(PathCodeModelTest, AllocatesWithinEachCapacity) {
  const PerPath<PathCapacity> capacities{{100, 0}, {0, 10}, {0, 1000}};
  const PathAllocation allocation = allocate_paths(model_paths, capacities, 100, model_target);
  EXPECT_EQ(allocation.coded_share, 1);
  for (size_t index = 0; index < capacities.size(); ++index) {
    EXPECT_LE(allocation.added_bps[index], capacities[index].max_added_bps + 1e-9);
  }
}

TEST(PathCodeModelTest, CodesOnlyTheShareThatFits) {
  const auto compute_coded_share = [](double spare_bps) {
    const PerPath<PathCapacity> capacities{{100, 0}, {0, spare_bps}, {0, -10}};
    return allocate_paths(model_paths, capacities, 100, model_target).coded_share;
  };
  EXPECT_EQ(compute_coded_share(0), 0);
  EXPECT_NEAR(compute_coded_share(40), 0.45, 0.1);
  EXPECT_EQ(compute_coded_share(100), 1);
}

}  // namespace
}  // namespace zephyr
