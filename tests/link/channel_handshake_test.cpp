// Sessions of a channel: restarts, replays and authentication.

#include <random>

#include "base/byte_codec.h"
#include "link/channel_fixture.h"
#include "link/handshake.h"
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

TEST(KeyScheduleTest, ChangesTheKeyAfterItsLifetime) {
  const auto seal_zeros = [](int lifetime_bits, uint64_t sequence) {
    Bytes datagram(16 + aead_tag_bytes);
    KeySchedule(Digest{}, lifetime_bits).get_cipher(sequence).seal_datagram(0, datagram, 0);
    return datagram;
  };
  EXPECT_EQ(seal_zeros(4, 15), seal_zeros(10, 1000));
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

/// Collects the datagrams of a `Handshake`.
struct HelloSink final : DatagramSink {
  MutableByteSpan allocate_datagram(NodeId /*destination*/, size_t size) override {
    return datagrams.emplace_back(size);
  }

  std::vector<Bytes> datagrams;
};

class HandshakeVersionTest : public ::testing::Test {
 protected:
  static constexpr NodeId local_node{SiteId{0}, 0};
  static constexpr NodeId neighbor{SiteId{1}, 0};
  static constexpr size_t nonce_offset = datagram_header_bytes + 9;

  /// Answers the first hello of `handshake_` with `nonce` and with `further_fields`.
  Result<std::optional<SessionParameters>> answer_hello(uint64_t nonce,
                                                        const Bytes& further_fields) {
    handshake_.advance_time(now_);
    const ByteSpan echoed_nonce = ByteSpan(sink_.datagrams.front()).subspan(nonce_offset, 8);
    Bytes hello(datagram_header_bytes);
    write_datagram_header({DatagramType::hello, neighbor}, hello);
    ByteWriter writer(hello);
    writer.write_uint<1>(1);
    for (const uint64_t value :
         {uint64_t{7}, nonce, uint64_t{0}, ByteReader(echoed_nonce).read_uint<8>(), uint64_t{0},
          uint64_t{0}}) {
      writer.write_uint<8>(value);
    }
    writer.write_bytes(further_fields);
    Bytes tag_input = hello;
    ByteWriter(tag_input).write_uint<2>(pack_node_id(local_node));
    const Digest tag = compute_hmac_sha256(Digest{}, tag_input);
    writer.write_bytes(ByteSpan(tag).first(aead_tag_bytes));
    return handshake_.receive_hello(hello, now_);
  }

  TimePoint now_{1h};
  HelloSink sink_;
  Handshake handshake_{{.local_node = local_node, .neighbor = neighbor}, sink_, now_};
};

TEST_F(HandshakeVersionTest, RefusesNoncesOfUnsupportedReleasesWithoutAnAnswer) {
  for (const uint64_t nonce : {9, 10, 11, 13, 14, 15}) {
    EXPECT_FALSE(answer_hello(nonce, {}).has_value()) << nonce;
  }
  handshake_.advance_time(now_);
  EXPECT_FALSE(handshake_.has_session());
  EXPECT_EQ(sink_.datagrams.size(), 1);
}

TEST_F(HandshakeVersionTest, AcceptsTheOldestSupportedRelease) {
  EXPECT_EQ(answer_hello(12, {0, 0, 0}).value().value().neighbor_version,
            ProtocolVersion::release_0_3_1);
}

TEST_F(HandshakeVersionTest, ReadsTheVersionOfALaterReleaseAndIgnoresItsFields) {
  EXPECT_EQ(answer_hello(8, {0, 0, 0, 9, 1, 2, 3}).value().value().neighbor_version,
            ProtocolVersion{9});
}

TEST(HandshakeTest, AgreesOnKeysOnlyIfEachEndAcceptsTheSecretOfTheOther) {
  const Digest old_secret{1};
  const Digest new_secret{2};
  const NodeId first{SiteId{0}, 0};
  const NodeId second{SiteId{1}, 0};
  for (const bool accepts_new_secret : {true, false}) {
    TimePoint now{1h};
    std::array<HelloSink, 2> sinks;
    std::array ends{
        Handshake({.local_node = first, .neighbor = second, .link_secret = new_secret, .lane = 1},
                  sinks[0], now, old_secret),
        Handshake({.local_node = second, .neighbor = first, .link_secret = old_secret, .lane = 1},
                  sinks[1], now, accepts_new_secret ? std::optional(new_secret) : std::nullopt)};
    std::array<std::optional<SessionParameters>, 2> sessions;
    for (size_t step = 0; step < 10; ++step, now += 50ms) {
      ends[step % 2].advance_time(now);
      for (const Bytes& hello : std::exchange(sinks[step % 2].datagrams, {})) {
        if (auto result = ends[1 - step % 2].receive_hello(hello, now); result && *result) {
          sessions[1 - step % 2] = *result;
        }
      }
    }
    ASSERT_EQ(sessions[0].has_value(), accepts_new_secret);
    ASSERT_EQ(sessions[1].has_value(), accepts_new_secret);
    if (accepts_new_secret) {
      EXPECT_EQ(sessions[0].value().send_key, sessions[1].value().receive_key);
      EXPECT_EQ(sessions[1].value().send_key, sessions[0].value().receive_key);
    }
  }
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
