// Translation of deadlines between the clocks of a channel's ends.

#include <random>

#include "known_issue.h"
#include "link/channel_fixture.h"

namespace zephyr {
namespace {

TEST_F(ChannelTest, TranslatesDeadlinesAcrossDriftAndOneWayDelayStep) {
  start_link({.delay_ms = 40, .jitter_ms = 2});
  const auto measure_deadline_error_ms = [&] {
    const TimePoint deadline = link->get_time() + relay_frame_deadline;
    send_packet(100);
    link->run_for(300ms);
    return std::abs(to_milliseconds(last_packet.deadline - deadline));
  };
  link->run_for(60s);
  EXPECT_LT(measure_deadline_error_ms(), 1);

  change_conditions([](LinkConditions& conditions) { conditions.delay_ms = 140; });
  link->run_for(5s);
  EXPECT_LT(measure_deadline_error_ms(), 4);
  EXPECT_NEAR(to_milliseconds(get_sender().get_measurements().delay), 141, 4);
  EXPECT_NEAR(to_milliseconds(get_receiver().get_measurements().delay), 41, 4);

  link->ends[1].clock_offset += 10s;
  link->run_for(3s);
  EXPECT_LT(measure_deadline_error_ms(), 55);  // Half the asymmetry.
}

TEST_F(ChannelTest, CorrectsClockOffsetOfSessionThatStartedDuringOneWayDelay) {
  start_link({.delay_ms = 60});
  change_conditions([](LinkConditions& conditions) { conditions.delay_ms = 150; });
  link->restart_end(1);
  link->run_for(5s);
  change_conditions([](LinkConditions& conditions) { conditions.delay_ms = 60; });
  link->run_for(1s);
  const TimePoint deadline = link->get_time() + relay_frame_deadline;
  send_packet(100);
  link->run_for(100ms);
  EXPECT_LT(std::chrono::abs(last_packet.deadline - deadline), 2ms);
}

class DeadlineTranslationTest : public ChannelTest {
 protected:
  void set_delays(double forward_ms, double reverse_ms) {
    link->ends[0].outgoing_model.set_conditions({.delay_ms = forward_ms, .jitter_ms = 1});
    link->ends[1].outgoing_model.set_conditions({.delay_ms = reverse_ms, .jitter_ms = 1});
  }

  /// Positive if the packet looks younger than it is.
  double measure_error_ms(Duration delivery_time = 400ms) {
    const TimePoint deadline = link->get_time() + 1s;
    send_packet(100, TrafficClass::media, 1s);
    link->run_for(delivery_time);
    EXPECT_EQ(received_ids.size(), sent_sizes.size());
    return to_milliseconds(last_packet.deadline - deadline);
  }
};

TEST_F(DeadlineTranslationTest, IsExactIfEitherEndRestartsDuringForwardQueue) {
  for (const size_t end : {0, 1}) {
    start_link({.delay_ms = 20});
    set_delays(220, 20);
    link->restart_end(end);
    link->run_for(1s);
    for (int count = 0; count < 20; ++count) {
      ASSERT_NEAR(measure_error_ms(), 0, 2) << "end " << end;
    }
  }
}

TEST_F(DeadlineTranslationTest, ErrsTowardOlderUntilReverseQueueAtRebootHasDrained) {
  start_link({.delay_ms = 20});
  set_delays(20, 220);
  link->ends[1].clock_offset += 100s;
  link->restart_end(1);
  link->run_for(3s);
  EXPECT_NEAR(measure_error_ms(), -200, 3);
  EXPECT_NEAR(to_milliseconds(get_sender().get_measurements().delay), 220, 3);
  set_delays(20, 20);
  link->run_for(400ms);
  EXPECT_NEAR(measure_error_ms(), 0, 2);
}

TEST_F(DeadlineTranslationTest, IsExactDuringLongForwardQueueWithDriftOfEitherSign) {
  for (const double drift_ppm : {-250, 400}) {
    start_link({.delay_ms = 20});
    link->ends[1].drift_ppm = drift_ppm;
    set_delays(220, 20);
    link->run_for(200s);
    EXPECT_NEAR(measure_error_ms(), 0, 2) << drift_ppm << " ppm";
  }
}

TEST_F(DeadlineTranslationTest, IsExactAfterSymmetricDelayStepsAndLaterRestart) {
  start_link({.delay_ms = 40});
  for (const double delay_ms : {190, 30}) {
    set_delays(delay_ms, delay_ms);
    link->run_for(40s);
    EXPECT_NEAR(measure_error_ms(), 0, 2) << delay_ms << " ms";
    link->restart_end(1);
    link->run_for(2s);
    EXPECT_NEAR(measure_error_ms(), 0, 2) << delay_ms << " ms";
  }
}

TEST_F(DeadlineTranslationTest, ErrsTowardOlderByAnUnobservedRiseUntilTheRoundTripFalls) {
  for (const auto& [known_delay, error_ms] : {std::pair{100ms, -50}, {900ms, 0}}) {
    start_link({.delay_ms = 150});
    link->restart_end(0);
    link->restart_end(1);
    get_receiver().set_known_base_delay(known_delay);
    link->run_for(1s);
    EXPECT_NEAR(measure_error_ms(), error_ms, 2);
    link->run_for(601s);
    EXPECT_NEAR(measure_error_ms(), error_ms, 2);
    set_delays(100, 100);
    link->run_for(3s);
    EXPECT_NEAR(measure_error_ms(), 0, 2);
  }
}

TEST_F(DeadlineTranslationTest, ExpiresNoTimelyFrameOnAnyLinkWithARoundTripOf350Ms) {
  for (const double forward_ms : {5, 175, 345}) {
    start_link({.delay_ms = 5});
    set_delays(forward_ms, 350 - forward_ms);
    link->ends[1].clock_offset += 100s;
    link->restart_end(1);
    for (const Duration duration : {3s, 700s}) {
      link->run_for(duration);
      const double apparent_age_ms = forward_ms - measure_error_ms();
      EXPECT_THAT(apparent_age_ms, testing::AllOf(testing::Gt(forward_ms - 4), testing::Lt(350)))
          << forward_ms << " ms";
    }
  }
}

TEST_F(DeadlineTranslationTest, MakesNoFrameYoungerBehindAQueueThatGrowsMoreSlowlyThanDrift) {
  start_link({.delay_ms = 20});
  for (int second = 0; second < 1500; ++second) {
    set_delays(20 + std::min(second, 500) * 0.4, 20);
    link->run_for(1s);
  }
  EXPECT_LT(measure_error_ms(), 10);
}

TEST_F(DeadlineTranslationTest, MakesNoFrameYoungerAfterOnlyTheReverseDelayHasFallen) {
  start_link({.delay_ms = 20});
  set_delays(220, 220);
  link->run_for(700s);
  set_delays(220, 20);
  for (const Duration duration : {3s, 700s}) {
    link->run_for(duration);
    EXPECT_LT(measure_error_ms(), 10);
  }
}

TEST_F(DeadlineTranslationTest, FollowsClockJumpDuringForwardQueue) {
  for (const Duration jump : {-400ms, 400ms}) {
    start_link({.delay_ms = 20});
    set_delays(220, 20);
    link->run_for(3s);
    link->ends[jump > 0ms ? 0 : 1].clock_offset += std::chrono::abs(jump);
    link->run_for(400ms);
    EXPECT_NEAR(measure_error_ms(), 0, 2) << to_milliseconds(jump) << " ms";
  }
}

TEST_F(DeadlineTranslationTest, IgnoresKernelTimestampThatWallClockStepHasFalsified) {
  for (const size_t end : {0, 1}) {
    start_link({.delay_ms = 150});
    // The datagram is read when it arrives, but with a timestamp that is 130 ms too early.
    auto& incoming = link->ends[end].incoming;
    auto datagram = incoming.extract(incoming.begin());
    link->run_for(datagram.key() - link->get_time());
    datagram.key() -= 130ms;
    incoming.insert(std::move(datagram));
    for (int count = 0; count < 10; ++count) {
      ASSERT_NEAR(measure_error_ms(), 0, 2) << "end " << end;
    }
  }
}

TEST_F(DeadlineTranslationTest, FollowsDriftOfTheSenderWhileTheReceiverIsPaused) {
  start_link({.delay_ms = 20});
  link->ends[0].drift_ppm = link->ends[1].drift_ppm + 400;
  link->run_for(3s);
  link->ends[1].resume_time = link->get_time() + 150s;
  link->run_for(150s - 200ms);
  EXPECT_NEAR(measure_error_ms(), 0, 2);
  EXPECT_NEAR(measure_error_ms(), 0, 2) << "after the pause";
}

TEST_F(DeadlineTranslationTest, LimitsTheEffectOfAFalseKernelTimestampBetweenSamples) {
  start_link({.delay_ms = 150});
  link->ends[1].outgoing_model.set_failed(true);
  link->run_for(400ms);
  auto& incoming = link->ends[1].incoming;
  auto datagram = incoming.extract(std::prev(incoming.end()));
  link->run_for(datagram.key() - link->get_time());
  datagram.key() -= 130ms;
  incoming.insert(std::move(datagram));
  EXPECT_NEAR(measure_error_ms(), 0, 10);
}

TEST_F(DeadlineTranslationTest, IsExactAfterPauseBeyondTheRangeOfTruncatedDeadlines) {
  start_link({.delay_ms = 20});
  link->ends[1].resume_time = link->get_time() + 600s;
  EXPECT_NEAR(measure_error_ms(601s), 0, 2);
}

TEST_F(DeadlineTranslationTest, IsExactDuringForwardQueueOfOverTenMinutes) {
  for (const double drift_ppm : {-250, 0, 390}) {
    start_link({.delay_ms = 20});
    link->ends[1].drift_ppm = drift_ppm;
    set_delays(220, 20);
    for (int count = 0; count < 3; ++count) {
      link->run_for(700s);
      EXPECT_NEAR(measure_error_ms(), 0, 4) << drift_ppm << " ppm, measurement " << count;
    }
  }
}

TEST_F(DeadlineTranslationTest, IsExactDuringLongForwardQueueThatVariesWithJitter) {
  start_link({.delay_ms = 20});
  for (int second = 0; second < 1500; ++second) {
    link->ends[0].outgoing_model.set_conditions(
        {.delay_ms = 120.0 + std::abs(second % 40 - 20) * 5, .jitter_ms = 20});
    link->run_for(1s);
  }
  EXPECT_LT(measure_error_ms(), 10);
}

TEST_F(DeadlineTranslationTest, BecomesExactAfterUnequalRisesOfBothDelays) {
  for (const auto& [forward_ms, reverse_ms] : {std::pair{105, 100}, {150, 100}}) {
    start_link({.delay_ms = 20});
    set_delays(forward_ms, reverse_ms);
    link->run_for(1000s);
    EXPECT_NEAR(measure_error_ms(), 0, 4) << forward_ms << " ms";
  }
}

TEST_F(DeadlineTranslationTest, ErrsByLessThanTheJitterAfterSymmetricRiseAndClockJump) {
  start_link({.delay_ms = 20});
  for (auto& end : link->ends) {
    end.outgoing_model.set_conditions({.delay_ms = 100, .jitter_ms = 20});
  }
  link->run_for(30s);
  link->ends[1].clock_offset += 10s;
  link->run_for(1500s);
  EXPECT_NEAR(measure_error_ms(), -10, 12);
}

TEST_F(DeadlineTranslationTest, IsExactTenMinutesAfterRebootsDuringMeasuredForwardQueue) {
  start_link({.delay_ms = 20});
  set_delays(220, 20);
  link->run_for(3s);
  for (const size_t end : {1, 0, 1}) {
    link->ends[end].clock_offset += 100s;
    link->restart_end(end);
    link->run_for(700s);
    EXPECT_NEAR(measure_error_ms(), 0, 4) << "end " << end;
  }
}

TEST_F(DeadlineTranslationTest, DiscardsInheritedAsymmetryWhenTheQueueDrains) {
  start_link({.delay_ms = 20});
  set_delays(20, 220);
  link->run_for(3s);
  link->restart_end(1);
  link->run_for(3s);
  set_delays(20, 20);
  link->run_for(3s);
  set_delays(120, 120);
  link->restart_end(0);
  link->run_for(700s);
  EXPECT_NEAR(measure_error_ms(), 0, 4);
}

TEST_F(DeadlineTranslationTest, IsExactTenMinutesAfterRestartDuringForwardQueue) {
  start_link({.delay_ms = 20});
  set_delays(220, 20);
  link->restart_end(1);
  link->run_for(700s);
  EXPECT_NEAR(measure_error_ms(), 0, 4);
}

TEST_F(DeadlineTranslationTest, IsExactAfterRestartsDuringOneWayQueueAndLaterSymmetricDelay) {
  for (const size_t end : {0, 1}) {
    for (const auto& [forward_ms, reverse_ms] : {std::pair{600, 20}, {20, 600}}) {
      SCOPED_TRACE(testing::Message() << "end " << end << ", forward_ms " << forward_ms);
      start_link({.delay_ms = 20});
      set_delays(forward_ms, reverse_ms);
      link->run_for(5s);
      link->restart_end(end);
      link->run_for(4s);
      EXPECT_NEAR(measure_error_ms(700ms), 0, 6);
      set_delays(300, 300);
      link->run_for(36s);
      link->restart_end(end);
      link->run_for(4s);
      // The bound allows for 18 ms of drift in these 45 s.
      EXPECT_NEAR(measure_error_ms(), -9, 10);
    }
  }
}

TEST_F(DeadlineTranslationTest, AllowsForDriftBetweenSessions) {
  for (const double drift_ppm : {-310, 470}) {
    start_link({.delay_ms = 20});
    link->ends[1].drift_ppm = drift_ppm;
    for (auto& end : link->ends) {
      end.outgoing_model.set_failed(true);
    }
    link->run_for(100s);
    for (auto& end : link->ends) {
      end.outgoing_model.set_failed(false);
    }
    set_delays(220, 220);
    link->restart_end(1);
    link->run_for(3s);
    EXPECT_THAT(measure_error_ms(), testing::AllOf(testing::Gt(-90), testing::Lt(2)))
        << drift_ppm << " ppm";
  }
}

TEST_F(DeadlineTranslationTest, WidensInheritedOffsetBoundsForALowerBaseDelay) {
  start_link({.delay_ms = 20});
  set_delays(220, 20);
  link->restart_end(0);
  link->restart_end(1);
  link->run_for(3s);
  ASSERT_NEAR(measure_error_ms(), 100, 3);
  link->restart_end(1);
  get_receiver().set_known_base_delay(20ms);
  link->run_for(3s);
  EXPECT_NEAR(measure_error_ms(), 0, 3);
}

TEST_F(DeadlineTranslationTest, MakesNoFrameYoungerForRandomDelayChangesDriftAndReboots) {
  for (uint32_t seed = 0; seed < 16; ++seed) {
    std::mt19937 random(seed);
    start_link({.delay_ms = 20});
    link->ends[1].drift_ppm = link->ends[0].drift_ppm + (seed % 3 - 1.0) * 300;
    std::array<double, 2> delays_ms{20, 20};
    for (int step = 0; step < 8; ++step) {
      for (double& delay_ms : delays_ms) {
        delay_ms = 20 + random() % 3 * 80.0;
      }
      set_delays(delays_ms[0], delays_ms[1]);
      if (random() % 3 == 0) {
        const size_t end = random() % 2;
        link->ends[end].clock_offset += 100s;
        link->restart_end(end);
      }
      link->run_for(random() % 3 == 0 ? 650s : 40s);
      ASSERT_LT(measure_error_ms(), 10) << "seed " << seed << ", step " << step;
    }
  }
}

TEST_F(DeadlineTranslationTest, MakesNoFrameYoungerIfOneDelayFallsInALaterSession) {
  for (const size_t end : {0, 1}) {
    start_link({.delay_ms = 20});
    set_delays(220, 220);
    link->run_for(700s);
    link->ends[end].clock_offset += 100s;
    link->restart_end(end);
    link->run_for(3s);
    set_delays(220, 20);
    link->run_for(3s);
    EXPECT_LT(measure_error_ms(), 10) << "end " << end;
  }
}

TEST_F(DeadlineTranslationTest, MakesNoFrameYoungerIfOneDelayFallsMoreSlowlyThanDrift) {
  start_link({.delay_ms = 20});
  set_delays(220, 220);
  link->run_for(700s);
  for (int second = 0; second <= 500; ++second) {
    set_delays(220, 220 - second * 0.4);
    link->run_for(1s);
  }
  EXPECT_LT(measure_error_ms(), 10);
  link->run_for(700s);
  EXPECT_LT(measure_error_ms(), 10);
}

class RebootOnLongerRouteTest : public DeadlineTranslationTest {
 protected:
  /// Both delays have risen from 20 to 220 ms. They change again while the receiver reboots.
  double measure_error_after_reboot_ms(double forward_ms, double reverse_ms) {
    start_link({.delay_ms = 20});
    set_delays(220, 220);
    link->run_for(700s);
    set_delays(forward_ms, reverse_ms);
    link->ends[1].clock_offset += 100s;
    link->restart_end(1);
    link->run_for(3s);
    return measure_error_ms(500ms);
  }
};

TEST_F(RebootOnLongerRouteTest, MakesNoFrameYoungerIfOneDelayFalls) {
  EXPECT_LT(measure_error_after_reboot_ms(220, 20), 10);
}

TEST_F(RebootOnLongerRouteTest, MakesNoFrameYoungerIfTheDelaysTradeDuringAReboot) {
  EXPECT_LT(measure_error_after_reboot_ms(420, 20), 10);
  link->run_for(700s);
  EXPECT_LT(measure_error_ms(500ms), 10);
}

TEST_F(RebootOnLongerRouteTest, ChargesAtMostTheRiseOfAnUnchangedRoute) {
  EXPECT_THAT(measure_error_after_reboot_ms(220, 220),
              testing::AllOf(testing::Gt(-204), testing::Lt(2)));
}

TEST_F(DeadlineTranslationTest, KnownIssueMakesNoFrameYoungerOnALinkThatWasNeverSymmetric) {
  start_link({.delay_ms = 150});
  set_delays(240, 40);
  link->restart_end(0);
  link->restart_end(1);
  link->run_for(3s);
  const double error_ms = measure_error_ms();
  expect_known_issue([&] { EXPECT_LT(error_ms, 10); });
}

class RebootDuringReverseQueueTest : public DeadlineTranslationTest {
 protected:
  void SetUp() override {
    start_link({.delay_ms = 20});
    set_delays(20, 600);
    link->run_for(5s);
    link->ends[1].clock_offset += 100s;
    link->ends[1].drift_ppm = link->ends[0].drift_ppm;
    link->restart_end(1);
    link->run_for(4s);
  }
};

TEST_F(RebootDuringReverseQueueTest, ErrorFallsToHalfOfTheQueue) {
  link->run_for(750s);
  EXPECT_NEAR(measure_error_ms(), -290, 4);
}

TEST_F(RebootDuringReverseQueueTest, KnownIssueTimelyFrameDoesNotLookExpired) {
  const double apparent_age_ms = 20 - measure_error_ms();
  expect_known_issue([&] { EXPECT_LT(apparent_age_ms, to_milliseconds(relay_frame_deadline)); });
}

TEST_F(DeadlineTranslationTest, IsExactTenMinutesAfterQueueBeginsDuringReboot) {
  start_link({.delay_ms = 20});
  set_delays(220, 20);
  link->ends[1].clock_offset += 100s;
  link->restart_end(1);
  link->run_for(700s);
  EXPECT_NEAR(measure_error_ms(), 0, 4);
}

}  // namespace
}  // namespace zephyr
