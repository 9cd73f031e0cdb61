#include "relay/stop_sequence.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

constexpr Duration step = 10ms;

class StopSequenceTest : public testing::Test {
 public:
  void request_stop() { sequence.request_stop(3s, /*has_site_peers=*/false, now); }

  /// Returns the time until the sequence leaves `phase`, in which it must be.
  Duration measure_phase(StopPhase phase, const StopSequence::Activity& activity) {
    EXPECT_EQ(sequence.get_phase(), phase);
    const TimePoint start_time = now;
    while (sequence.get_phase() == phase && now < start_time + 1min) {
      now += step;
      sequence.advance_time(activity, now);
    }
    return now - start_time;
  }

  const StopSequence::Activity busy{true, true, true, true};
  StopSequence sequence;
  TimePoint now;
};

TEST_F(StopSequenceTest, IdleRelayStopsWithoutDelay) {
  request_stop();
  for (const StopPhase phase : {StopPhase::draining, StopPhase::closing, StopPhase::reporting}) {
    EXPECT_EQ(measure_phase(phase, {}), step);
  }
  EXPECT_EQ(sequence.get_phase(), StopPhase::stopped);
}

TEST_F(StopSequenceTest, EveryPhaseTimesOut) {
  EXPECT_EQ(measure_phase(StopPhase::running, busy), 1min);
  request_stop();
  EXPECT_EQ(measure_phase(StopPhase::draining, {.has_viewers = true}), 3s);
  EXPECT_EQ(measure_phase(StopPhase::closing, {.has_pending_segments = true}), 5s);
  EXPECT_EQ(measure_phase(StopPhase::reporting, {.has_pending_webhooks = true}), 2s);
}

TEST_F(StopSequenceTest, OutlastsTheLeasesOfClosedPublishers) {
  request_stop();
  EXPECT_EQ(measure_phase(StopPhase::draining, {.has_publishers = true}), 3s);
  EXPECT_EQ(measure_phase(StopPhase::closing, {}), 1s);
}

TEST_F(StopSequenceTest, RepeatedRequestStillClosesAndReports) {
  request_stop();
  request_stop();
  EXPECT_EQ(measure_phase(StopPhase::draining, busy), step);
  EXPECT_EQ(measure_phase(StopPhase::closing, busy), 1s);
  EXPECT_EQ(measure_phase(StopPhase::reporting, busy), 1s);
}

}  // namespace
}  // namespace zephyr
