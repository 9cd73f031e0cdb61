#pragma once

#include "storage/listing_check.h"
#include "storage/segment_cache.h"
#include "storage/storage.h"

namespace zephyr::storage {

/// Lists and fetches a stream's segments for this node's clients, wherever they are stored.
class Replayer {
 public:
  Replayer(StorageContext& context, StorageListener& listener);

  void list_segments(const ListSegments& request, TimePoint now);
  void fetch_segment(const FetchSegment& request, TimePoint now);
  void collect_metrics(MetricsSink& sink) const;

 private:
  /// Without a quorum, any node may be a holder.
  using Locations = std::shared_ptr<const ExtentLookup>;

  struct ListedSegment {
    SegmentInfo info;
    NodeId first_holder;
  };

  struct Listing {
    ListSegments request;
    Locations locations;
    absl::btree_map<SegmentId, ListedSegment> segments;
    StoreAnswers answers;
    size_t pending_count = 0;
    std::optional<uint64_t> recording_generation;
    /// The holders, and any ingest node that they named.
    HolderSet asked_nodes;
  };

  struct Fetch {
    StreamName name;
    SegmentId id;
    /// Requests that join later may be newer than the segment, so they do not share a failure.
    size_t initial_request_count = 0;
    TimePoint deadline;
    /// The holders that this round has not tried yet; the nearest is last.
    std::vector<NodeId> holders;
    /// This round's holders come from a new lookup, and all that were tried said "not found".
    bool is_proof_of_absence = false;
  };

  void look_up_locations(const StreamName& name,
                         std::function<void(const Locations&, TimePoint)> callback, TimePoint now);
  void query_holders(const std::shared_ptr<Listing>& listing, TimePoint now);
  void request_page(const std::shared_ptr<Listing>& listing, NodeId holder, const SegmentId& first,
                    TimePoint now);
  void finish_listing(const Listing& listing, TimePoint now);

  void start_waiting_fetches(TimePoint now);
  void start_round_with_lookup(const std::shared_ptr<Fetch>& fetch, TimePoint now);
  void start_round(const std::shared_ptr<Fetch>& fetch, const Locations& locations, TimePoint now);
  void try_next_holder(const std::shared_ptr<Fetch>& fetch, TimePoint now);
  void finish_fetch(const Fetch& fetch, const Result<SharedBytes>& bytes, TimePoint now);

  StorageContext& context_;
  StorageListener& listener_;
  /// Recent lookups; a fetch that misses with these looks the stream up again.
  absl::btree_map<StreamId, Locations> location_cache_;
  size_t active_listing_count_ = 0;
  size_t active_fetch_count_ = 0;
  /// Downloaded segments. A holder confirms each before it is served again.
  SegmentCache segment_cache_;
  /// The requests for one segment share a fetch, which is active or waiting.
  absl::btree_map<SegmentId, std::vector<RequestId>> fetch_requests_;
  size_t fetch_request_count_ = 0;
  std::deque<Fetch> waiting_fetches_;
  uint64_t fetched_count_ = 0;
  uint64_t failed_count_ = 0;
  uint64_t overflow_count_ = 0;
  uint64_t missing_quorum_count_ = 0;
};

}  // namespace zephyr::storage
