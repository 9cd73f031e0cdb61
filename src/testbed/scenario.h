#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/prefetch_mode.h"
#include "base/site_set.h"
#include "testbed/emulator/link_model.h"
#include "testbed/last_mile/last_mile_model.h"
#include "topology/topology.h"

/// A validated scenario file; see docs/testing/scenarios.md. Defaults are filled in and names
/// resolved: a `SiteId` is an index into `Scenario::sites`, and times count from the start of the
/// run.
namespace zephyr {

enum class TransportChoice : uint8_t;

/// Numbers the streams of all publisher groups in file order.
using StreamIndex = uint32_t;

/// How the clients of a group connect; an empty field follows `Scenario::has_shared_connections`.
struct ConnectionOverrides {
  std::optional<TransportChoice> transport;
  std::optional<bool> has_connection_per_client;
};

struct ScenarioSite {
  std::string name;
  std::string region;
  double latitude = 0;
  double longitude = 0;
  uint32_t node_count = 1;
};

struct ScenarioLink {
  SiteId first{};
  SiteId second{};
  LinkConditions conditions;
};

struct PublisherGroup {
  std::string name;
  /// Stream `<name>-<n>` has the index `first_stream + n`.
  StreamIndex first_stream = 0;
  uint32_t count = 1;
  std::vector<SiteId> sites;
  double min_bitrate_kbps = 2000;
  double max_bitrate_kbps = 4000;
  /// In addition to the video's bitrate; 0 means no audio track.
  double audio_kbps = 0;
  /// The video bitrate drops to the target of the client library, like that of a live encoder.
  bool follows_target_bitrate = false;
  double fps = 30;
  Duration keyframe_interval = 2s;
  double keyframe_ratio = 8;
  bool honors_keyframe_requests = true;
  /// The bitrates of the lower renditions over that of the top one, in falling order.
  std::vector<double> rendition_ratios;
  /// Every second video frame is one that no other references.
  bool has_disposable_frames = false;
  Duration start{};
  Duration ramp{};
  Duration stop{};
  /// Stops are spread uniformly over this interval before `stop`.
  Duration stop_ramp{};
  bool record = true;
  /// Into `Scenario::profiles`; empty: the publishers have no last mile.
  std::optional<size_t> profile_index;
  ConnectionOverrides connection;
};

struct ViewerGroup {
  /// Into `Scenario::publishers`.
  size_t group_index = 0;
  uint32_t count = 1;
  std::vector<SiteId> sites;
  double zipf_exponent = 0;
  Duration start{};
  Duration ramp{};
  /// Without either, the viewer never changes streams.
  std::optional<Duration> mean_watch;
  bool has_measured_watch_time = false;
  /// Into `Scenario::publishers`: the viewer first watches a stream of this group until its end.
  std::optional<size_t> first_group_index;
  /// Consecutive streams of the group form a room, whose viewers watch them all.
  uint32_t room_size = 1;
  PrefetchMode prefetch = PrefetchMode::none;
  Duration prefetch_lead = 400ms;
  /// The viewers take the streams in turn as their first, each at a site other than the stream's.
  bool is_remote_round_robin = false;
  bool uses_fast_start = false;
  /// Into `Scenario::profiles`; empty: the viewers have no last mile.
  std::optional<size_t> profile_index;
  ConnectionOverrides connection;
};

struct Battle {
  StreamIndex first_stream = 0;
  StreamIndex second_stream = 0;
  uint32_t viewer_count = 0;
  std::vector<SiteId> sites;
  Duration start{};
  Duration ramp{};
};

enum class EventType : uint8_t {
  set_link,
  fail_link,
  restore_link,
  partition,
  heal,
  kill_site,
  kill_node,
  pause_site,
  pause_node,
  restart_site,
  restart_node,
  skew_clock,
  // The load generator applies the remaining types.
  switch_publisher,
  stall_viewers,
  replay,
};

enum class DiskState : uint8_t { kept, empty, stale };
enum class OldSession : uint8_t { sending, silent, closed };

/// Numbers both directions of every link: `2 * i` is `links[i]` from its first site to its second,
/// and `2 * i + 1` is the reverse.
using DirectionIndex = uint32_t;

struct LinkSetting {
  double LinkConditions::* field = nullptr;
  double value = 0;
};

/// Each type uses the fields that its keys in the file determine.
struct ScenarioEvent {
  Duration time{};
  EventType type = EventType::set_link;
  /// Such as `fail_link sin-fra`, for progress output.
  std::string description;

  /// Link events, `partition` and `heal`.
  std::vector<DirectionIndex> directions;
  std::vector<LinkSetting> link_settings;

  /// Site, node and clock events: every affected node.
  std::vector<NodeId> nodes;
  DiskState disk = DiskState::kept;
  /// A restart that lets the relay drain first. It excuses nothing that a failure would.
  bool is_graceful = false;
  double offset_ms = 0;
  /// Pauses and `stall_viewers`.
  Duration duration{};

  /// Workload events: an index into `Scenario::publishers`.
  size_t group_index = 0;
  uint32_t count = 0;
  /// `to_sites` or `from_sites`.
  std::vector<SiteId> sites;
  Duration spread{};
  OldSession old_session = OldSession::closed;

  [[nodiscard]] bool is_kill_event() const {
    return type == EventType::kill_site || type == EventType::kill_node;
  }
  [[nodiscard]] bool is_pause_event() const {
    return type == EventType::pause_site || type == EventType::pause_node;
  }
  [[nodiscard]] bool is_restart_event() const {
    return type == EventType::restart_site || type == EventType::restart_node;
  }
  [[nodiscard]] bool is_workload_event() const { return type >= EventType::switch_publisher; }
};

struct Scenario {
  std::string name;
  uint64_t seed = 1;
  /// Clients know the edges of other sites.
  bool has_site_failover = true;
  bool has_stream_affinity = true;
  /// Clients without a profile share TCP connections. Otherwise each connects as a phone does.
  bool has_shared_connections = false;
  Duration duration{};
  /// Viewers expect frames over links that lose at most this much. A file can only raise it.
  double max_healthy_loss_percent = 5;
  std::vector<ScenarioSite> sites;
  std::vector<ScenarioLink> links;
  /// The built-in ones, then those of the file.
  std::vector<LastMileProfile> profiles;
  std::vector<PublisherGroup> publishers;
  std::vector<ViewerGroup> viewers;
  std::vector<Battle> battles;
  /// Sorted by time, then by file order.
  std::vector<ScenarioEvent> events;
  /// The file's contents.
  std::string source_text;

  [[nodiscard]] const ScenarioSite& get_site(SiteId site) const {
    return sites[std::to_underlying(site)];
  }
  [[nodiscard]] std::optional<SiteId> find_site(std::string_view site_name) const;
  [[nodiscard]] SiteSet get_all_sites() const;
  /// Every node, in ascending order.
  [[nodiscard]] std::vector<NodeId> list_nodes() const;
  [[nodiscard]] StreamIndex get_stream_count() const;
  [[nodiscard]] const PublisherGroup& get_stream_group(StreamIndex stream) const;

  /// The number of publishers and viewers with a profile.
  [[nodiscard]] size_t count_last_mile_clients() const;
  [[nodiscard]] bool has_last_mile() const { return count_last_mile_clients() > 0; }

  [[nodiscard]] size_t get_direction_count() const { return 2 * links.size(); }
  [[nodiscard]] SiteId get_source_site(DirectionIndex direction) const {
    return direction % 2 == 0 ? links[direction / 2].first : links[direction / 2].second;
  }
  [[nodiscard]] SiteId get_destination_site(DirectionIndex direction) const {
    return get_source_site(direction ^ 1);
  }

  /// What relays are told: sites, link endpoints and capacities. The node addresses are empty.
  [[nodiscard]] Topology make_topology() const;
};

/// Applies a link event, `partition` or `heal` to the model of one of `event.directions`.
void apply_link_event(const ScenarioEvent& event, LinkModel& model);

/// These throw `std::runtime_error` with the file name, the line and the key of the first error.
Scenario load_scenario(const std::filesystem::path& path);
Scenario parse_scenario(std::string_view text, const std::string& file_name);

/// Parses one event, given as a JSON object without `at_s`. Throws like `parse_scenario`.
ScenarioEvent parse_json_event(std::string_view json_text, const Scenario& scenario);

}  // namespace zephyr
