#pragma once

#include <absl/container/inlined_vector.h>

#include <boost/intrusive/list_hook.hpp>
#include <optional>
#include <vector>

#include "base/frame.h"
#include "base/site_set.h"
#include "base/stream_name.h"
#include "base/token_bucket.h"

namespace zephyr {

/// Interest in a stream climbs through these levels, and records descend from `root`.
enum class WatchLevel : uint8_t {
  /// A node with local viewers.
  node,
  /// The stream's owner in a site that watches it or lies on a watcher's path.
  site,
  /// The stream's root registrar.
  root,
  /// The publisher's edge.
  ingest,
  /// A registrar with a copy of the root's report for the next ingest node, or an expedited watch.
  standby,
};

/// An entry on some node. A restart changes `boot_id`, and so makes it a different one.
struct EntryAddress {
  NodeId node;
  WatchLevel level = WatchLevel::node;
  BootId boot_id{};

  bool operator==(const EntryAddress&) const = default;
};

struct Interest {
  SiteSet sites;
  uint32_t audience = 0;
  bool needs_location = false;
};

/// An entry one step further from the publisher.
struct Watcher {
  EntryAddress address;
  uint64_t generation = 0;
  Interest interest;
  TimePoint expiry;
};

struct SiteExpiry {
  SiteId site{};
  TimePoint expiry;
};

/// One node's state for one stream at one level. It exists only while someone is interested.
struct WatchEntry {
  StreamName name;
  WatchLevel level = WatchLevel::node;
  /// Differs among the entries of one level whose names have the same id.
  uint32_t collision_index = 0;
  TimePoint wakeup = never;

  absl::InlinedVector<Watcher, 1> watchers;
  /// The nodes whose requests for the group of pictures have not been passed on.
  std::vector<NodeId> reference_requesters;
  /// Sites whose viewers have left, until a report or the ingest node has removed them.
  SiteSet unwatched_sites;
  bool needs_keyframe = false;
  /// Until then, a new parent gets the last keyframe request again, unless a keyframe has passed.
  TimePoint keyframe_retry_end = TimePoint::min();
  /// Until then, a node's reports are expedited, and a site sends no second expedited watch.
  TimePoint expedite_end = TimePoint::min();
  /// A viewer that has failed over waits for the keyframe of `needs_keyframe`.
  bool is_keyframe_urgent = false;
  /// When a report may next exceed `report_budget`, for such a viewer or one of `removed_sites`.
  TimePoint next_urgent_report_time = TimePoint::min();
  /// The sites that reports have removed within `return_window`; see `max_return_delay`.
  std::vector<SiteExpiry> removed_sites;

  /// `record.ingest_node` is meaningful only if `has_location`.
  StreamRecord record;
  bool has_location = false;
  /// `parent` is new, or `record` came from a watcher, so the next report carries `record`.
  bool may_parent_lack_record = false;
  /// The local site is the stream's root site or its ingest site; for statistics only.
  bool is_root_site = false;
  bool is_ingest_site = false;

  std::optional<EntryAddress> parent;
  /// Without `parent`: the last one, which may still have the watch.
  std::optional<EntryAddress> former_parent;
  bool reports_to_root_site = false;
  /// False once a location has passed that is outside the parent's site.
  bool may_report_to_ingest_site = true;
  /// What the parent was last told, or at the ingest level the media plane.
  Interest reported;
  TimePoint report_time;
  /// The cost of one report in `report_budget`.
  Duration report_interval{};
  TokenBucket report_budget;

  /// Node level: the local viewers, and how long the watch outlives the last one.
  uint32_t viewer_count = 0;
  TimePoint linger_end;
  /// See `join_count_time_constant`; as of `join_count_time`.
  double join_count = 0;
  TimePoint join_count_time;
  /// As last passed to `DirectoryHost::handle_home_quorum_change`.
  bool has_home_quorum = true;

  /// Site level: the nodes that the owner feeds, and the sites that it feeds through grafts.
  absl::InlinedVector<NodeIndex, 8> receivers;
  std::vector<SiteExpiry> grafts;
  /// Sites that were grafted here or below, or have changed their parent, since the last report.
  /// Sites above must not graft them.
  SiteSet unreported_grafts;

  /// Root level: a running session that only watchers know, and the time at which it has ended.
  Epoch lost_epoch;
  TimePoint lost_session_end = never;

  /// Ingest level: destinations that no watcher names any more.
  std::vector<SiteExpiry> departed_sites;

  using ScanHook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  /// For `Directory::scan_order_`.
  ScanHook scan_hook;
};

inline std::string encode_sites(const SiteSet& sites) {
  return std::string(to_string_view(sites.encode()));
}

constexpr bool is_running(StreamState state) {
  return state == StreamState::claimed || state == StreamState::live;
}

/// Identifies a record's epoch, state, end sequence and stop generation.
inline uint32_t compute_record_digest(const StreamRecord& record) {
  const Epoch& epoch = record.epoch;
  uint64_t digest = record.end_sequence.value << 8 | std::to_underlying(record.state);
  for (const uint64_t part :
       {epoch.generation, epoch.start_nonce, uint64_t{epoch.attempt}, epoch.connection_id}) {
    digest = mix_bits(digest) ^ part;
  }
  return static_cast<uint32_t>(mix_bits(digest) ^ record.stop_generation);
}

}  // namespace zephyr
