// Open bugs of publishers' failover, as expected failures on the twelve-site topology.

#include "known_issue.h"
#include "simulator/simulation.h"

namespace zephyr {
namespace {

constexpr Duration frame_interval = 33ms;

/// One stream is published at cgk and watched at bkk, which are both in its home region.
class FailoverKnownIssueTest : public testing::Test, public SimulationListener {
 protected:
  void SetUp() override {
    simulation_.run_until(4s);
    simulation_.submit_command(get_node("bkk"), SetViewerCount{name_, 1});
    simulation_.submit_command(edge_, RequestTicket{PublisherId{attempt_}, name_});
    send_frames_for(3s);
    ASSERT_GT(delivered_count_, 0);
    max_stall_ = {};
    is_notified_ = false;
  }

  NodeId get_node(std::string_view site) const { return {*scenario_.find_site(site), 0}; }

  void send_claim() {
    simulation_.submit_command(edge_, ClaimStream{PublisherId{attempt_}, name_, ticket_, attempt_});
  }

  void send_frames_for(Duration duration) {
    for (Duration time{}; time < duration; time += frame_interval) {
      if (next_sequence_) {
        simulation_.submit_command(edge_, PublishFrame{PublisherId{attempt_},
                                                       *next_sequence_,
                                                       simulation_.get_node_time(edge_),
                                                       {.payload = SharedBytes(Bytes(100))}});
        next_sequence_ = *next_sequence_ + 1;
      }
      simulation_.run_for(frame_interval);
    }
  }

  void handle_core_event(NodeId node, const CoreEvent& event) override {
    if (const auto* issued = std::get_if<TicketIssued>(&event)) {
      ticket_ = issued->ticket;
      send_claim();
    } else if (std::holds_alternative<ClaimAccepted>(event)) {
      next_sequence_.emplace();
    } else if (std::holds_alternative<PublisherClosed>(event) ||
               std::holds_alternative<ConnectivityChanged>(event)) {
      is_notified_ |= node == edge_;
    } else if (std::holds_alternative<FrameDelivered>(event)) {
      max_stall_ = std::max(max_stall_, simulation_.get_time() - last_delivery_time_);
      last_delivery_time_ = simulation_.get_time();
      ++delivered_count_;
    }
  }

  Scenario scenario_ = load_scenario(ZEPHYR_SOURCE_DIR "/scenarios/publisher-switch.toml");
  Simulation simulation_{{.step_interval = 1ms}, scenario_, 1, *this};
  StreamName name_ = *StreamName::parse("southeast-asia.show");
  NodeId edge_ = get_node("cgk");
  Bytes ticket_;
  uint32_t attempt_ = 0;
  /// Empty until the claim is accepted.
  std::optional<FrameSequence> next_sequence_;
  /// Whether the edge has had an event that would make the publisher fail over.
  bool is_notified_ = false;
  size_t delivered_count_ = 0;
  Duration last_delivery_time_{};
  Duration max_stall_{};
};

TEST_F(FailoverKnownIssueTest, DistantNextEdgeStallsViewersForUnderOneSecond) {
  constexpr Duration client_failover_time = 500ms;
  simulation_.kill_node(edge_);
  simulation_.run_for(client_failover_time);
  edge_ = get_node("gru");
  ++attempt_;
  next_sequence_.reset();
  send_claim();
  delivered_count_ = 0;
  send_frames_for(3s);
  ASSERT_GT(delivered_count_, 0);
  expect_known_issue([&] { EXPECT_LT(to_milliseconds(max_stall_), 1000); });
}

TEST_F(FailoverKnownIssueTest, QueueingNodeDeliversOrMovesItsPublisher) {
  constexpr size_t frame_count = 300;
  simulation_.set_node_delay(edge_, 500ms, 0ms);
  send_frames_for(10s);
  delivered_count_ = 0;
  send_frames_for(frame_count * frame_interval);
  EXPECT_TRUE(is_notified_ || delivered_count_ >= frame_count * 99 / 100)
      << delivered_count_ << " of " << frame_count << " frames arrived";
}

class GrowingQueueTest : public FailoverKnownIssueTest {
 protected:
  /// Returns the time from the last delivered frame until the publisher is told to move.
  double measure_notification_delay_ms(bool is_two_way) {
    // The queue grows gradually, since a step would take the links down for one round trip.
    for (Duration delay = 20ms; delay <= 500ms; delay += 20ms) {
      simulation_.set_node_delay(edge_, delay, is_two_way ? delay : 0ms);
      send_frames_for(2 * frame_interval);
    }
    while (!is_notified_ && simulation_.get_time() < 20s) {
      send_frames_for(frame_interval);
    }
    EXPECT_TRUE(is_notified_);
    return to_milliseconds(simulation_.get_time() - last_delivery_time_);
  }
};

TEST_F(GrowingQueueTest, QueueingNodeMovesItsPublisherWithinOneSecond) {
  EXPECT_LT(measure_notification_delay_ms(false), 1000);
}

TEST_F(GrowingQueueTest, TwoWayQueueMovesThePublisherWithinOneSecond) {
  EXPECT_LT(measure_notification_delay_ms(true), 1000);
}

}  // namespace
}  // namespace zephyr
