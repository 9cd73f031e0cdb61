#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>

#include "simulator/simulation.h"
#include "testbed/checker/link_cost.h"
#include "testbed/checker/pair_latency.h"

namespace zephyr {

/// Counts of viewer-frames, from each subscription's first keyframe.
struct DeliveryCounts {
  uint64_t on_time_count = 0;
  /// Late, reported as a gap or skipped.
  uint64_t missed_count = 0;
  /// The part of `missed_count` that gaps attributed to overload.
  uint64_t shed_count = 0;
  /// The part of `on_time_count` with no missed frame since the last scheduled keyframe.
  uint64_t decodable_count = 0;

  [[nodiscard]] double get_on_time_ratio() const {
    return static_cast<double>(on_time_count) / std::max<double>(on_time_count + missed_count, 1);
  }
  [[nodiscard]] double get_decodable_ratio() const {
    return static_cast<double>(decodable_count) / std::max<double>(on_time_count + missed_count, 1);
  }
};

/// Runs the publishers, viewers and network events of a scenario on a `Simulation`, in place of the
/// edge workers. Clients do not fail over: those of a killed or paused node, and the viewers of its
/// streams, leave the statistics.
class SimulatedWorkload final : SimulationListener {
 public:
  /// Scenario time 0 is `start_delay` after the nodes boot.
  static constexpr Duration start_delay = 5s;

  SimulatedWorkload(const SimulationConfig& config, Scenario scenario);

  void run_until(Duration scenario_time) { simulation_.run_until(start_delay + scenario_time); }
  /// Applies a link, site or node event now.
  void apply_event(const ScenarioEvent& event);
  /// Takes the clients of `node` out of the statistics, as a kill does.
  void exclude_node(NodeId node) { failed_nodes_.insert(node); }

  /// Limits the recording of a stream that has not started yet.
  void set_recording_regions(StreamIndex stream, std::vector<std::string> regions) {
    streams_[stream].recording_regions = std::move(regions);
  }

  /// `observer` gets every event of every node, before the workload handles it.
  void set_event_observer(std::function<void(const CoreEvent&)> observer) {
    event_observer_ = std::move(observer);
  }

  [[nodiscard]] Simulation& get_simulation() { return simulation_; }
  [[nodiscard]] const Scenario& get_scenario() const { return scenario_; }
  [[nodiscard]] StreamId get_stream_id(StreamIndex stream) const {
    return streams_[stream].name.get_id();
  }
  [[nodiscard]] const StreamName& get_stream_name(StreamIndex stream) const {
    return streams_[stream].name;
  }
  [[nodiscard]] NodeId get_ingest_node(StreamIndex stream) const { return streams_[stream].node; }

  [[nodiscard]] const DeliveryCounts& get_counts() const { return counts_; }
  /// From a subscription, or the stream's later start, to the first keyframe; ascending. A viewer
  /// who still waits counts with the time so far.
  [[nodiscard]] std::vector<Duration> list_join_times() const;
  /// The longest time between two frames at a node with viewers, a wait in progress included.
  [[nodiscard]] Duration get_max_stall() const;
  /// The most directory entries for one stream that one site received in 2 s as its home.
  [[nodiscard]] uint32_t get_home_directory_message_count() const;
  /// `link_cost_ratio`, `link_cost_parts` and `latency_by_pair`, as in the report of a real run.
  [[nodiscard]] nlohmann::ordered_json describe_cost_and_latency() const;
  /// Sums a metric over its labels; 0 for a dead node.
  [[nodiscard]] double get_metric(NodeId node, std::string_view name) const;
  [[nodiscard]] double sum_metric(std::string_view name) const;

 private:
  struct Stream {
    StreamName name;
    const PublisherGroup* group = nullptr;
    NodeId node;
    size_t delta_frame_bytes = 0;
    FrameSequence sequence;
    std::optional<Duration> start_time;
    Duration last_request_time = -1s;
    bool needs_keyframe = false;
    uint64_t published_bytes = 0;
    /// By the send time of a recent frame: the sites that `required_bytes_` has charged for it.
    std::map<Duration, SiteSet> reached_sites;
    std::vector<std::string> recording_regions;
  };

  /// The viewers of one stream at one node.
  struct Subscription {
    uint32_t viewer_count = 0;
    /// The subscription times of the viewers that wait for a keyframe.
    std::vector<Duration> join_times;
    std::optional<FrameSequence> next_sequence;
    /// Frames that were sent earlier belong to the join.
    Duration first_frame_time = Duration::max();
    std::optional<Duration> last_frame_time;
    Duration last_keyframe_send_time = -1s;
    Duration last_request_time = -1s;
    /// The successor of the last decodable frame.
    FrameSequence next_decodable_sequence;
  };

  void handle_core_event(NodeId node, const CoreEvent& event) override;
  void handle_frame(NodeId node, const Frame& frame);
  /// Counts the frames of `subscription` from `next_sequence` up to `end` as missed.
  void record_missed_frames(NodeId node, StreamIndex stream, const Subscription& subscription,
                            FrameSequence end);
  void record_required_bytes(NodeId node, Stream& stream, const Frame& frame);
  void add_publishers(const PublisherGroup& group);
  void add_viewers(const ViewerGroup& group);
  void publish_frame(StreamIndex index);
  void watch_stream(NodeId node, const ViewerGroup& group,
                    const std::shared_ptr<std::discrete_distribution<uint32_t>>& popularity);
  void change_viewer_count(NodeId node, StreamIndex stream, bool is_join);
  [[nodiscard]] bool is_measured(NodeId node, StreamIndex stream) const;
  NodeId draw_node(std::span<const SiteId> sites);
  Duration draw_time(Duration start, Duration ramp);

  Scenario scenario_;
  FaultTimeline timeline_{scenario_};
  Simulation simulation_;
  std::mt19937_64 random_;
  SharedBytes payload_{Bytes(max_frame_payload_bytes)};
  std::vector<Stream> streams_;
  absl::flat_hash_map<StreamId, StreamIndex> stream_indexes_;
  absl::flat_hash_map<std::pair<NodeId, StreamIndex>, Subscription> subscriptions_;
  std::set<NodeId> failed_nodes_;
  DeliveryCounts counts_;
  std::function<void(const CoreEvent&)> event_observer_;
  RequiredBytes required_bytes_;
  PairLatencies latency_by_pair_;
  std::vector<Duration> join_times_;
  Duration max_stall_{};
};

}  // namespace zephyr
