#include "last_mile/resumed_connection.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "last_mile/quic_pair.h"

namespace zephyr::last_mile {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class ResumedConnectionTest : public testing::Test {
 protected:
  void deliver_to_server() {
    client.advance_time(now);
    now += 10ms;
    for (const Bytes& datagram : std::exchange(client_listener.sent, {})) {
      if (const auto request = server ? std::nullopt : open_resume_request(datagram, keys)) {
        request_datagram = datagram;
        server.emplace(server_listener, server_path, *request, now);
      }
      server.value().receive_udp_datagram(server_path, datagram, now);
    }
  }

  void deliver_to_client() {
    now += 10ms;
    for (const Bytes& datagram : std::exchange(server_listener.sent, {})) {
      client.receive_udp_datagram(client_path, datagram, now);
    }
  }

  void establish_connection() {
    deliver_to_server();
    deliver_to_client();
    deliver_to_server();
    ASSERT_TRUE(server->is_established());
  }

  TimePoint now{1s};
  /// The ticket is of the second key, as during a rotation of the cluster secret.
  std::vector<Digest> keys{derive_resumption_key(Bytes(32, 1)),
                           derive_resumption_key(Bytes(32, 2))};
  const Bytes early_data{1, 2, 3};
  QuicPath client_path{QuicPair::parse_address("192.0.2.1:1000"),
                       QuicPair::parse_address("192.0.2.2:7401")};
  QuicPath server_path{client_path.remote, client_path.local};
  RecordingQuicListener client_listener;
  RecordingQuicListener server_listener;
  ResumedConnection client{client_listener, client_path, issue_resumption_ticket(keys[1]),
                           early_data,      20ms,        now};
  std::optional<ResumedConnection> server;
  Bytes request_datagram;
};

TEST_F(ResumedConnectionTest, CarriesEarlyDataAndAgreesOnSecretInOneRoundTrip) {
  deliver_to_server();
  EXPECT_EQ(open_resume_request(request_datagram, keys)->early_data, early_data);
  EXPECT_LE(server_listener.sent.front().size(), request_datagram.size());
  deliver_to_client();
  EXPECT_EQ(client.get_round_trip(), 20ms);
  EXPECT_FALSE(server->is_established());
  deliver_to_server();
  EXPECT_EQ(server->get_round_trip(), 20ms);
  EXPECT_EQ(client.export_secret(), server->export_secret());
  EXPECT_EQ(client.get_first_server_id(), server->get_first_server_id());
}

TEST_F(ResumedConnectionTest, RefusesRequestOfAnotherDeploymentOrWithAnyChangedByte) {
  deliver_to_server();
  EXPECT_FALSE(open_resume_request(request_datagram, std::span(keys).first(1)));
  for (size_t index = 0; index < request_datagram.size(); ++index) {
    Bytes datagram = request_datagram;
    datagram[index] ^= 1;
    EXPECT_FALSE(open_resume_request(datagram, keys)) << "index " << index;
  }
}

TEST_F(ResumedConnectionTest, ReplayedDatagramsEstablishNoConnection) {
  deliver_to_server();
  deliver_to_client();
  RecordingQuicListener listener;
  ResumedConnection other(listener, server_path, *open_resume_request(request_datagram, keys), now);
  ASSERT_FALSE(client_listener.sent.empty());
  for (const Bytes& confirmation : client_listener.sent) {
    other.receive_udp_datagram(server_path, confirmation, now);
  }
  EXPECT_FALSE(other.is_established());
  other.advance_time(now + ResumedConnection::handshake_timeout);
  EXPECT_TRUE(other.get_error());
}

TEST_F(ResumedConnectionTest, SendsAcceptanceOnlyToTheFirstSourceAddress) {
  deliver_to_server();
  server_listener.sent.clear();
  server->receive_udp_datagram({server_path.local, QuicPair::parse_address("192.0.2.9:1")},
                               request_datagram, now);
  EXPECT_THAT(server_listener.sent, IsEmpty());
}

TEST_F(ResumedConnectionTest, IgnoresAcceptanceWithAnyChangedByte) {
  deliver_to_server();
  for (size_t index = 0; index < server_listener.sent.front().size(); ++index) {
    Bytes datagram = server_listener.sent.front();
    datagram[index] ^= 0x80;
    client.receive_udp_datagram(client_path, datagram, now);
  }
  EXPECT_FALSE(client.is_established());
  deliver_to_client();
  EXPECT_TRUE(client.is_established());
}

TEST_F(ResumedConnectionTest, RecoversFromLossOfEachFlight) {
  now = client.advance_time(now);
  client_listener.sent.clear();
  deliver_to_server();
  server_listener.sent.clear();
  now = client.advance_time(now);
  deliver_to_server();
  deliver_to_client();
  client_listener.sent.clear();
  client.send_datagram({}, Bytes{5}, now);
  deliver_to_server();
  EXPECT_TRUE(server->is_established());
  EXPECT_THAT(server_listener.received, ElementsAre(Bytes{5}));
}

TEST_F(ResumedConnectionTest, RejectionEndsOnlyAClientThatIsNotEstablished) {
  ResumedConnection other(client_listener, client_path, {}, {}, 20ms, now);
  other.receive_udp_datagram(client_path, create_resume_rejection(other.get_first_server_id()),
                             now);
  EXPECT_TRUE(other.get_error());
  establish_connection();
  client.receive_udp_datagram(client_path, create_resume_rejection(client.get_first_server_id()),
                              now);
  EXPECT_FALSE(client.get_error());
}

TEST_F(ResumedConnectionTest, ValidatesNewAddressAndIgnoresReplayFromTheOldOne) {
  establish_connection();
  client.send_datagram({}, Bytes{5}, now);
  const Bytes old_datagram = client_listener.sent.front();
  deliver_to_server();
  const QuicPath old_path = server_path;
  server_path.remote = QuicPair::parse_address("192.0.2.3:2000");
  client.send_datagram({}, Bytes{6}, now);
  deliver_to_server();
  EXPECT_FALSE(server->is_path_validated());
  deliver_to_client();
  deliver_to_server();
  server->receive_udp_datagram(old_path, old_datagram, now);
  EXPECT_TRUE(server->is_path_validated());
  EXPECT_EQ(server->get_path().remote, server_path.remote);
  EXPECT_THAT(server_listener.received, ElementsAre(Bytes{5}, Bytes{6}));
}

TEST_F(ResumedConnectionTest, ResponseFromAnotherAddressValidatesNeither) {
  establish_connection();
  server_path.remote = QuicPair::parse_address("192.0.2.3:2000");
  client.send_datagram({}, Bytes{5}, now);
  deliver_to_server();
  deliver_to_client();
  server_path.remote = QuicPair::parse_address("192.0.2.4:2000");
  deliver_to_server();
  EXPECT_FALSE(server->is_path_validated());
}

TEST_F(ResumedConnectionTest, CloseTellsThePeerItsReason) {
  establish_connection();
  server->close_connection("the relay stopped", now);
  deliver_to_client();
  EXPECT_THAT(client.get_error().value().message, HasSubstr("the relay stopped"));
}

TEST(DetachedConnectionTest, ContinuesHandshakeOfNewProtocolWithoutQuic) {
  QuicPair pair;
  pair.server_protocols = native_quic_protocols;
  pair.run_round_trip();
  pair.run_round_trip();
  ASSERT_EQ(pair.client.get_protocol(), detached_quic_protocol);
  RecordingQuicListener client_listener;
  RecordingQuicListener server_listener;
  ResumedConnection client(client_listener, pair.client, /*is_server=*/false);
  ResumedConnection server(server_listener, pair.server.value(), /*is_server=*/true);
  EXPECT_EQ(client.export_secret(), pair.server.value().export_secret());

  const QuicPath new_path{pair.server_path.local, QuicPair::parse_address("192.0.2.9:9")};
  client.send_datagram({}, Bytes{7}, pair.now);
  server.receive_udp_datagram(new_path, client_listener.sent.at(0), pair.now);
  EXPECT_THAT(server_listener.received, ElementsAre(Bytes{7}));
  EXPECT_FALSE(server.is_path_validated());
  client.receive_udp_datagram(pair.client_path, server_listener.sent.at(0), pair.now);
  server.receive_udp_datagram(new_path, client_listener.sent.at(1), pair.now);
  EXPECT_TRUE(server.is_path_validated());
}

}  // namespace
}  // namespace zephyr::last_mile
