// The parity that a channel sends, and the packets that it offers to local repair.

#include "link/channel_fixture.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<size_t> list_sizes(const std::vector<OutgoingPacket>& packets) {
  std::vector<size_t> sizes;
  std::ranges::transform(packets, std::back_inserter(sizes), &OutgoingPacket::get_size);
  return sizes;
}

TEST_F(ChannelTest, LimitsParityToAMultipleOfSparseMedia) {
  start_link({.delay_ms = 200, .loss_percent = 20, .loss_burst_packets = 4});
  for (int count = 0; count < 1000; ++count) {
    send_packet(1000);
    link->run_for(30ms);
  }
  const ChannelCounters& counters = get_sender().get_counters();
  EXPECT_GT(counters.parity_bytes, counters.offered_bytes / 2);
  EXPECT_LT(counters.parity_bytes, 4 * counters.offered_bytes);
}

TEST_F(ChannelTest, LimitsParityAsSoonAsTheHostIsShortOfCpu) {
  const auto run_with_scheduling_delays = [&] {
    link->run_for(1s, [&] {
      send_packet(600, TrafficClass::media, 140ms);
      if (link->ends[0].resume_time < link->get_time()) {
        link->ends[0].resume_time = link->get_time() + 30ms;
      }
    });
    return get_sender().get_counters();
  };
  for (const bool is_warm_up_urgent : {true, false}) {
    SCOPED_TRACE(is_warm_up_urgent ? "warm-up with 140 ms lifetime"
                                   : "warm-up with default lifetime");
    start_link({.delay_ms = 40, .loss_percent = 2});
    if (is_warm_up_urgent) {
      link->run_for(4s, [&] { send_packet(600, TrafficClass::media, 140ms); });
    } else {
      run_traffic(20, 4s);
    }
    const ChannelCounters before = run_with_scheduling_delays();
    change_conditions([](LinkConditions& conditions) { conditions.loss_percent = 15; });
    const ChannelCounters after = run_with_scheduling_delays();
    EXPECT_GT(after.parity_bytes, before.parity_bytes);
    EXPECT_LT(after.parity_bytes - before.parity_bytes,
              (after.offered_bytes - before.offered_bytes) / 5);
  }
}

TEST_F(ChannelTest, SendsLittleParityIfDelayTakesTheSlackOfASparseChannel) {
  // The delay is upstream of a nearly clean link, or a standing queue on a lossy one.
  for (const auto& [initial_delay_ms, loss_percent] : {std::pair{240.0, 0.3}, {40.0, 5.0}}) {
    start_link(
        {.delay_ms = initial_delay_ms, .loss_percent = loss_percent, .loss_burst_packets = 4});
    change_conditions([](LinkConditions& conditions) { conditions.delay_ms = 240; });
    for (int count = 0; count < 1000; ++count) {
      send_packet(1300, TrafficClass::media, 300ms);
      link->run_for(10ms);
    }
    const ChannelCounters& counters = get_sender().get_counters();
    EXPECT_LT(counters.parity_bytes, counters.offered_bytes * (loss_percent < 1 ? 0.9 : 0.5))
        << loss_percent << "% loss";
  }
}

TEST_F(ChannelTest, SendsNoParityOnANearlyCleanLinkWhoseQueueComesAndGoes) {
  start_link({.delay_ms = 200, .loss_percent = 0.3});
  run_traffic(10, 3s);
  const auto run_with_delay = [&](double delay_ms) {
    change_conditions([&](LinkConditions& conditions) { conditions.delay_ms = delay_ms; });
    run_traffic(10, 1s);
    return get_sender().get_counters().parity_bytes;
  };
  const uint64_t parity_bytes = run_with_delay(280);
  EXPECT_GT(parity_bytes, 0);
  EXPECT_EQ(run_with_delay(200), parity_bytes);
}

TEST_F(ChannelTest, DoesNotFillALossyLinkWithParity) {
  start_link({.delay_ms = 200, .loss_percent = 20, .capacity_mbps = 100});
  for (int count = 0; count < 2000; ++count) {
    send_packet(13'000);
    link->run_for(2ms);
  }
  EXPECT_LT(get_sender().get_measurements().sent_bps, 92e6);
}

TEST_F(ChannelTest, ReducesParityIfLossComesFromAFullLink) {
  start_link({.delay_ms = 200, .loss_percent = 2, .loss_burst_packets = 2, .capacity_mbps = 100});
  const auto measure_parity_bytes = [&] {
    const uint64_t previous_bytes = get_sender().get_counters().parity_bytes;
    run_traffic(20, 1s);
    return get_sender().get_counters().parity_bytes - previous_bytes;
  };
  measure_parity_bytes();
  const uint64_t normal_bytes = measure_parity_bytes();
  change_conditions([](LinkConditions& conditions) { conditions.capacity_mbps = 15; });
  measure_parity_bytes();
  for (int second = 0; second < 5; ++second) {
    EXPECT_LT(measure_parity_bytes(), normal_bytes);
  }
}

TEST_F(ChannelTest, SendsNoParityForTargetTimeOnChannelWithOneThinStream) {
  start_link({.delay_ms = 100, .loss_percent = 1});
  for (int count = 0; count < 300; ++count) {
    send_packet(1000);
    link->run_for(33ms);
  }
  EXPECT_LT(get_sender().get_counters().parity_bytes,
            get_sender().get_counters().offered_bytes / 20);
  expect_exactly_once_delivery();
}

TEST_F(ChannelTest, SendsNoParityInsideASite) {
  start_link({.delay_ms = 0.2, .loss_percent = 1});
  link->run_for(1s, [&] { send_packet(600, TrafficClass::media, 15ms); });
  EXPECT_EQ(get_sender().get_counters().parity_bytes, 0);
}

TEST_F(ChannelTest, RepairsOnlyTransitPacketsByParityWhileRetransmissionsHaveTime) {
  for (const bool is_transit : {false, true}) {
    start_link({.delay_ms = 80, .loss_percent = 0.3});
    link->ends[1].handle_packet = [](const ReceivedPacket&) {};
    link->run_for(4s, [&] {
      link->send_packet(0, {.deadline = link->get_time() + 750ms + ChannelConfig().target_lead,
                            .is_transit = is_transit,
                            .payload = SharedBytes(Bytes(3000))});
    });
    const ChannelCounters& counters = get_sender().get_counters();
    const uint64_t lost_count = link->ends[0].outgoing_model.get_counters().loss_drop_count;
    EXPECT_EQ(get_receiver().get_counters().recovered_symbols > lost_count * 3 / 4, is_transit);
    EXPECT_LE(counters.parity_bytes, is_transit ? counters.offered_bytes / 25 : 0);
  }
}

TEST_F(ChannelTest, ProtectsStorageOnlyIfItPrefersParity) {
  for (const bool prefers_parity : {false, true}) {
    start_link({.delay_ms = 80, .loss_percent = 0.5});
    link->ends[1].handle_packet = [](const ReceivedPacket&) {};
    link->run_for(4s, [&] {
      link->send_packet(0, {.traffic_class = TrafficClass::storage,
                            .deadline = link->get_time() + 1s,
                            .prefers_parity = prefers_parity,
                            .payload = SharedBytes(Bytes(3000))});
    });
    const uint64_t lost_count = link->ends[0].outgoing_model.get_counters().loss_drop_count;
    EXPECT_EQ(get_receiver().get_counters().recovered_symbols > lost_count * 3 / 4, prefers_parity);
    EXPECT_EQ(get_sender().get_counters().parity_bytes > 0, prefers_parity);
  }
}

TEST_F(ChannelTest, RetransmitsOnlySourcesOfCodeAcrossPaths) {
  for (const PathCoding coding : {PathCoding::source, PathCoding::parity}) {
    start_link({.delay_ms = 125, .loss_percent = 5, .loss_burst_ms = 20});
    link->ends[1].handle_packet = [](const ReceivedPacket&) {};
    link->run_for(5s, [&] {
      link->send_packet(0, {.deadline = link->get_time() + 430ms,
                            .path_coding = coding,
                            .payload = SharedBytes(Bytes(600))});
    });
    const ChannelCounters& counters = get_sender().get_counters();
    const bool is_source = coding == PathCoding::source;
    EXPECT_EQ(counters.parity_bytes, is_source ? 0 : 20'000 * 600);
    EXPECT_EQ(counters.offered_bytes > 0, is_source);
    EXPECT_EQ(counters.retransmitted_bytes > 0, is_source);
    EXPECT_EQ(counters.second_path_packets, 0);
  }
}

TEST_F(ChannelTest, MeasuresBurstDurationOfThinChannelOnlyIfBurstsLastForATime) {
  const auto measure_burst_duration = [&](const LinkConditions& conditions) {
    start_link(conditions);
    for (int count = 0; count < 600; ++count) {
      send_packet(6000);
      link->run_for(33ms);
    }
    return to_milliseconds(get_sender().get_measurements().burst_duration);
  };
  EXPECT_NEAR(measure_burst_duration({.delay_ms = 125, .loss_percent = 5, .loss_burst_ms = 20}), 20,
              12);
  EXPECT_EQ(measure_burst_duration({.delay_ms = 125, .loss_percent = 5, .loss_burst_packets = 4}),
            0);
}

TEST_F(ChannelTest, CopiesEachUnacknowledgedPacketOnce) {
  start_link({.delay_ms = 10});
  send_packet(5000);
  link->run_for(50ms);
  link->ends[0].outgoing_model.set_failed(true);
  send_packet(5001);
  link->run_for(10ms);
  send_packet(5002);
  link->run_for(10ms);
  send_packet(5003, TrafficClass::media, 20ms);
  link->run_for(100ms);
  send_packet(5004);
  const TimePoint now = link->ends[0].to_local_time(link->get_time());
  EXPECT_THAT(list_sizes(get_sender().copy_pending_packets(now)), ElementsAre(5001, 5002, 5004));
  EXPECT_THAT(get_sender().copy_pending_packets(now), IsEmpty());
}

TEST_F(ChannelTest, RetainsAcknowledgedPacketsForTheirRetention) {
  start_link({.delay_ms = 10});
  link->ends[1].handle_packet = [](const ReceivedPacket&) {};
  for (const auto& [size, retention] : {std::pair{100, 200ms}, {101, 50ms}, {102, 0ms}}) {
    link->send_packet(0, {.deadline = link->get_time() + 400ms,
                          .retention = retention,
                          .payload = SharedBytes(Bytes(size))});
  }
  link->run_for(100ms);
  const TimePoint now = link->ends[0].to_local_time(link->get_time());
  EXPECT_THAT(get_sender().copy_pending_packets(now), IsEmpty());
  const std::vector<RetainedPacket> retained = get_sender().take_retained_packets(now);
  ASSERT_EQ(retained.size(), 1);
  EXPECT_EQ(retained.front().packet.get_size(), 100);
  EXPECT_THAT(get_sender().take_retained_packets(now), IsEmpty());
}

TEST_F(ChannelTest, RestartsRetentionAtARetransmission) {
  start_link({.delay_ms = 30});
  link->ends[1].handle_packet = [](const ReceivedPacket&) {};
  link->ends[0].outgoing_model.set_failed(true);
  link->send_packet(0, {.deadline = link->get_time() + 450ms,
                        .retention = 250ms,
                        .payload = SharedBytes(Bytes(3000))});
  link->run_for(2ms);
  link->ends[0].outgoing_model.set_failed(false);
  link->run_for(280ms);
  EXPECT_EQ(
      get_sender().take_retained_packets(link->ends[0].to_local_time(link->get_time())).size(), 1);
}

TEST_F(ChannelTest, RequestsSecondPathOnlyForLastRetransmissionAfterLongBurst) {
  start_link({.delay_ms = 50}, {.target_lead = 0ms});
  const auto lose_packet = [&](size_t size, Duration lifetime) {
    link->ends[0].outgoing_model.set_failed(true);
    send_packet(size, TrafficClass::media, lifetime);
    link->run_for(2ms);
    link->ends[0].outgoing_model.set_failed(false);
    send_packet(100);
    link->run_for(1s);
    return list_sizes(get_sender().take_second_path_packets());
  };
  EXPECT_THAT(lose_packet(14'000, 475ms), IsEmpty());
  EXPECT_THAT(lose_packet(3000, 260ms), IsEmpty());
  EXPECT_THAT(lose_packet(14'000, 260ms), ElementsAre(14'000));
  expect_exactly_once_delivery();
}

TEST_F(ChannelTest, RequestsSecondPathForFirstRetransmissionOnLongLink) {
  start_link({.delay_ms = 70});
  run_traffic(20, 2s);
  link->ends[0].outgoing_model.set_failed(true);
  send_packet(1000);
  link->run_for(2ms);
  link->ends[0].outgoing_model.set_failed(false);
  run_traffic(20, 200ms);
  EXPECT_THAT(list_sizes(get_sender().take_second_path_packets()), ElementsAre(1000));
}

TEST_F(ChannelTest, CopiesPendingPacketThatWasOfferedToASecondPath) {
  start_link({.delay_ms = 50}, {.target_lead = 0ms});
  link->ends[0].outgoing_model.set_failed(true);
  send_packet(5000, TrafficClass::media, 260ms);
  link->run_for(150ms);
  ASSERT_THAT(list_sizes(get_sender().take_second_path_packets()), ElementsAre(5000));
  const TimePoint now = link->ends[0].to_local_time(link->get_time());
  EXPECT_THAT(list_sizes(get_sender().copy_pending_packets(now)), ElementsAre(5000));
}

TEST_F(ChannelTest, RetransmitsBeforeWaitingParity) {
  start_link({.delay_ms = 15, .capacity_mbps = 2});
  link->ends[0].outgoing_model.set_failed(true);
  send_packet(100);
  link->run_for(1ms);
  link->ends[0].outgoing_model.set_failed(false);
  // The parity of this packet occupies the link for over 100 ms.
  sent_sizes.push_back(1200);
  link->send_packet(0, {.traffic_class = TrafficClass::media,
                        .deadline = link->get_time() + relay_frame_deadline,
                        .prefers_parity = true,
                        .payload = SharedBytes(make_content(1, sent_sizes.back()))});
  link->run_for(90ms);
  EXPECT_THAT(received_ids, testing::ElementsAre(1, 0));
}

}  // namespace
}  // namespace zephyr
