// A resource sheds only its excess, whatever the audiences of the network's other streams.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "relay/simulated_workload.h"

namespace zephyr {
namespace {

struct FullLinkCase {
  int stream_count = 0;
  /// The media that is offered to the link from `a` to `b`, which has 20 Mbit/s.
  int offered_kbps = 0;
  int node_count = 0;
  /// Of each of the 10 streams that do not cross that link.
  int other_viewer_count = 0;
};

using FullLinkTest = testing::TestWithParam<FullLinkCase>;

TEST_P(FullLinkTest, KeepsTheStreamsThatFit) {
  const auto [stream_count, offered_kbps, node_count, other_viewer_count] = GetParam();
  SimulatedWorkload workload(
      {.step_interval = 2ms},
      parse_scenario(fmt::format(R"(
duration_s = 20
sites = [
  {{name = "a", region = "r", latitude = 0, longitude = 0, nodes = {}}},
  {{name = "b", region = "r", latitude = 40, longitude = 0}},
  {{name = "c", region = "r", latitude = 0, longitude = 1}},
  {{name = "d", region = "r", latitude = 1, longitude = 0}},
]
links = [
  {{sites = ["a", "b"], delay_ms = 5, capacity_mbps = 20}},
  {{sites = ["a", "c"], delay_ms = 5, capacity_mbps = 10000}},
  {{sites = ["a", "d"], delay_ms = 5, capacity_mbps = 10000}},
  {{sites = ["c", "d"], delay_ms = 5, capacity_mbps = 10000}},
]
publishers = [
  {{group = "s", count = {}, sites = ["a"], bitrate_kbps = {}, ramp_s = 2, record = false}},
  {{group = "other", count = 10, sites = ["c"], bitrate_kbps = 10000, ramp_s = 2, record = false}},
]
viewers = [
  {{group = "s", count = {}, sites = ["b"], zipf_exponent = 0, start_s = 2, ramp_s = 0.2}},
  {{group = "other", count = {}, sites = ["d"], zipf_exponent = 0, start_s = 2, ramp_s = 0.2}},
]
)",
                                 node_count, stream_count, offered_kbps / stream_count,
                                 8 * stream_count, 10 * other_viewer_count),
                     "full-link"));
  workload.run_until(3s);
  std::set<StreamId> damaged_streams;
  workload.set_event_observer([&](const CoreEvent& event) {
    if (const auto* const report = std::get_if<GapReported>(&event)) {
      damaged_streams.insert(report->gap.stream);
    }
  });
  workload.run_until(20s);
  const double intact_kbps =
      (1 - static_cast<double>(damaged_streams.size()) / stream_count) * offered_kbps;
  // Media is 16 Mbit/s of the target load, and the first second damages further streams.
  EXPECT_GT(intact_kbps, 12'000);
}

INSTANTIATE_TEST_SUITE_P(Loads, FullLinkTest,
                         testing::Values(FullLinkCase{26, 26'000, 1, 100},
                                         FullLinkCase{42, 21'000, 3, 100},
                                         FullLinkCase{100, 40'000, 1, 100},
                                         FullLinkCase{52, 26'000, 1, 1}));

}  // namespace
}  // namespace zephyr
