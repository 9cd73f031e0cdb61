#include "relay/inline_controller.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

class InlineControllerTest : public testing::Test {
 protected:
  struct Load {
    uint64_t messages_per_second = 2000;
    double control_utilization = 0.2;
    double worker_utilization = 0.2;
    double control_wait_ratio = 0;
    double worker_wait_ratio = 0;
    bool has_shard_threads = false;
  };

  /// Returns whether the workers are inline afterwards.
  bool apply_load(const Load& load, Duration duration) {
    constexpr Duration step = 10ms;
    usage_.worker_utilization = load.worker_utilization;
    usage_.control_wait_ratio = load.control_wait_ratio;
    usage_.worker_wait_ratio = load.worker_wait_ratio;
    usage_.has_shard_threads = load.has_shard_threads;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += step;
      usage_.control_busy_time += from_seconds(to_seconds(step) * load.control_utilization);
      usage_.message_count += load.messages_per_second / (1s / step);
      controller_.record_usage(usage_, now_);
    }
    return controller_.is_inline();
  }

  InlineController controller_{8};
  InlineController::Usage usage_;
  TimePoint now_;
};

TEST_F(InlineControllerTest, FollowsMessageRateWithHysteresis) {
  EXPECT_FALSE(apply_load({.messages_per_second = 600}, 2s));
  EXPECT_FALSE(apply_load({}, 300ms));
  EXPECT_TRUE(apply_load({}, 400ms));
  EXPECT_TRUE(apply_load({.messages_per_second = 600}, 2s));
  EXPECT_FALSE(apply_load({.messages_per_second = 200}, 1s));
}

TEST_F(InlineControllerTest, RunsASingleWorkerInlineAtALowerRate) {
  controller_ = InlineController(1);
  EXPECT_FALSE(apply_load({.messages_per_second = 100}, 2s));
  EXPECT_TRUE(apply_load({.messages_per_second = 200}, 1s));
  EXPECT_TRUE(apply_load({.messages_per_second = 100}, 2s));
  EXPECT_FALSE(apply_load({.messages_per_second = 0}, 1s));
}

TEST_F(InlineControllerTest, KeepsThreadsThatWouldNotFitOneCore) {
  EXPECT_FALSE(apply_load({.control_utilization = 0.4, .worker_utilization = 0.5}, 2s));
  EXPECT_TRUE(controller_.uses_fixed_interval());
}

TEST_F(InlineControllerTest, RunsInlineAlthoughSingleSamplesHaveFewMessages) {
  for (int count = 0; count < 20; ++count) {
    apply_load({.messages_per_second = 1400}, 50ms);
    apply_load({.messages_per_second = 600}, 50ms);
  }
  EXPECT_TRUE(controller_.is_inline());
}

TEST_F(InlineControllerTest, LightLoadWaitsForNoInterval) {
  apply_load({.messages_per_second = 600}, 2s);
  EXPECT_FALSE(controller_.uses_fixed_interval());
}

TEST_F(InlineControllerTest, CountsInlineWorkersOnceAndResumesThreadsAfterOneBusySample) {
  ASSERT_TRUE(apply_load({}, 1s));
  EXPECT_TRUE(apply_load({.control_utilization = 0.6, .worker_utilization = 0.4}, 2s));
  EXPECT_FALSE(apply_load({.control_utilization = 0.9}, 50ms));
}

TEST_F(InlineControllerTest, UsesThreadsWhileOnlyTheControlThreadWaitsForACore) {
  ASSERT_TRUE(apply_load({}, 1s));
  EXPECT_FALSE(apply_load({.control_utilization = 1, .control_wait_ratio = 0.6}, 50ms));
  EXPECT_FALSE(apply_load(
      {.control_utilization = 0.7, .worker_utilization = 0.3, .control_wait_ratio = 0.5}, 2s));
}

TEST_F(InlineControllerTest, StaysInlineWhileEveryThreadWaitsAndRepeatsTheMeasurement) {
  const Load contended_threads{.control_utilization = 0.7,
                               .worker_utilization = 0.7,
                               .control_wait_ratio = 0.5,
                               .worker_wait_ratio = 0.5};
  const Load contended_inline{.control_utilization = 1, .control_wait_ratio = 0.6};
  ASSERT_TRUE(apply_load(contended_threads, 700ms));
  for (int second = 0; second < 9; ++second) {
    ASSERT_TRUE(apply_load(contended_inline, 1s));
  }
  EXPECT_FALSE(apply_load(contended_inline, 1s));
  EXPECT_TRUE(apply_load(contended_threads, 600ms));
}

TEST_F(InlineControllerTest, KeepsThreadsWhileShardsHaveThreads) {
  EXPECT_FALSE(apply_load({.has_shard_threads = true}, 2s));
  EXPECT_FALSE(controller_.uses_fixed_interval());
}

}  // namespace
}  // namespace zephyr
