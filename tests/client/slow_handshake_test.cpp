// Edges whose TCP and TLS handshakes take long or never complete.

#include <boost/asio/ip/tcp.hpp>

#include "client/edge_selector.h"
#include "client/scripted_edges.h"
#include "client/tcp_client.h"

namespace zephyr {
namespace {

using testing::ElementsAre;

class SlowHandshakeTest : public ScriptedEdgeTest {
 protected:
  std::vector<std::string> attempts;
  EdgeSelector selector{client, make_edge_list({"a", "b"}),
                        [this](const std::string& address, TimePoint time) {
                          attempts.push_back(address);
                          client.probe_edge(address, time);
                        }};
};

TEST_F(SlowHandshakeTest, KeepsFirstConnectionIfEveryEdgeIsSlow) {
  edges["a"].is_paused = edges["b"].is_paused = true;
  selector.connect_best_edge(now);
  advance_time(2s);
  edges["a"].is_paused = edges["b"].is_paused = false;
  advance_time(100ms);
  EXPECT_THAT(attempts, ElementsAre("a"));
  EXPECT_EQ(edges["a"].connection_count, 1);
  EXPECT_GT(edges["a"].ping_count, 0);
}

TEST_F(SlowHandshakeTest, LeavesSilentEdgeLongBeforeConnectTimeout) {
  edges["a"].is_paused = true;
  selector.connect_best_edge(now);
  advance_time(450ms);
  EXPECT_THAT(attempts, ElementsAre("a", "b"));
  advance_time(3s);
  EXPECT_FALSE(client.is_edge_healthy("a", now));
}

TEST_F(SlowHandshakeTest, ProbesNoOtherEdgeAfterFastHandshake) {
  selector.connect_best_edge(now);
  advance_time(1s);
  EXPECT_EQ(edges["b"].connection_count, 0);
}

TEST(TlsProbeTest, ConfirmsAccessLinkBeforeTlsHandshakeEnds) {
  for (const TransportChoice choice : {TransportChoice::automatic, TransportChoice::tcp}) {
    boost::asio::io_context context;
    // The kernel completes the TCP handshake, and nothing answers the TLS one.
    const boost::asio::ip::tcp::acceptor acceptor(context,
                                                  {boost::asio::ip::address_v4::loopback(), 0});
    TcpClient tcp_client(context, {.connection = {.connect_timeout = 1h}, .transport = choice});
    Client& client = tcp_client.get_client();
    const TimePoint start_time = tcp_client.get_time();
    client.probe_edge(fmt::format("tls://127.0.0.1:{}", acceptor.local_endpoint().port()),
                      start_time);
    const auto is_confirmed = [&] {
      return client.get_access_monitor().has_round_trip_since(start_time - 1ms);
    };
    while (!is_confirmed() && tcp_client.get_time() < start_time + 10s) {
      context.run_one();
    }
    EXPECT_TRUE(is_confirmed());
  }
}

}  // namespace
}  // namespace zephyr
