#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "forwarding/backbone.h"
#include "forwarding/test_frames.h"
#include "testbed/emulator/link_model.h"

namespace zephyr {

constexpr NodeId make_node(int site, int index = 0) {
  return {static_cast<SiteId>(site), static_cast<NodeIndex>(index)};
}

struct TestLink {
  int first = 0;
  int second = 0;
  LinkConditions conditions;
};

/// What one node's listener got for one stream.
struct StreamLog {
  std::vector<uint64_t> sequences;
  std::vector<Gap> gaps;
  std::vector<ReceivedWatermark> watermarks;
  /// On the overlay's clock.
  Duration max_stall{};
  Duration max_ingest_time_error{};
  std::optional<TimePoint> last_frame_time;
  std::optional<FrameSequence> next_sequence;
};

struct TestMessage {
  NodeId source;
  Service service = Service::directory;
  Bytes payload;
  TimePoint time;
};

/// Backbones joined by modeled links in virtual time. Each node has its own clock offset. Every
/// delivered frame is checked for its bytes, its position and its deadline.
class TestOverlay {
 public:
  static constexpr Duration frame_interval = 33ms;

  /// Runs until the link state has converged. `node_counts` is indexed by site id.
  TestOverlay(const std::vector<int>& node_counts, const std::vector<TestLink>& links,
              const BackboneConfig& config = {});
  ~TestOverlay();

  /// Does the directory's work, and sends a frame each `frame_interval` from now on.
  void start_stream(StreamId stream, NodeId ingest_node, const std::vector<NodeId>& viewers,
                    size_t frame_bytes = 12'000);
  void set_viewers(StreamId stream, const std::vector<NodeId>& viewers);
  /// The session stays open.
  void stop_frames(StreamId stream);
  /// Ends every session, and runs until all deadlines have passed.
  void finish_streams();

  void run_for(Duration duration);
  /// The node neither sends nor receives from now on.
  void kill_node(NodeId node);
  /// The node does not run for `duration`, and then reads the datagrams that have arrived.
  void pause_node(NodeId node, Duration duration);
  /// Drops the datagrams of `lane` on every link, as a failed member of a link bundle would.
  void fail_lane(LaneIndex lane) { failed_lane_ = lane; }
  void set_link_failed(int first, int second, bool is_failed);

  LinkModel& get_link(int from, int to);
  Backbone& get_backbone(NodeId node);
  [[nodiscard]] TimePoint get_time() const { return now_; }
  [[nodiscard]] TimePoint get_node_time(NodeId node) const;
  StreamLog& get_log(NodeId node, StreamId stream = test_stream);
  const std::vector<TestMessage>& get_messages(NodeId node);
  [[nodiscard]] uint64_t get_sent_frame_count(StreamId stream = test_stream) const;
  /// The sum of a metric over its labels.
  double read_metric(NodeId node, std::string_view name);

 private:
  struct Node;
  struct Datagram {
    NodeId destination;
    Bytes bytes;
    TimePoint arrival_time;
  };
  struct Publisher {
    NodeId node;
    size_t frame_bytes = 0;
    TimePoint next_frame_time;
    /// Indexed by sequence number.
    std::vector<TimePoint> ingest_times;
  };

  void send_due_frames();
  void transmit_datagrams(Node& node);

  TimePoint now_{1000s};
  std::optional<LaneIndex> failed_lane_;
  std::map<NodeId, std::unique_ptr<Node>> nodes_;
  std::map<DirectedLink, LinkModel> links_;
  std::multimap<TimePoint, Datagram> in_flight_;
  std::map<StreamId, Publisher> publishers_;
};

}  // namespace zephyr
