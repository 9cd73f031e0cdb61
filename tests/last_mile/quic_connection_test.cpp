#include <gtest/gtest.h>

#include "last_mile/direct_channel.h"
#include "last_mile/packet_format.h"
#include "last_mile/quic_pair.h"

namespace zephyr::last_mile {
namespace {

class QuicConnectionTest : public testing::Test, protected QuicPair {
 protected:
  void run_round_trips(int count) {
    while (count-- > 0) {
      run_round_trip();
    }
  }
};

TEST_F(QuicConnectionTest, AgreesOnSecretAndCertificate) {
  run_round_trips(2);
  ASSERT_TRUE(client.is_established() && server->is_established());
  EXPECT_EQ(client.get_peer_certificate_hash(), certificate.sha256);
  EXPECT_EQ(client.export_secret(), server->export_secret());
  EXPECT_EQ(client.get_first_server_id(), server->get_first_server_id());
}

TEST_F(QuicConnectionTest, KeepsNoStateUntilRetryIsAnswered) {
  requires_retry = true;
  run_round_trip();
  EXPECT_FALSE(server);
  run_round_trips(2);
  EXPECT_TRUE(server && server->is_established());
}

TEST_F(QuicConnectionTest, SendsAtMostThreeTimesTheInputToUnprovenAddress) {
  client.advance_time(now);
  client_listener.sent.resize(1);
  const size_t input_bytes = client_listener.sent.front().size();
  deliver_to_server();
  for (int step = 0; step < 100; ++step) {
    server->advance_time(now += 100ms);
  }
  size_t output_bytes = 0;
  for (const Bytes& datagram : server_listener.sent) {
    output_bytes += datagram.size();
  }
  EXPECT_GT(output_bytes, 0);
  EXPECT_LE(output_bytes, 3 * input_bytes);
  EXPECT_TRUE(server->get_error());
}

TEST_F(QuicConnectionTest, ValidatesNewAddressOfClient) {
  run_round_trips(4);
  server_path.remote = parse_address("192.0.2.3:2000");
  client.send_datagram(probe_packet, probe_padding, now);
  deliver_to_server();
  EXPECT_EQ(server->get_path().remote, server_path.remote);
  EXPECT_FALSE(server->is_path_validated());
  run_round_trips(2);
  EXPECT_TRUE(server->is_path_validated());
}

TEST_F(QuicConnectionTest, FollowsClientBackToItsFirstAddress) {
  run_round_trips(4);
  const SocketAddress first_address = server_path.remote;
  for (const SocketAddress& address : {parse_address("192.0.2.3:2000"), first_address}) {
    server_path.remote = address;
    client.send_datagram(probe_packet, probe_padding, now);
    deliver_to_server();
    EXPECT_EQ(server->get_path().remote, address);
  }
  EXPECT_TRUE(server->is_path_validated());
  EXPECT_FALSE(server->get_error());
}

class DirectChannelTest : public testing::Test {
 protected:
  static Bytes seal_packet(DirectChannel& channel, const Bytes& packet) {
    Bytes datagram(packet.size() + DirectChannel::overhead_bytes);
    channel.seal_packet(packet, datagram);
    return datagram;
  }

  DirectChannel client_{Digest{1}, QuicConnectionId{uint64_t{0xabcd} << 48}, false};
  DirectChannel server_{Digest{1}, QuicConnectionId{uint64_t{0xabcd} << 48}, true};
  Bytes buffer_ = Bytes(100);
};

TEST_F(DirectChannelTest, RejectsForgedRepeatedAndReflectedDatagrams) {
  const Bytes packet{1, 2, 3};
  const Bytes datagram = seal_packet(client_, packet);
  EXPECT_EQ(parse_destination_id(datagram), server_.get_local_id());
  EXPECT_EQ(std::to_underlying(server_.get_local_id()) >> 48, 0xabcd);
  for (size_t index = 0; index < datagram.size(); ++index) {
    Bytes forged = datagram;
    forged[index] ^= 1;
    EXPECT_FALSE(server_.open_packet(forged, buffer_)) << index;
  }
  EXPECT_FALSE(client_.open_packet(datagram, buffer_));
  EXPECT_EQ(server_.open_packet(datagram, buffer_).transform(to_bytes), packet);
  EXPECT_FALSE(server_.open_packet(datagram, buffer_));
}

TEST_F(DirectChannelTest, OpensReorderedDatagramsAcrossKeyChange) {
  const Bytes packet{1};
  Bytes datagram(packet.size() + DirectChannel::overhead_bytes);
  for (uint64_t sequence = 0; sequence < uint64_t{1} << DirectChannel::key_period_bits;
       ++sequence) {
    client_.seal_packet(packet, datagram);
    ASSERT_TRUE(sequence % 100'000 != 0 || server_.open_packet(datagram, buffer_));
  }
  EXPECT_TRUE(server_.open_packet(seal_packet(client_, packet), buffer_));
  EXPECT_TRUE(server_.open_packet(datagram, buffer_));
}

}  // namespace
}  // namespace zephyr::last_mile
