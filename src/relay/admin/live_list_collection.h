#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>

#include "relay/admin/departure_tracker.h"
#include "relay/admin/live_list.h"
#include "topology/network_view.h"
#include "wire/live_list.pb.h"

namespace zephyr {

/// Asks every node once for the streams that it ingests, and for its viewers. Sans-I/O; see
/// docs/internals/control-api.md.
class LiveListCollection {
 public:
  static constexpr Duration timeout = 3s;

  struct OutgoingQuery {
    NodeId destination;
    Bytes payload;
  };

  /// Copies what it needs of `view` and `departures`. Query ids count from `first_query_id`.
  LiveListCollection(const NetworkView& view, const DepartureTracker& departures,
                     uint64_t first_query_id, TimePoint now);

  /// Handles a `Service::live_page` message.
  void handle_page(ByteSpan payload);
  /// Returns the `Service::live_query` messages that are due.
  std::vector<OutgoingQuery> take_queries(TimePoint now);

  /// Every node has answered or can hold no lease, or `timeout` has passed.
  [[nodiscard]] bool is_finished(TimePoint now) const;
  /// Call it once.
  LiveList take_list();

 private:
  /// The id and the checksum of a name.
  using NameKey = std::pair<StreamId, uint32_t>;

  struct Node {
    NodeId id;
    Duration round_trip{};
    /// Set while the node is absent from the view and has not answered: its leases end by then.
    TimePoint lease_end_time = never;
  };

  struct Query {
    /// Of `nodes_`.
    uint32_t node_index = 0;
    uint64_t first_stream = 0;
    uint64_t last_stream = UINT64_MAX;
    TimePoint retry_time = TimePoint::min();
  };

  /// Ends the queries of the absent nodes that can hold no lease.
  void remove_expired_queries(TimePoint now);
  /// Splits the rest of `query`, from `next_stream` on, into ranges of less than a page each.
  void add_remaining_queries(const Query& query, uint64_t next_stream);

  LiveList::Coverage coverage_;
  /// Parallel to `coverage_.node_names`.
  std::vector<Node> nodes_;
  std::deque<Query> unsent_queries_;
  std::map<uint64_t, Query> open_queries_;
  uint64_t next_query_id_;
  std::vector<LiveStreamSummary> streams_;
  /// Parallel to `streams_`.
  std::vector<NameKey> name_keys_;
  absl::flat_hash_map<NameKey, uint32_t> viewer_counts_;
};

}  // namespace zephyr
