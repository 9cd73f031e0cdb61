#include "routing/overload_controller.h"

#include <gtest/gtest.h>

#include <cmath>
#include <deque>

#include "base/loop_monitor.h"
#include "base/overload_thresholds.h"
#include "known_issue.h"
#include "routing/shed_controller.h"

namespace zephyr {
namespace {

constexpr Duration sample_step = LoopMonitor::sample_interval;

/// A fluid model of a thread that carries equal streams with a keyframe every 2 s. A shed level
/// takes effect after 150 ms.
class OverloadControllerTest : public testing::Test {
 protected:
  static constexpr int stream_count = 1000;
  static constexpr int keyframe_step_count = 2s / sample_step;

  struct Batch {
    TimePoint arrival_time;
    double work_s = 0;
  };

  /// `demand` is the share of the thread that all streams together need.
  void run_for(Duration duration, double demand) {
    histogram = {};
    for (int index = 0; has_histogram && index < stream_count; ++index) {
      histogram.add_load(compute_shed_priority(static_cast<StreamId>(index), get_audience(index)),
                         1e6);
    }
    for (const TimePoint end_time = now + duration; now < end_time; now += sample_step) {
      queue.push_back({now, demand * update_served_ratio() * to_seconds(sample_step)});
      double spare_s = to_seconds(sample_step);
      while (!queue.empty() && spare_s > 0) {
        const double work_s = std::min(spare_s, queue.front().work_s);
        spare_s -= work_s;
        delay = now - queue.front().arrival_time;
        queue.front().work_s -= work_s;
        if (queue.front().work_s <= 0 || delay > overload::discard_delay) {
          queue.pop_front();
        }
      }
      const double busy_ratio = 1 - spare_s / to_seconds(sample_step);
      load.utilization += (busy_ratio - load.utilization) / 4;
      load.queue_delay = load.max_queue_delay = delay;
      load.drop_ratio = delay > overload::discard_delay ? 1 - 1 / (demand * served_ratio) : 0;
      controller.record_load({.core = load}, {}, now);
      levels.push_back(controller.get_shed_level());
      levels.pop_front();
    }
  }

  double update_served_ratio() {
    served_ratio = 0;
    for (int index = 0; index < stream_count; ++index) {
      const bool has_keyframe =
          (now.time_since_epoch() / sample_step + index) % keyframe_step_count == 0;
      const StreamId stream{static_cast<uint64_t>(index)};
      is_served[index] = compute_shed_priority(stream, get_audience(index)) >= levels.front() &&
                         (is_served[index] || has_keyframe);
      served_ratio += is_served[index] ? 1.0 / stream_count : 0;
    }
    return served_ratio;
  }

  /// Returns the mean share of the thread's capacity that the served streams use.
  double run_overload(double demand, Duration search_duration = 8s) {
    run_for(5s, 0.6);
    run_for(search_duration, demand);
    double total_load = 0;
    constexpr int step_count = 30s / sample_step;
    for (int index = 0; index < step_count; ++index) {
      run_for(sample_step, demand);
      EXPECT_LE(delay, 250ms);
      EXPECT_GT(controller.get_shed_level(), 0);
      total_load += demand * served_ratio;
    }
    return total_load / step_count;
  }

  std::function<uint32_t(int)> get_audience = [](int /*index*/) { return 1; };
  /// False as in a network of relays of version 0.2.
  bool has_histogram = true;
  RouterConfig config;
  PriorityHistogram histogram;
  OverloadController controller{config, histogram};
  LoopLoad load;
  TimePoint now{1h};
  std::deque<Batch> queue;
  std::deque<float> levels = std::deque<float>(3);
  std::vector<bool> is_served = std::vector<bool>(stream_count, true);
  double served_ratio = 1;
  Duration delay{};
};

class OverloadDemandTest : public OverloadControllerTest,
                           public testing::WithParamInterface<double> {};

TEST_P(OverloadDemandTest, FillsThreadWithStreamsOfOneViewer) {
  EXPECT_GT(run_overload(GetParam()), 0.9);
}

TEST_P(OverloadDemandTest, FillsThreadWithZipfAudiences) {
  get_audience = [](int index) { return stream_count / (index + 1); };
  EXPECT_GT(run_overload(GetParam()), 0.9);
}

TEST_P(OverloadDemandTest, FindsLevelOfEqualLargeAudiences) {
  get_audience = [](int /*index*/) { return 16; };
  EXPECT_GT(run_overload(GetParam()), 0.9);
}

TEST_P(OverloadDemandTest, FindsLevelWithoutHistogram) {
  has_histogram = false;
  get_audience = [](int index) { return stream_count / (index + 1); };
  EXPECT_GT(run_overload(GetParam()), 0.85);
}

TEST_P(OverloadDemandTest, RestoresEveryStreamWithinThreeSeconds) {
  get_audience = [](int index) { return stream_count / (index + 1); };
  run_overload(GetParam());
  run_for(3s, 0.3);
  EXPECT_EQ(controller.get_shed_level(), 0);
  EXPECT_GT(served_ratio, 0.99);
}

INSTANTIATE_TEST_SUITE_P(Demands, OverloadDemandTest, testing::Values(1.1, 1.4, 2.0, 3.0));

TEST_F(OverloadControllerTest, ShedsEnoughForTwiceItsCapacityWithinThreeSeconds) {
  run_for(5s, 0.6);
  run_for(3s, 2);
  EXPECT_LT(delay, 100ms);
}

TEST_F(OverloadControllerTest, BusyThreadWithoutBacklogOnlyRefusesClients) {
  load.is_saturated = true;
  run_for(10s, 0.99);
  EXPECT_TRUE(controller.is_saturated());
  EXPECT_EQ(controller.get_shed_level(), 0);
}

TEST_F(OverloadControllerTest, IgnoresBurstOfOneFailover) {
  run_for(10s, 0.6);
  run_for(600ms, 1.5);
  for (Duration time{}; time < 3s; time += sample_step) {
    run_for(sample_step, 0.6);
    ASSERT_EQ(controller.get_shed_level(), 0);
  }
}

TEST_F(OverloadControllerTest, SeparateBurstsOnBusyThreadShedNothing) {
  for (int burst = 0; burst < 5; ++burst) {
    run_for(200ms, 2);
    for (Duration time{}; time < 5s; time += sample_step) {
      run_for(sample_step, 0.85);
      ASSERT_EQ(controller.get_shed_level(), 0);
    }
  }
}

TEST_F(OverloadControllerTest, RestoresAtOnceWhenCompetitionForCpuEnds) {
  get_audience = [](int index) { return stream_count / (index + 1); };
  load.cpu_wait_ratio = 0.8;
  run_for(3s, 3);
  ASSERT_GT(controller.get_shed_level(), 1);
  load.cpu_wait_ratio = 0;
  run_for(1500ms, 0.3);
  EXPECT_EQ(controller.get_shed_level(), 0);
}

TEST_F(OverloadControllerTest, RestoresStreamsIfUtilizationDoesNotDependOnThem) {
  run_for(2s, 1.5);
  ASSERT_GT(controller.get_shed_level(), 0);
  for (const TimePoint end_time = now + 150s; now < end_time; now += sample_step) {
    controller.record_load({.core{.utilization = 0.95, .cpu_wait_ratio = 0.9, .queue_delay = 10ms}},
                           {}, now);
  }
  EXPECT_EQ(controller.get_shed_level(), 0);
}

TEST_F(OverloadControllerTest, ShedsForWorkerOnlyIfItCompetesForCpu) {
  for (const double cpu_wait_ratio : {0.0, 0.5}) {
    const LoopLoad worker{.utilization = 1, .cpu_wait_ratio = cpu_wait_ratio, .queue_delay = 200ms};
    for (const TimePoint end_time = now + 2s; now < end_time; now += sample_step) {
      controller.record_load({.workers = worker}, {}, now);
    }
    EXPECT_EQ(controller.get_shed_level() > 0, cpu_wait_ratio > 0);
  }
}

TEST_F(OverloadControllerTest, MeasuresTheShareOfLongWaitsAndForgetsIt) {
  for (const TimePoint end_time = now + 20s; now < end_time; now += 400ms) {
    controller.record_load({.core{.max_queue_delay = 25ms}}, {}, now + 200ms);
    controller.record_load({.core{.max_queue_delay = 100ms}}, {}, now + 400ms);
  }
  EXPECT_NEAR(controller.get_health().lag_percent, 25, 2);
  controller.record_load({}, {}, now + 20s);
  EXPECT_EQ(controller.get_health().lag_percent, 0);
}

TEST_F(OverloadControllerTest, CountsEachStallOfTheNetworkOnce) {
  const DelayPeak peak{200ms, now};
  for (int sample = 0; sample < 3; ++sample) {
    controller.record_load({}, peak, now + sample * sample_step);
  }
  EXPECT_EQ(controller.get_health().lag_percent, 6);
  EXPECT_TRUE(controller.get_health().has_recent_lag);
}

TEST_F(OverloadControllerTest, LimitsTheLagOfOnePause) {
  controller.record_load({}, {}, now);
  controller.record_load({.core{.max_queue_delay = 10s}}, {}, now + 10s);
  EXPECT_EQ(controller.get_health().lag_percent, 7);
}

TEST_F(OverloadControllerTest, PauseWithinAnIterationShedsNothing) {
  for (const Duration pause_duration : {400ms, 1500ms, 20'000ms}) {
    run_for(5s, 0.6);
    // The first sample has the length of the iteration, and the second the wait of the input.
    now += pause_duration;
    for (int index = 0; index < 2; ++index, now += sample_step) {
      controller.record_load({.core{.utilization = 0.75, .queue_delay = pause_duration}}, {}, now);
      ASSERT_EQ(controller.get_shed_level(), 0) << to_milliseconds(pause_duration) << " ms";
    }
  }
}

TEST_F(OverloadControllerTest, RestoresEveryStreamSoonAfterAVeryOldBacklog) {
  run_for(5s, 0.3);
  for (int index = 0; index < 3; ++index, now += sample_step) {
    controller.record_load({.core{.utilization = 1, .queue_delay = 20s}}, {}, now);
  }
  ASSERT_GT(controller.get_shed_level(), 0);
  run_for(2s, 0.3);
  EXPECT_EQ(controller.get_shed_level(), 0);
}

TEST_F(OverloadControllerTest, VeryOldBacklogOfLightlyLoadedThreadShedsNothing) {
  run_for(5s, 0.05);
  for (int index = 0; index < 3; ++index, now += sample_step) {
    controller.record_load({.core{.utilization = 0.4, .queue_delay = 20s}}, {}, now);
    ASSERT_EQ(controller.get_shed_level(), 0);
  }
}

class SuddenOverloadTest : public OverloadControllerTest {
 protected:
  /// Returns how long the input expires after `demand` has started.
  Duration measure_expiry_duration(double demand) {
    run_for(30s, 0.6);
    Duration expiry_duration{};
    for (Duration time{}; time < 8s; time += sample_step) {
      run_for(sample_step, demand);
      expiry_duration += delay > relay_frame_deadline ? sample_step : 0ms;
    }
    return expiry_duration;
  }
};

TEST_F(SuddenOverloadTest, BoundsTheTimeInWhichInputExpires) {
  EXPECT_EQ(measure_expiry_duration(1.3), 0ms);
  EXPECT_LE(measure_expiry_duration(2), 500ms);
  EXPECT_LE(measure_expiry_duration(3), 2s);
}

// Shedding would have to start within 325 ms, in which the overload equals a failover's burst.
TEST_F(SuddenOverloadTest, KnownIssueShedsBeforeInputExpiresAtTwiceTheCapacity) {
  const Duration expiry_duration = measure_expiry_duration(2);
  expect_known_issue([&] { EXPECT_EQ(to_milliseconds(expiry_duration), 0); });
}

TEST_F(OverloadControllerTest, KnownIssueShedsBeforeInputExpiresWhenOtherProcessesTakeTheCpu) {
  run_for(5s, 0.6);
  load.cpu_wait_ratio = 0.8;
  Duration max_delay{};
  for (Duration time{}; time < 5s; time += sample_step) {
    run_for(sample_step, 0.6 / (1 - load.cpu_wait_ratio));
    max_delay = std::max(max_delay, delay);
  }
  ASSERT_GT(controller.get_shed_level(), 0);
  expect_known_issue(
      [&] { EXPECT_LT(to_milliseconds(max_delay), to_milliseconds(relay_frame_deadline)); });
}

}  // namespace
}  // namespace zephyr
