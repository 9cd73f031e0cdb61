#pragma once

#include "storage/extent_cache.h"
#include "storage/segment_cache.h"
#include "storage/segment_lister.h"

namespace zephyr::storage {

/// Lists and fetches a stream's segments for this node's clients, wherever they are stored.
class Replayer {
 public:
  Replayer(StorageContext& context, StorageListener& listener);

  void list_segments(const ListSegments& request, TimePoint now) {
    lister_.list_segments(request, now);
  }
  void handle_topology_change(TimePoint now) { lister_.handle_topology_change(now); }
  void fetch_segment(const FetchSegment& request, TimePoint now);
  void evict_deleted_segments(StreamId stream, const Deletions& deletions) {
    segment_cache_.evict_deleted_segments(stream, deletions);
  }
  /// Does nothing if `request` has been answered.
  void cancel_request(RequestId request);
  void collect_metrics(MetricsSink& sink) const;

 private:
  /// The id, the name, which tells two streams with the same `StreamId` apart, and the options.
  using FetchKey = std::tuple<SegmentId, std::string, bool, bool, bool, bool>;

  /// The requests for one segment share a fetch, which runs in rounds over the holders.
  struct Fetch {
    StreamName name;
    SegmentId requested_id;
    bool accepts_incomplete = false;
    bool allows_partial = false;
    bool requires_deletion_check = false;
    bool omits_bytes = false;
    /// Becomes the incomplete id for the rest of a round in which no live store has the segment.
    SegmentId id = requested_id;
    std::vector<RequestId> requests;
    /// Requests that join after the first round has started may be newer than the segment, so they
    /// do not share a failure.
    std::vector<RequestId> late_requests;
    /// Empty until the first round starts.
    std::optional<TimePoint> deadline;
    /// The key in `waiting_fetches_`, if the fetch is there.
    uint64_t queue_position = 0;
    /// The holders that this round has not tried yet; the nearest is last.
    std::vector<NodeId> holders;
    /// Of `id`, in the active round. Without bytes, it matches every copy.
    CatalogEntry entry;
    bool is_round_active = false;
    /// This round's holders come from a new lookup, and all that were tried said "not found".
    bool is_proof_of_absence = false;
    /// The same, apart from holders that are down.
    bool is_absent_from_live_stores = false;
    /// The catalog has an entry for `requested_id`.
    bool is_expected = false;

    [[nodiscard]] FetchKey get_key() const {
      return {requested_id,   name.get_text(),         accepts_incomplete,
              allows_partial, requires_deletion_check, omits_bytes};
    }
    [[nodiscard]] bool has_requests() const { return !requests.empty() || !late_requests.empty(); }
  };
  using FetchPtr = std::shared_ptr<Fetch>;

  void enqueue_fetch(const FetchPtr& fetch);
  void start_waiting_fetches(TimePoint now);
  void read_entry(const FetchPtr& fetch, TimePoint now);
  void start_round(const FetchPtr& fetch, const ExtentRead& read, TimePoint now);
  void handle_download(const FetchPtr& fetch, NodeId holder, pb::Status status,
                       const SharedBytes& bytes, TimePoint now);
  void try_next_holder(const FetchPtr& fetch, TimePoint now);
  /// Without `result`, another round follows after a delay.
  void finish_round(const FetchPtr& fetch, const std::optional<Result<SharedBytes>>& result,
                    TimePoint now);
  void answer_requests(std::span<const RequestId> requests, const Result<SharedBytes>& bytes);

  StorageContext& context_;
  StorageListener& listener_;
  ExtentCache extent_cache_;
  SegmentLister lister_;
  /// Downloaded segments. A holder confirms each before it is served again.
  SegmentCache segment_cache_;
  absl::btree_map<FetchKey, FetchPtr> fetches_;
  absl::btree_multimap<RequestId, FetchKey> requested_ids_;
  /// The fetches whose next round is due, in the order of their turns.
  absl::btree_map<uint64_t, FetchPtr> waiting_fetches_;
  /// Until then, a holder whose download has failed is tried after the others.
  absl::btree_map<NodeId, TimePoint> avoidance_end_times_;
  uint64_t last_queue_position_ = 0;
  size_t active_round_count_ = 0;
  uint64_t fetched_count_ = 0;
  uint64_t failed_count_ = 0;
  uint64_t overflow_count_ = 0;
};

}  // namespace zephyr::storage
