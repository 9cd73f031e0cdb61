// Two names with the same `StreamId` and, depending on the seed, different home cells or the same
// one.

#include <gmock/gmock.h>

#include "base/session_tag.h"
#include "simulator/simulation.h"

namespace zephyr {
namespace {

constexpr Duration colliding_frame_interval = 40ms;
constexpr Duration max_join_delay = 1s;
constexpr int site_count = 4;
constexpr int nodes_per_site = 2;
constexpr std::string_view scenario_text = R"(
name = "chain"
duration_s = 60
sites = [{name = "sin", region = "asia", latitude = 1, longitude = 104, nodes = 2},
         {name = "bom", region = "asia", latitude = 19, longitude = 73, nodes = 2},
         {name = "fra", region = "europe", latitude = 50, longitude = 9, nodes = 2},
         {name = "lon", region = "europe", latitude = 51, longitude = 0, nodes = 2}]
links = [{sites = ["sin", "bom"], delay_ms = 20, jitter_ms = 0, loss_percent = 0, capacity_mbps = 400},
         {sites = ["bom", "fra"], delay_ms = 40, jitter_ms = 0, loss_percent = 0, capacity_mbps = 400},
         {sites = ["fra", "lon"], delay_ms = 10, jitter_ms = 0, loss_percent = 0, capacity_mbps = 400}]
)";

NodeId get_node(uint64_t index) {
  return {static_cast<SiteId>(index / nodes_per_site % site_count),
          static_cast<NodeIndex>(index % nodes_per_site)};
}

class CollidingNamesTest : public testing::TestWithParam<uint64_t>, public SimulationListener {
 protected:
  struct Publisher {
    size_t name_index = 0;
    NodeId node;
    std::optional<Epoch> epoch;
    FrameSequence next_sequence;
    std::optional<PublisherClosed> closure;
  };

  struct Viewer {
    Duration join_time{};
    std::optional<FrameSequence> last_sequence;
    Duration last_frame_time{};
    StreamState state = StreamState::unknown;
  };

  CollidingNamesTest() { simulation_.run_until(4s); }

  PublisherId start_publisher(size_t name_index, NodeId node) {
    const PublisherId id{++publisher_count_};
    publishers_[id] = {name_index, node};
    simulation_.submit_command(node, RequestTicket{id, names_.at(name_index)});
    return id;
  }

  void end_broadcast(PublisherId id) {
    simulation_.submit_command(publishers_.at(id).node,
                               ClosePublisher{.publisher = id, .ends_stream = true});
    publishers_.erase(id);
  }

  void toggle_viewer(size_t name_index, NodeId node) {
    const bool joins = viewers_.erase({node, name_index}) == 0;
    if (joins) {
      viewers_[{node, name_index}] = {.join_time = simulation_.get_time()};
    }
    simulation_.submit_command(node, SetViewerCount{names_.at(name_index), joins ? 1U : 0U});
  }

  void send_frames_for(Duration duration) {
    for (Duration time{}; time < duration; time += colliding_frame_interval) {
      for (auto& [id, publisher] : publishers_) {
        if (publisher.epoch && !publisher.closure) {
          const FrameSequence sequence =
              std::exchange(publisher.next_sequence, publisher.next_sequence + 1);
          simulation_.submit_command(
              publisher.node,
              PublishFrame{id,
                           sequence,
                           simulation_.get_node_time(publisher.node),
                           {.is_keyframe = true,
                            .decode_time = colliding_frame_interval * sequence.value,
                            .configuration = std::make_shared<CodecConfiguration>(),
                            .payload = SharedBytes(Bytes(2000, publisher.name_index))}});
        }
      }
      simulation_.run_for(colliding_frame_interval);
    }
  }

  /// Every viewer of `name_index` that has had time to join has `state`, and frames if it is live.
  void expect_viewers(size_t name_index, StreamState state) const {
    const Duration now = simulation_.get_time();
    for (const auto& [key, viewer] : viewers_) {
      if (key.second == name_index && now - viewer.join_time > max_join_delay) {
        SCOPED_TRACE(fmt::format("name {} at node {:x}", name_index, pack_node_id(key.first)));
        EXPECT_EQ(viewer.state, state);
        EXPECT_EQ(now - viewer.last_frame_time <= 2 * colliding_frame_interval,
                  state == StreamState::live);
      }
    }
  }

  void handle_core_event(NodeId node, const CoreEvent& event) override {
    if (const auto* issued = std::get_if<TicketIssued>(&event)) {
      const StreamName& name = names_.at(publishers_.at(issued->publisher).name_index);
      simulation_.submit_command(
          node, ClaimStream{issued->publisher, name, issued->ticket, 0, {.record = false}});
    } else if (const auto* accepted = std::get_if<ClaimAccepted>(&event)) {
      publishers_.at(accepted->publisher).epoch = accepted->epoch;
    } else if (const auto* closed = std::get_if<PublisherClosed>(&event)) {
      publishers_.at(closed->publisher).closure = *closed;
    } else if (const auto* change = std::get_if<StreamStateChanged>(&event)) {
      if (Viewer* viewer = find_viewer(node, change->epoch)) {
        viewer->state = change->state;
      }
    } else if (const auto* delivered = std::get_if<FrameDelivered>(&event)) {
      check_frame(node, *delivered->frame);
    }
  }

  const bool has_one_cell_ = GetParam() > 8;
  const std::array<StreamName, 2> names_{
      *StreamName::parse(has_one_cell_ ? "e2cd405791ee6d82" : "europe.2a25b54e61ed8bd2"),
      *StreamName::parse(has_one_cell_ ? "ffd3356230bef6c1" : "asia.3f90a97e02c301af")};
  std::mt19937_64 random_{GetParam()};
  std::map<PublisherId, Publisher> publishers_;

 private:
  [[nodiscard]] size_t get_name_index(const Epoch& epoch) const {
    return has_tag_of_other_name(epoch, names_[0]) ? 1 : 0;
  }

  Viewer* find_viewer(NodeId node, const Epoch& epoch) {
    const auto viewer = viewers_.find({node, get_name_index(epoch)});
    return viewer == viewers_.end() ? nullptr : &viewer->second;
  }

  void check_frame(NodeId node, const Frame& frame) {
    EXPECT_EQ(frame.media.payload.get_span()[0], get_name_index(frame.epoch));
    Viewer* const viewer = find_viewer(node, frame.epoch);
    if (viewer == nullptr) {
      return;
    }
    const Duration now = simulation_.get_time();
    if (viewer->last_sequence && now - viewer->join_time > max_join_delay) {
      EXPECT_EQ(frame.sequence.value, viewer->last_sequence->value + 1);
    }
    viewer->last_sequence = frame.sequence;
    viewer->last_frame_time = now;
  }

  uint64_t publisher_count_ = 0;
  std::map<std::pair<NodeId, size_t>, Viewer> viewers_;
  Simulation simulation_{
      {.step_interval = 1ms}, parse_scenario(scenario_text, "chain"), GetParam(), *this};
};

TEST_P(CollidingNamesTest, ViewersOfEachNameGetOnlyItsFramesAndStates) {
  ASSERT_EQ(names_[0].get_id(), names_[1].get_id());
  const auto run_with_churn = [&](StreamState first_state, StreamState second_state) {
    send_frames_for(2s);
    for (int step = 0; step < 40; ++step) {
      const size_t name_index = random_() % 2;
      toggle_viewer(name_index, get_node(random_()));
      send_frames_for(200ms);
      expect_viewers(0, first_state);
      expect_viewers(1, second_state);
    }
  };
  const uint64_t first_index = random_() % 8;
  const uint64_t second_index = first_index + 1 + random_() % 7;
  run_with_churn(StreamState::unknown, StreamState::unknown);
  const PublisherId first = start_publisher(0, get_node(first_index));
  run_with_churn(StreamState::live, StreamState::unknown);
  start_publisher(1, get_node(second_index));
  run_with_churn(StreamState::live, StreamState::live);
  end_broadcast(first);
  run_with_churn(StreamState::ended, StreamState::live);
}

TEST_P(CollidingNamesTest, EdgeIngestsOneNameAtATime) {
  const NodeId edge = get_node(random_());
  const size_t first_name = GetParam() % 2;
  const size_t second_name = 1 - first_name;
  for (uint64_t index = 0; index < 8; ++index) {
    toggle_viewer(index % 2, get_node(index));
  }
  const PublisherId first = start_publisher(first_name, edge);
  send_frames_for(2s);
  const PublisherId refused = start_publisher(second_name, edge);
  send_frames_for(2s);
  EXPECT_THAT(publishers_.at(refused).closure.value().detail, testing::HasSubstr("the same id"));
  expect_viewers(first_name, StreamState::live);
  expect_viewers(second_name, StreamState::unknown);

  end_broadcast(first);
  start_publisher(second_name, edge);
  send_frames_for(10s);
  expect_viewers(first_name, StreamState::ended);
  expect_viewers(second_name, StreamState::live);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CollidingNamesTest, testing::Range(uint64_t{1}, uint64_t{13}));

}  // namespace
}  // namespace zephyr
