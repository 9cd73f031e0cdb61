#include "client/scripted_edges.h"
#include "client/viewer.h"

namespace zephyr {
namespace {

class ResumptionTest : public ScriptedEdgeTest, private ViewerListener {
 protected:
  void start_viewer(std::vector<std::string> addresses) {
    viewer.emplace(client, name, make_edge_list(std::move(addresses)),
                   static_cast<ViewerListener&>(*this));
    viewer->start_watching(now);
    advance_time();
  }

  void send_ticket(const std::string& address, char fill_byte, size_t id_size = 16) {
    const auto fill_status = [&](auto& message) {
      auto& ticket = *message.mutable_edge_status()->mutable_resumption_ticket();
      ticket.set_id(std::string(id_size, fill_byte));
      ticket.set_secret(std::string(sizeof(Digest), fill_byte));
    };
    send_control(address, fill_status, connection_channel);
  }

  std::optional<Viewer> viewer;

 private:
  void handle_frame(const Frame& /*frame*/, bool /*is_decodable*/, TimePoint /*now*/) override {}
  void handle_gap(const Gap& /*gap*/, TimePoint /*now*/) override {}
};

TEST_F(ResumptionTest, PresentsTheNewestTicketAtTheNextEdge) {
  start_viewer({"a", "b", "c"});
  send_ticket("a", 1);
  reset_connection("a");
  EXPECT_EQ(edges["b"].resumption.value().ticket.id.front(), 1);
  send_ticket("b", 2);
  reset_connection("b");
  EXPECT_EQ(edges["c"].resumption.value().ticket.id.front(), 2);
}

TEST_F(ResumptionTest, TakesTheRoundTripFromPongsInsteadOfAStalledHandshake) {
  edges["a"].handshake_duration = 1600ms;
  edges["a"].round_trip_time = 40ms;
  start_viewer({"a"});
  advance_time(2s);
  send_ticket("a", 1);
  reset_connection("a");
  advance_time(1s);
  EXPECT_LT(edges["a"].resumption.value().round_trip, 60ms);
}

TEST_F(ResumptionTest, LongRoundTripLeavesTheHandshakesMostOfTheConnectTimeout) {
  edges["a"].handshake_duration = edges["a"].round_trip_time = 1200ms;
  start_viewer({"a"});
  advance_time(2s);
  send_ticket("a", 1);
  reset_connection("a");
  advance_time(1s);
  EXPECT_LT(2 * edges["a"].resumption.value().round_trip, ConnectionConfig().connect_timeout / 3);
}

TEST_F(ResumptionTest, PresentsTicketAtSuggestedEdge) {
  start_viewer({"a"});
  send_ticket("a", 1);
  send_closed("a", CloseReason::unavailable, "b");
  EXPECT_TRUE(edges["b"].resumption);
}

TEST_F(ResumptionTest, PresentsNoTicketAtEdgeOfAnotherList) {
  start_viewer({"a", "b"});
  send_ticket("a", 1);
  start_viewer({"c", "d"});
  EXPECT_EQ(edges["c"].connection_count, 1);
  EXPECT_FALSE(edges["c"].resumption);
}

TEST_F(ResumptionTest, PresentsNoTicketOfPlainEdgeAtTlsEdge) {
  start_viewer({"a", "tls://b"});
  send_ticket("a", 1);
  reset_connection("a");
  EXPECT_EQ(edges["tls://b"].connection_count, 1);
  EXPECT_FALSE(edges["tls://b"].resumption);
}

TEST_F(ResumptionTest, IgnoresTicketOfAnotherSize) {
  start_viewer({"a", "b"});
  send_ticket("a", 1, 17);
  reset_connection("a");
  EXPECT_EQ(edges["b"].connection_count, 1);
  EXPECT_FALSE(edges["b"].resumption);
}

}  // namespace
}  // namespace zephyr
