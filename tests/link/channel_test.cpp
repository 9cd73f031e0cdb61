#include "link/channel.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "base/byte_codec.h"
#include "link/simulated_link.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// The content is a function of `id`, which the first four bytes hold.
Bytes make_content(uint32_t id, size_t size) {
  Bytes bytes;
  ByteWriter(bytes).write_uint<4>(id);
  while (bytes.size() < size) {
    bytes.push_back(static_cast<uint8_t>(mix_bits(uint64_t{id} << 32 | bytes.size())));
  }
  return bytes;
}

std::vector<size_t> list_sizes(const std::vector<OutgoingPacket>& packets) {
  std::vector<size_t> sizes;
  std::ranges::transform(packets, std::back_inserter(sizes), &OutgoingPacket::get_size);
  return sizes;
}

class ChannelTest : public testing::Test {
 protected:
  void start_link(const LinkConditions& conditions, const ChannelConfig& config = {}) {
    link.emplace(conditions, config);
    link->ends[1].handle_packet = [this](const ReceivedPacket& packet) {
      const auto id = static_cast<uint32_t>(ByteReader(packet.bytes.get_span()).read_uint<4>());
      ASSERT_EQ(to_bytes(packet.bytes.get_span()), make_content(id, sent_sizes.at(id)));
      received_ids.push_back(id);
      last_packet = packet;
    };
    link->run_for(3s);
    ASSERT_EQ(get_sender().get_state(), ChannelState::up);
  }

  bool send_packet(size_t size, TrafficClass traffic_class = TrafficClass::media,
                   Duration lifetime = relay_frame_deadline) {
    const SharedBytes content(make_content(sent_sizes.size(), size));
    const size_t header_size = sent_sizes.size() * 37 % std::min<size_t>(size + 1, 2000);
    sent_sizes.push_back(size);
    return link->send_packet(0, {.traffic_class = traffic_class,
                                 .deadline = link->get_time() + lifetime,
                                 .header = {content.data(), content.data() + header_size},
                                 .payload = content.get_slice(header_size)});
  }

  /// Sends one packet per step.
  void run_traffic(double rate_mbps, Duration duration) {
    const auto size = static_cast<size_t>(rate_mbps / 8 * SimulatedLink::step_interval.count());
    link->run_for(duration, [&] { send_packet(size); });
  }

  /// Returns how long the sender took to reach `state`, with 10 Mbit/s of traffic if `is_busy`.
  Duration run_until_state(ChannelState state, bool is_busy) {
    const TimePoint start = link->get_time();
    while (get_sender().get_state() != state && link->get_time() < start + 5s) {
      is_busy ? run_traffic(10, 1ms) : link->run_for(1ms);
    }
    return link->get_time() - start;
  }

  void change_conditions(const std::function<void(LinkConditions&)>& change) {
    LinkConditions conditions = link->ends[0].outgoing_model.get_conditions();
    change(conditions);
    link->ends[0].outgoing_model.set_conditions(conditions);
  }

  void expect_exactly_once_delivery() {
    link->run_for(2s);
    EXPECT_EQ(received_ids.size(), sent_sizes.size());
    EXPECT_EQ(std::set(received_ids.begin(), received_ids.end()).size(), sent_sizes.size());
  }

  Channel& get_sender() { return *link->ends[0].channel; }
  Channel& get_receiver() { return *link->ends[1].channel; }

  std::optional<SimulatedLink> link;
  std::vector<size_t> sent_sizes;
  std::vector<uint32_t> received_ids;
  ReceivedPacket last_packet;
};

TEST_F(ChannelTest, DeliversEverySizeOnceUnderLossAndReordering) {
  for (const RecoveryMode mode : {RecoveryMode::arq, RecoveryMode::hybrid, RecoveryMode::fec}) {
    sent_sizes.clear();
    received_ids.clear();
    start_link({.delay_ms = 10, .jitter_ms = 3, .reorder_percent = 5, .loss_percent = 10},
               {.recovery_mode = mode});
    std::mt19937 random(1);
    link->run_for(1s, [&] {
      const size_t max_size = random() % 4 == 0 ? max_packet_bytes : 1400;
      send_packet(4 + random() % (max_size - 3), static_cast<TrafficClass>(random() % 3));
    });
    expect_exactly_once_delivery();
  }
}

TEST_F(ChannelTest, FillsDatagramsWhateverThePacketSize) {
  start_link({.delay_ms = 5});
  std::vector<size_t> sizes;
  link->ends[0].observe_datagram = [&](const Bytes& datagram) {
    if (parse_datagram_header(datagram)->type == DatagramType::data) {
      sizes.push_back(datagram.size());
    }
  };
  for (size_t index = 0; index < 1000; ++index) {
    send_packet(600 + index % 300);
  }
  expect_exactly_once_delivery();
  sizes.pop_back();
  EXPECT_THAT(sizes, testing::Each(max_datagram_bytes));
}

TEST_F(ChannelTest, SendsControlThenMediaByDeadlineThenStorage) {
  start_link({.delay_ms = 5});
  send_packet(3000, TrafficClass::storage);
  send_packet(3000, TrafficClass::media, 400ms);
  send_packet(3000, TrafficClass::media, 300ms);
  send_packet(3000, TrafficClass::control);
  link->run_for(100ms);
  EXPECT_THAT(received_ids, ElementsAre(3, 2, 1, 0));
  EXPECT_EQ(last_packet.traffic_class, TrafficClass::storage);
}

TEST_F(ChannelTest, DropsPacketThatCannotArriveInTime) {
  start_link({.delay_ms = 50});
  send_packet(100, TrafficClass::media, 40ms);
  send_packet(100, TrafficClass::media, 60ms);
  link->run_for(1s);
  EXPECT_THAT(received_ids, ElementsAre(1));
  EXPECT_EQ(get_sender().get_counters().expired_packets, 1);
}

TEST_F(ChannelTest, RefusesPacketAtFullQueue) {
  start_link({.delay_ms = 5}, {.max_queue_bytes = 2500});
  EXPECT_TRUE(send_packet(2000));
  EXPECT_FALSE(send_packet(2000));
  EXPECT_TRUE(send_packet(2000, TrafficClass::control));
  EXPECT_EQ(get_sender().get_counters().overflowed_packets, 1);
}

TEST_F(ChannelTest, PacesWithoutOverflowingTheLinkQueue) {
  start_link({.delay_ms = 20, .capacity_mbps = 50});
  for (size_t index = 0; index < 600; ++index) {
    send_packet(10'000, TrafficClass::storage, 10s);
  }
  link->run_for(1100ms);
  EXPECT_EQ(received_ids.size(), 600);
  EXPECT_EQ(link->ends[0].outgoing_model.get_counters().queue_drop_count, 0);
}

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

TEST_F(ChannelTest, MeasuresLossAndBurstLengthPerDirection) {
  start_link({.delay_ms = 30});
  change_conditions([](LinkConditions& conditions) {
    conditions.loss_percent = 8;
    conditions.loss_burst_packets = 4;
  });
  run_traffic(200, 2s);
  const ChannelMeasurements measurements = get_sender().get_measurements();
  EXPECT_NEAR(measurements.loss_ratio, 0.08, 0.025);
  EXPECT_NEAR(measurements.burst_length, 4, 1);
  EXPECT_NEAR(measurements.offered_bps, 210e6, 5e6);
  EXPECT_NEAR(to_milliseconds(measurements.round_trip_time), 60, 2);
  EXPECT_FALSE(measurements.is_capacity_degraded);
  EXPECT_EQ(get_receiver().get_measurements().loss_ratio, 0);
}

TEST_F(ChannelTest, FollowsLossChangesOnIdleLink) {
  start_link({.delay_ms = 80});
  change_conditions([](LinkConditions& conditions) { conditions.loss_percent = 30; });
  link->run_for(10s);
  EXPECT_NEAR(get_sender().get_measurements().loss_ratio, 0.3, 0.1);
  change_conditions([](LinkConditions& conditions) { conditions.loss_percent = 0; });
  link->run_for(5s);
  EXPECT_LT(get_sender().get_measurements().loss_ratio, 0.02);
  EXPECT_EQ(get_sender().get_counters().failures, 0);
}

TEST_F(ChannelTest, DoesNotMistakeReorderingForLoss) {
  start_link({.delay_ms = 30, .jitter_ms = 8, .reorder_percent = 20});
  run_traffic(50, 3s);
  const ChannelCounters& counters = get_sender().get_counters();
  EXPECT_LT(counters.retransmitted_bytes, counters.sent_bytes / 100);
  EXPECT_LT(get_sender().get_measurements().loss_ratio, 0.001);
}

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

TEST_F(ChannelTest, RarelySuspectsALinkWithFrequentLongBursts) {
  start_link({.delay_ms = 50, .loss_percent = 5, .loss_burst_ms = 20});
  run_traffic(10, 60s);
  EXPECT_LE(get_sender().get_counters().suspicions, 4);
  link->ends[0].outgoing_model.set_failed(true);
  EXPECT_LT(run_until_state(ChannelState::suspect, true), 250ms);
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

TEST_F(ChannelTest, CanCloseOnlyIfNeitherEndUsesIt) {
  start_link({.delay_ms = 20});
  get_receiver().set_usage({.is_unused = true});
  link->run_for(1s);
  EXPECT_FALSE(get_sender().can_close() || get_receiver().can_close());
  get_sender().set_usage({.is_unused = true});
  link->run_for(25ms);
  EXPECT_TRUE(get_sender().can_close() && get_receiver().can_close());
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
  start_link({.delay_ms = 40, .loss_percent = 2});
  run_traffic(20, 4s);
  const auto run_with_scheduling_delays = [&] {
    link->run_for(1s, [&] {
      send_packet(600, TrafficClass::media, 140ms);
      if (link->ends[0].resume_time < link->get_time()) {
        link->ends[0].resume_time = link->get_time() + 30ms;
      }
    });
    return get_sender().get_counters();
  };
  const ChannelCounters before = run_with_scheduling_delays();
  change_conditions([](LinkConditions& conditions) { conditions.loss_percent = 15; });
  const ChannelCounters after = run_with_scheduling_delays();
  EXPECT_GT(after.parity_bytes, before.parity_bytes);
  EXPECT_LT(after.parity_bytes - before.parity_bytes,
            (after.offered_bytes - before.offered_bytes) / 5);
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
      link->send_packet(0, {.deadline = link->get_time() + 750ms,
                            .is_transit = is_transit,
                            .payload = SharedBytes(Bytes(3000))});
    });
    const ChannelCounters& counters = get_sender().get_counters();
    const uint64_t lost_count = link->ends[0].outgoing_model.get_counters().loss_drop_count;
    EXPECT_EQ(get_receiver().get_counters().recovered_symbols > lost_count * 3 / 4, is_transit);
    EXPECT_LE(counters.parity_bytes, is_transit ? counters.offered_bytes / 25 : 0);
  }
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
  start_link({.delay_ms = 50});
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

TEST_F(ChannelTest, CopiesPendingPacketThatWasOfferedToASecondPath) {
  start_link({.delay_ms = 50});
  link->ends[0].outgoing_model.set_failed(true);
  send_packet(5000, TrafficClass::media, 260ms);
  link->run_for(150ms);
  ASSERT_THAT(list_sizes(get_sender().take_second_path_packets()), ElementsAre(5000));
  const TimePoint now = link->ends[0].to_local_time(link->get_time());
  EXPECT_THAT(list_sizes(get_sender().copy_pending_packets(now)), ElementsAre(5000));
}

TEST_F(ChannelTest, NoticesSuddenLossWithinOneRoundTripAndFewBursts) {
  start_link({.delay_ms = 40, .loss_percent = 0.2});
  run_traffic(40, 5s);
  change_conditions([](LinkConditions& conditions) { conditions.loss_percent = 30; });
  run_traffic(40, 130ms);
  EXPECT_GT(get_sender().get_measurements().loss_ratio, 0.1);
}

TEST_F(ChannelTest, DetectsSilentCapacityDropAndRaisesTheEstimateAgain) {
  start_link({.delay_ms = 40, .jitter_ms = 2, .loss_percent = 0.3, .capacity_mbps = 200});
  run_traffic(100, 1s);
  change_conditions([](LinkConditions& conditions) { conditions.capacity_mbps = 60; });
  run_traffic(100, 600ms);
  EXPECT_TRUE(get_sender().get_measurements().is_capacity_degraded);
  for (int second = 0; second < 10; ++second) {
    EXPECT_NEAR(get_sender().get_measurements().capacity_bps, 60e6, 8e6);
    run_traffic(100, 1s);
  }
  link->run_for(30s);
  EXPECT_FALSE(get_sender().get_measurements().is_capacity_degraded);
}

TEST_F(ChannelTest, LiftsTheCapacityLimitOnceTheLinkDeliversMore) {
  start_link({.delay_ms = 40, .capacity_mbps = 200});
  run_traffic(40, 1s);
  change_conditions([](LinkConditions& conditions) { conditions.capacity_mbps = 20; });
  run_traffic(40, 600ms);
  EXPECT_TRUE(get_sender().get_measurements().is_capacity_degraded);
  change_conditions([](LinkConditions& conditions) { conditions.capacity_mbps = 200; });
  run_traffic(40, 10s);
  EXPECT_FALSE(get_sender().get_measurements().is_capacity_degraded);
}

TEST_F(ChannelTest, DoesNotMistakeADelayRampForCapacityDrop) {
  start_link({.delay_ms = 20, .capacity_mbps = 200});
  run_traffic(20, 1s);
  for (int step = 0; step < 50; ++step) {
    change_conditions([](LinkConditions& conditions) { conditions.delay_ms += 2; });
    run_traffic(20, 10ms);
  }
  run_traffic(20, 500ms);
  EXPECT_FALSE(get_sender().get_measurements().is_capacity_degraded);
}

TEST_F(ChannelTest, DoesNotMistakeLossWithDelayStepForCapacityDrop) {
  start_link({.delay_ms = 20, .capacity_mbps = 200});
  run_traffic(50, 1s);
  change_conditions([](LinkConditions& conditions) {
    conditions.delay_ms = 60;
    conditions.loss_percent = 20;
  });
  run_traffic(50, 2s);
  EXPECT_FALSE(get_sender().get_measurements().is_capacity_degraded);
}

TEST_F(ChannelTest, ResendsPendingPacketsAfterNeighborRestart) {
  start_link({.delay_ms = 20, .loss_percent = 20});
  for (int round = 0; round < 20; ++round) {
    send_packet(5000, TrafficClass::control, 5s);
    round % 2 == 0 ? link->restart_end(1) : link->recreate_channel(1);
    link->run_for(2s);
    EXPECT_EQ(get_sender().find_neighbor_boot_id(), link->ends[1].identity.local_boot_id);
  }
  expect_exactly_once_delivery();
}

TEST_F(ChannelTest, ConvergesAfterOverlappingRestarts) {
  start_link({.delay_ms = 50, .jitter_ms = 30, .reorder_percent = 30, .loss_percent = 20});
  std::mt19937 random(1);
  for (int round = 0; round < 40; ++round) {
    for (int restart = 0; restart < 4; ++restart) {
      link->restart_end(random() % 2);
      link->run_for(Duration(random() % 200'000));
    }
    link->run_for(1500ms);
    send_packet(100, TrafficClass::control, 5s);
    expect_exactly_once_delivery();
  }
}

TEST_F(ChannelTest, IgnoresReplayedReflectedAndCorruptedDatagrams) {
  start_link({.delay_ms = 10});
  std::vector<Bytes> captured;
  link->ends[0].observe_datagram = [&](const Bytes& datagram) { captured.push_back(datagram); };
  for (int boot = 0; boot < 2; ++boot) {
    link->restart_end(0);
    send_packet(3000);
    link->run_for(300ms);
  }
  const uint64_t session_count = get_receiver().get_counters().sessions;
  for (Bytes datagram : std::vector(captured)) {
    link->ends[0].incoming.emplace(link->get_time(), datagram);
    link->ends[1].incoming.emplace(link->get_time(), datagram);
    for (size_t index = datagram.size(); index-- > 0; datagram.pop_back()) {
      datagram[index] ^= 1;
      link->ends[1].incoming.emplace(link->get_time(), datagram);
    }
    link->run_for(30ms);
  }
  send_packet(3000);
  expect_exactly_once_delivery();
  EXPECT_EQ(get_receiver().get_counters().sessions, session_count);
  EXPECT_GT(get_receiver().get_counters().rejected_datagrams, 6000);
}

TEST_F(ChannelTest, StaysDownWithDifferentSecret) {
  link.emplace(LinkConditions{.delay_ms = 10});
  link->ends[1].identity.link_secret[0] ^= 1;
  link->restart_end(1);
  link->run_for(1s);
  EXPECT_EQ(get_sender().get_state(), ChannelState::down);
  EXPECT_EQ(get_receiver().get_counters().sessions, 0);
  EXPECT_GT(get_receiver().get_counters().rejected_datagrams, 0);
}

}  // namespace
}  // namespace zephyr
