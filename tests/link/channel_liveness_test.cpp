// A channel's reports, timeouts and states.

#include <random>

#include "link/channel_fixture.h"

namespace zephyr {
namespace {

TEST_F(ChannelTest, DetectsFailureOfEitherDirectionAndRecovers) {
  start_link({.delay_ms = 30});
  for (const size_t direction : {0, 1}) {
    run_traffic(10, 1s);
    link->ends[direction].outgoing_model.set_failed(true);
    const Duration feedback_time = direction == 0 ? 60ms : 30ms;
    EXPECT_LE(run_until_state(ChannelState::suspect, true), feedback_time + 70ms);
    EXPECT_NEAR(to_milliseconds(run_until_state(ChannelState::down, true)), 140, 10);
    run_traffic(10, 5s);
    link->ends[direction].outgoing_model.set_failed(false);
    EXPECT_LE(run_until_state(ChannelState::up, false), 120ms);
    link->run_for(500ms);
    EXPECT_LT(get_sender().get_measurements().loss_ratio, 0.001);
  }
}

TEST_F(ChannelTest, DetectsFailureOfIdleLink) {
  start_link({.delay_ms = 30});
  link->ends[0].outgoing_model.set_failed(true);
  EXPECT_LE(run_until_state(ChannelState::down, false), 400ms);
}

TEST_F(ChannelTest, DetectsFailureInTimeWithLongIterations) {
  for (const auto& [iteration, max_detection_time] :
       {std::pair{8ms, 260ms}, {20ms, 340ms}, {40ms, 560ms}}) {
    start_link({.delay_ms = 5});
    const auto run_iteration = [&, length = iteration] {
      link->ends[0].resume_time = link->get_time() + length;
      run_traffic(10, length);
    };
    for (int count = 0; count < 100; ++count) {
      run_iteration();
    }
    const TimePoint failure_time = link->get_time();
    link->ends[0].outgoing_model.set_failed(true);
    while (get_sender().get_state() != ChannelState::down && link->get_time() < failure_time + 5s) {
      run_iteration();
    }
    EXPECT_LE(to_milliseconds(link->get_time() - failure_time), max_detection_time.count());
  }
}

TEST_F(ChannelTest, StaysUpThroughLossBurstsWithLongIterations) {
  start_link({.delay_ms = 60, .loss_percent = 2.5, .loss_burst_packets = 4});
  for (int count = 0; count < 10'000; ++count) {
    link->ends[0].resume_time = link->get_time() + 40ms;
    link->run_for(40ms);
  }
  EXPECT_EQ(get_sender().get_counters().failures, 0);
}

TEST_F(ChannelTest, SendsOnlyTheProbesThatProveAFailure) {
  start_link({.delay_ms = 150});
  link->ends[1].outgoing_model.set_failed(true);
  size_t datagram_count = 0;
  link->ends[0].observe_datagram = [&](const Bytes&) { ++datagram_count; };
  EXPECT_LE(run_until_state(ChannelState::down, false), 700ms);
  EXPECT_LE(datagram_count, 50);
}

TEST_F(ChannelTest, StaysUpThroughLossBurstsOnIdleLink) {
  start_link({.delay_ms = 60, .loss_percent = 0.5, .loss_burst_packets = 4});
  link->run_for(600s);
  EXPECT_EQ(get_sender().get_counters().failures, 0);
  EXPECT_LT(link->ends[0].outgoing_model.get_counters().packet_count, 600 * 35);
}

TEST_F(ChannelTest, StaysUpThroughBurstsOfLostReportsOnSingleStream) {
  start_link({.delay_ms = 90, .loss_percent = 2.5, .loss_burst_packets = 4});
  link->ends[1].handle_packet = [](const ReceivedPacket&) {};
  for (int count = 0; count < 9000; ++count) {
    link->send_packet(0, {.deadline = link->get_time() + relay_frame_deadline,
                          .payload = SharedBytes(Bytes(12'000))});
    link->run_for(33ms);
  }
  EXPECT_GT(get_sender().get_counters().suspicions, 0);
  EXPECT_EQ(get_sender().get_counters().failures, 0);
}

TEST_F(ChannelTest, RarelySuspectsALinkWithFrequentLongBursts) {
  start_link({.delay_ms = 50, .loss_percent = 5, .loss_burst_ms = 20});
  run_traffic(10, 60s);
  EXPECT_LE(get_sender().get_counters().suspicions, 4);
  link->ends[0].outgoing_model.set_failed(true);
  EXPECT_LT(run_until_state(ChannelState::suspect, true), 250ms);
}

TEST_F(ChannelTest, LostReportsDoNotPostponeSuspicion) {
  for (const Duration loss_duration : {20ms, 40ms, 60ms}) {
    start_link({.delay_ms = 50});
    run_traffic(10, 1s);
    const TimePoint failure_time = link->get_time();
    link->ends[0].outgoing_model.set_failed(true);
    // The acknowledgements of the last 10 ms before the failure are lost.
    run_traffic(10, 40ms);
    link->ends[1].outgoing_model.set_failed(true);
    run_traffic(10, loss_duration);
    link->ends[1].outgoing_model.set_failed(false);
    run_traffic(10, failure_time + 170ms - link->get_time());
    EXPECT_EQ(get_sender().get_state(), ChannelState::suspect) << to_milliseconds(loss_duration);
  }
}

TEST_F(ChannelTest, DoesNotBlameNeighborForLocalPause) {
  start_link({.delay_ms = 30});
  run_traffic(10, 1s);
  link->ends[0].resume_time = link->ends[1].resume_time = link->get_time() + 1s;
  link->run_for(2s);
  EXPECT_EQ(get_sender().get_counters().suspicions, 0);
}

TEST_F(ChannelTest, UnreadBacklogCausesNoTimeout) {
  start_link({.delay_ms = 30});
  run_traffic(10, 1s);
  link->ends[0].backlog_age = 200ms;
  run_traffic(10, 1s);
  EXPECT_EQ(get_sender().get_counters().suspicions, 0);
  EXPECT_EQ(get_sender().get_counters().retransmitted_bytes, 0);
}

TEST_F(ChannelTest, DoesNotSuspectNeighborOnHostThatIsShortOfCpu) {
  start_link({.delay_ms = 5});
  std::mt19937 random(1);
  const auto run_with_scheduling_delays = [&](Duration duration) {
    link->run_for(duration, [&] {
      send_packet(500);
      for (SimulatedLink::End& end : link->ends) {
        if (end.resume_time < link->get_time() - 1ms) {
          end.resume_time = link->get_time() + 20ms + Duration(random() % 70'000);
        }
      }
    });
  };
  run_with_scheduling_delays(2s);
  const ChannelCounters before = get_sender().get_counters();
  run_with_scheduling_delays(10s);
  EXPECT_EQ(get_sender().get_counters().suspicions, before.suspicions);
  EXPECT_EQ(get_sender().get_counters().retransmitted_bytes, before.retransmitted_bytes);
}

struct BacklogCase {
  Duration packet_lifetime;
  double max_retransmitted_ratio = 0;
};

class NeighborBacklogTest : public ChannelTest, public testing::WithParamInterface<BacklogCase> {};

INSTANTIATE_TEST_SUITE_P(Lifetimes, NeighborBacklogTest,
                         testing::Values(BacklogCase{relay_frame_deadline, 0.05},
                                         BacklogCase{120ms, 0.1}));

TEST_P(NeighborBacklogTest, DoesNotRetransmitToNeighborWithGrowingBacklog) {
  start_link({.delay_ms = 20});
  link->run_for(1s, [&] { send_packet(1000); });
  const ChannelCounters before = get_sender().get_counters();
  // The neighbor reads half of what arrives.
  link->run_for(800ms, [&] {
    send_packet(1000, TrafficClass::media, GetParam().packet_lifetime);
    link->ends[1].backlog_age += SimulatedLink::step_interval / 2;
  });
  const ChannelCounters after = get_sender().get_counters();
  EXPECT_EQ(after.suspicions, before.suspicions);
  EXPECT_LT(after.retransmitted_bytes - before.retransmitted_bytes,
            (after.offered_bytes - before.offered_bytes) * GetParam().max_retransmitted_ratio);
}

TEST_F(ChannelTest, TimeoutsFollowTheJitterOfTheNeighbor) {
  start_link({.delay_ms = 5});
  const auto run_with_neighbor_pauses = [&] {
    for (int count = 0; count < 10; ++count) {
      link->ends[1].resume_time = link->get_time() + 90ms;
      run_traffic(10, 300ms);
    }
    return get_sender().get_counters().suspicions;
  };
  const uint64_t suspicion_count = run_with_neighbor_pauses();
  EXPECT_EQ(run_with_neighbor_pauses(), suspicion_count);

  run_traffic(10, 15s);
  link->ends[0].outgoing_model.set_failed(true);
  EXPECT_LE(run_until_state(ChannelState::suspect, true), 80ms);
}

TEST_F(ChannelTest, LossBurstsDoNotLengthenTheTimeouts) {
  start_link({.delay_ms = 5});
  for (size_t count = 0; count < 20; ++count) {
    run_traffic(10, 500ms);
    link->ends[count / 10].outgoing_model.set_failed(true);
    EXPECT_LE(run_until_state(ChannelState::suspect, true), 80ms);
    link->ends[count / 10].outgoing_model.set_failed(false);
  }
}

TEST_F(ChannelTest, DelaysFeedbackOnlyForThinTrafficWithSlack) {
  start_link({.delay_ms = 20});
  size_t report_count = 0;
  link->ends[1].observe_datagram = [&](const Bytes&) { ++report_count; };
  const auto count_reports_per_second = [&](size_t packet_size, Duration lifetime) {
    for (int index = 0; index < 1000; ++index) {
      report_count = index == 500 ? 0 : report_count;
      send_packet(packet_size, TrafficClass::media, lifetime);
      link->run_for(2ms);
    }
    return report_count;
  };
  EXPECT_LE(count_reports_per_second(400, 475ms), 45);
  EXPECT_GE(count_reports_per_second(400, 120ms), 150);
  EXPECT_GE(count_reports_per_second(4000, 475ms), 150);
  EXPECT_EQ(get_sender().get_counters().retransmitted_bytes, 0);
}

/// Thin traffic in both directions, at intervals that share no phase with the reports.
class ThinDuplexChannelTest : public ChannelTest {
 protected:
  void run_duplex_traffic(Duration duration) {
    link->run_for(duration, [&] {
      const Duration time = link->get_time().time_since_epoch();
      if (time % 11ms == 0us) {
        send_packet(300);
      }
      if (time % 13ms == 0us) {
        link->send_packet(1, {.deadline = link->get_time() + relay_frame_deadline,
                              .payload = SharedBytes(Bytes(300))});
      }
    });
  }
};

TEST_F(ThinDuplexChannelTest, DataDatagramsCarryTheReports) {
  start_link({.delay_ms = 20});
  run_duplex_traffic(1s);
  size_t report_count = 0;
  for (SimulatedLink::End& end : link->ends) {
    end.observe_datagram = [&](const Bytes& datagram) {
      report_count += parse_datagram_header(datagram)->type == DatagramType::report ? 1 : 0;
    };
  }
  run_duplex_traffic(10s);
  EXPECT_LE(report_count, 20);
  EXPECT_EQ(get_sender().get_counters().retransmitted_bytes, 0);
  EXPECT_NEAR(to_milliseconds(get_sender().get_measurements().round_trip_time), 40, 1);
  expect_exactly_once_delivery();
}

TEST_F(ThinDuplexChannelTest, SuspectsAFailureWithinTheTimeoutOfDelayedFeedback) {
  start_link({.delay_ms = 20});
  for (int count = 0; count < 20; ++count) {
    run_duplex_traffic(2s + count * 1ms);
    const TimePoint failure_time = link->get_time();
    link->ends[0].outgoing_model.set_failed(true);
    while (get_sender().get_state() == ChannelState::up) {
      // The next packet, the round trip, the delayed feedback and the timeout.
      ASSERT_LE(link->get_time() - failure_time, 11ms + 40ms + 25ms + 60ms);
      run_duplex_traffic(1ms);
    }
    link->ends[0].outgoing_model.set_failed(false);
  }
}

TEST_F(ThinDuplexChannelTest, RepairsLossOfDatagramsWithReports) {
  start_link({.delay_ms = 20, .loss_percent = 1});
  run_duplex_traffic(30s);
  EXPECT_GT(get_sender().get_counters().retransmitted_bytes, 0);
  EXPECT_EQ(get_sender().get_counters().failures, 0);
  expect_exactly_once_delivery();
}

TEST_F(ChannelTest, StandbyChannelReportsRarelyAndDetectsAFailureWhenUsed) {
  start_link({.delay_ms = 1});
  get_sender().set_usage({.probe_mode = ProbeMode::standby});
  get_receiver().set_usage({.probe_mode = ProbeMode::standby});
  const uint64_t packet_count = link->ends[0].outgoing_model.get_counters().packet_count;
  link->run_for(120s);
  EXPECT_LE(link->ends[0].outgoing_model.get_counters().packet_count - packet_count, 20);

  const TimePoint deadline = link->get_time() + relay_frame_deadline;
  send_packet(100);
  link->run_for(1s);
  EXPECT_LT(std::chrono::abs(last_packet.deadline - deadline), 5ms);
  link->ends[0].outgoing_model.set_failed(true);
  EXPECT_LE(run_until_state(ChannelState::suspect, true), 90ms);
}

TEST_F(ChannelTest, AlignedDormantReportsArriveWhenTheNeighborSends) {
  start_link({.delay_ms = 30});
  get_sender().set_usage({.probe_mode = ProbeMode::dormant, .aligns_reports = true});
  get_receiver().set_usage({.probe_mode = ProbeMode::dormant});
  link->run_for(2s);
  std::vector<TimePoint> arrival_times;
  std::vector<TimePoint> send_times;
  link->ends[0].observe_datagram = [&](const Bytes&) {
    arrival_times.push_back(link->get_time() + 30ms);
  };
  link->ends[1].observe_datagram = [&](const Bytes&) { send_times.push_back(link->get_time()); };
  link->run_for(20100ms);
  ASSERT_NEAR(arrival_times.size(), 50, 1);
  ASSERT_NEAR(send_times.size(), 50, 1);
  EXPECT_LT(std::chrono::abs(arrival_times.back() - send_times.back()), 1ms);
}

TEST_F(ChannelTest, CanCloseOnlyIfNeitherEndUsesIt) {
  start_link({.delay_ms = 20});
  get_receiver().set_usage({.is_unused = true});
  link->run_for(1s);
  EXPECT_FALSE(get_sender().can_close() || get_receiver().can_close());
  get_sender().set_usage({.is_unused = true});
  link->run_for(25ms);
  EXPECT_TRUE(get_sender().can_close() && get_receiver().can_close());
}

}  // namespace
}  // namespace zephyr
