// Sessions of a channel: restarts, replays and authentication.

#include <random>

#include "link/channel_fixture.h"
#include "link/key_schedule.h"

namespace zephyr {
namespace {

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

TEST_F(ChannelTest, DeliversAcrossKeyChangesDespiteReordering) {
  start_link({.delay_ms = 20, .jitter_ms = 5, .reorder_percent = 30, .loss_percent = 5},
             {.key_lifetime_bits = 4});
  run_traffic(10, 1s);
  expect_exactly_once_delivery();
  EXPECT_EQ(get_receiver().get_counters().rejected_datagrams, 0);
}

TEST(KeyScheduleTest, ChangesTheKeyAfterItsLifetimeUnlessTheNeighborCannot) {
  const auto seal_zeros = [](std::optional<int> lifetime_bits, uint64_t sequence) {
    Bytes datagram(16 + aead_tag_bytes);
    KeySchedule(Digest{}, lifetime_bits).get_cipher(sequence).seal_datagram(0, datagram, 0);
    return datagram;
  };
  EXPECT_EQ(seal_zeros(4, 15), seal_zeros(std::nullopt, 1000));
  EXPECT_NE(seal_zeros(4, 16), seal_zeros(4, 15));
  EXPECT_NE(seal_zeros(4, 48), seal_zeros(4, 16));
}

TEST_F(ChannelTest, LanesThatOpenAtOnceShareNoNonce) {
  start_link({.delay_ms = 10});
  SimulatedLink::End& end = link->ends[0];
  std::set<Bytes> nonces;
  for (end.identity.lane = 0; end.identity.lane < max_lane_count; ++end.identity.lane) {
    link->recreate_channel(0);
    end.channel->advance_time(end.to_local_time(link->get_time()));
    constexpr size_t nonce_offset = datagram_header_bytes + 9;
    nonces.insert(to_bytes(ByteSpan(end.emitted.back()).subspan(nonce_offset, 8)));
  }
  EXPECT_EQ(nonces.size(), max_lane_count);
}

TEST_F(ChannelTest, StartsNoSessionWithAnotherLane) {
  start_link({.delay_ms = 10});
  link->ends[0].identity.lane = 1;
  link->restart_end(0);
  link->run_for(1s);
  EXPECT_EQ(get_sender().get_counters().sessions, 0);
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
