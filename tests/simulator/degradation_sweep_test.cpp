// A sample of the grid of benchmarks/degradation_sweep.cpp.

#include <gtest/gtest.h>

#include "known_issue.h"
#include "simulator/degraded_network.h"

namespace zephyr {
namespace {

using enum DegradedPart;
using enum DegradationKind;
using enum DegradedDirection;

constexpr double max_sweep_stall_ms = 1000;

class DegradationSweepTest : public testing::TestWithParam<Degradation> {};

TEST_P(DegradationSweepTest, StallsNoPictureForOneSecond) {
  SCOPED_TRACE(format_degradation(GetParam()));
  const DegradationOutcome outcome = simulate_degradation(GetParam());
  EXPECT_LT(to_milliseconds(outcome.max_picture_stall), max_sweep_stall_ms);
  EXPECT_EQ(outcome.healthy_move_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Cells, DegradationSweepTest,
                         testing::Values(Degradation{short_link, delay, incoming, 300, 1s},
                                         Degradation{short_link, delay, both, 390, 4s, 3},
                                         Degradation{long_link, delay, outgoing, 300, 0s, 3},
                                         Degradation{long_link, delay, both, 600, 4s},
                                         Degradation{transit_site, delay, both, 150, 0s},
                                         Degradation{transit_site, delay, outgoing, 390, 4s, 3},
                                         Degradation{edge_site, delay, incoming, 300, 1s, 3},
                                         Degradation{edge_site, delay, outgoing, 390, 4s, 3},
                                         Degradation{edge_site, delay, both, 600, 4s, 3},
                                         Degradation{edge_site, loss, incoming, 80, 1s, 3},
                                         Degradation{edge_site, loss, both, 80, 4s},
                                         Degradation{edge_site, capacity, outgoing, 80, 1s},
                                         Degradation{node, delay, outgoing, 390, 1s},
                                         Degradation{node, delay, both, 1000, 4s},
                                         Degradation{node, loss, both, 80, 1s, 3},
                                         Degradation{node, capacity, outgoing, 70, 4s},
                                         Degradation{edge_site, capacity, incoming, 60},
                                         Degradation{short_link, capacity, both, 60, 4s}));

class MildDegradationTest : public testing::TestWithParam<Degradation> {};

TEST_P(MildDegradationTest, MovesNoClient) {
  SCOPED_TRACE(format_degradation(GetParam()));
  const DegradationOutcome outcome = simulate_degradation(GetParam());
  EXPECT_EQ(outcome.degraded_move_count + outcome.healthy_move_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Cells, MildDegradationTest,
                         testing::Values(Degradation{edge_site, delay, both, 50},
                                         Degradation{edge_site, delay, incoming, 150, 4s, 3},
                                         Degradation{edge_site, loss, both, 20, 1s},
                                         Degradation{short_link, delay, both, 2000, 1s}));

TEST(HostCapacityTest, MovesOnlyTheClientsOfThatHost) {
  for (const double lost_percent : {50, 70, 90}) {
    const DegradationOutcome outcome =
        simulate_degradation({node, capacity, outgoing, lost_percent, 1s, 3});
    EXPECT_GT(outcome.degraded_move_count, 0) << lost_percent;
    EXPECT_EQ(outcome.healthy_move_count, 0) << lost_percent;
  }
}

class OpenDegradationTest : public testing::TestWithParam<Degradation> {};

TEST_P(OpenDegradationTest, KnownIssueStallsNoPictureForOneSecond) {
  SCOPED_TRACE(format_degradation(GetParam()));
  const Duration stall = simulate_degradation(GetParam()).max_picture_stall;
  expect_known_issue([&] { EXPECT_LT(to_milliseconds(stall), max_sweep_stall_ms); });
}

INSTANTIATE_TEST_SUITE_P(Cells, OpenDegradationTest,
                         testing::Values(Degradation{node, delay, both, 2000, 1s},
                                         Degradation{transit_site, delay, outgoing, 2000, 1s, 3},
                                         Degradation{edge_site, capacity, outgoing, 97}));

}  // namespace
}  // namespace zephyr
