#pragma once

#include <functional>
#include <random>

#include "base/stream_name.h"
#include "site/stream_affinity.h"
#include "testbed/history.h"
#include "testbed/split_mix.h"

/// The clients of a scenario as a pure function of the scenario and its seed.
namespace zephyr {

struct PublisherSwitch {
  Duration time{};
  NodeId edge;
  OldSession old_session = OldSession::closed;
};

struct PublisherPlan {
  StreamIndex stream = 0;
  /// The first edge. Its machine runs the publisher, also after a switch.
  NodeId edge;
  double bitrate_kbps = 0;
  Duration start_time{};
  Duration stop_time{};
  bool is_battle_host = false;
  std::vector<PublisherSwitch> switches;
  SplitMix64 random{0};
};

enum class ViewerRole : uint8_t { audience, battle_audience, battle_host };

/// One subscription at a time; a battle viewer has two plans with one `viewer_id`.
struct ViewerPlan {
  uint32_t viewer_id = 0;
  ViewerRole role = ViewerRole::audience;
  NodeId edge;
  Duration start_time{};
  /// The first stream.
  StreamIndex stream = 0;
  /// Into `Scenario::viewers`; empty in a battle.
  std::optional<size_t> viewer_group_index;
  /// Sorted and disjoint.
  std::vector<TimeRange> read_pauses;
  SplitMix64 random{0};
};

class Workload {
 public:
  /// `scenario` must outlive the workload.
  explicit Workload(const Scenario& scenario);

  /// Indexed by `StreamIndex`.
  [[nodiscard]] const std::vector<PublisherPlan>& get_publishers() const { return publishers_; }

  /// The plans of the viewers whose first edge satisfies `is_selected`.
  [[nodiscard]] std::vector<ViewerPlan> plan_viewers(
      const std::function<bool(NodeId)>& is_selected) const;

  /// Draws by the popularity distribution of `Scenario::viewers[viewer_group_index]`.
  StreamIndex draw_stream(size_t viewer_group_index, SplitMix64& random) const;

  /// Has the region of the first publisher as its prefix.
  [[nodiscard]] std::string format_stream_name(StreamIndex stream) const;
  [[nodiscard]] std::vector<StreamHistory> list_streams() const;

  /// The ranking that a client of `first_edge` fails over through: that node, others of its site,
  /// then one node of each of the nearest sites.
  [[nodiscard]] std::vector<NodeId> rank_edges(NodeId first_edge) const;

  /// The same sites, with the nodes that `/v1/edges` offers for `stream` while all are healthy.
  [[nodiscard]] std::vector<NodeId> rank_stream_edges(NodeId first_edge, StreamId stream,
                                                      StreamAffinity& affinity) const;

 private:
  enum class ClientKind : uint8_t { publisher, viewer };

  [[nodiscard]] SplitMix64 make_random(ClientKind kind, uint32_t index) const;
  NodeId draw_edge(const std::vector<SiteId>& sites, SplitMix64& random) const;
  void plan_switches(const ScenarioEvent& event);
  /// `ordinal` numbers the viewers of the publisher group `group_index` in file order.
  [[nodiscard]] std::vector<TimeRange> list_read_pauses(size_t group_index, uint32_t ordinal) const;

  const Scenario& scenario_;
  std::vector<PublisherPlan> publishers_;
  /// By viewer group, then by rank of the stream.
  std::vector<std::vector<double>> cumulative_popularity_;
};

}  // namespace zephyr
