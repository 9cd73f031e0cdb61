// Edges whose TCP and TLS handshakes take long or never complete.

#include "client/edge_selector.h"
#include "client/scripted_edges.h"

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

}  // namespace
}  // namespace zephyr
