#pragma once

#include <absl/container/btree_set.h>

#include "storage/extent_locator.h"
#include "storage/listing_check.h"
#include "storage/storage.h"

namespace zephyr::storage {

/// Merges the holders' lists of a stream's segments for this node's clients.
class SegmentLister {
 public:
  SegmentLister(StorageContext& context, ExtentLocator& locator, const RepairReports& reports,
                StorageListener& listener)
      : context_(context), locator_(locator), reports_(reports), listener_(listener) {}

  void list_segments(const ListSegments& request, TimePoint now);
  /// Does nothing if `request` is not a listing in progress.
  void cancel_request(RequestId request) { listings_.erase(request); }

  [[nodiscard]] uint64_t get_failed_count() const { return failed_count_; }
  [[nodiscard]] uint64_t get_overflow_count() const { return overflow_count_; }

 private:
  struct ListedSegment {
    SegmentInfo info;
    NodeId first_holder;
    /// `Duration::max()` if a holder has not reported it.
    Duration age{};
  };

  struct Listing {
    ListSegments request;
    Locations locations;
    absl::btree_map<SegmentId, ListedSegment> segments;
    StoreAnswers answers;
    /// The unfinished ranges of each holder, and of any ingest node that a holder has named.
    absl::btree_map<NodeId, size_t> range_counts;
    size_t total_range_count = 0;
    /// A holder has extents of another name with the same stream id.
    bool has_other_name = false;
    absl::btree_set<uint64_t> recording_generations;
    /// Running when their stores stopped. They count as recording unless in `ended_generations`.
    absl::btree_set<uint64_t> restored_generations;
    absl::btree_set<uint64_t> ended_generations;
    /// Since the newest segment.
    Duration newest_age = Duration::max();
    /// The newest segment that each store is writing.
    absl::btree_set<SegmentId> pending_segments;
    /// The highest that an edge has reported; see `Recorder::find_first_unstored_id`.
    std::optional<SegmentId> first_unstored_id;
    /// See `Replicator::add_unsynced_segments`.
    absl::btree_map<SegmentId, Duration> unsynced_ages;
  };
  using ListingPtr = std::shared_ptr<Listing>;

  /// The segments that one sequence of pages reads from `holder`.
  struct Range {
    NodeId holder;
    SegmentId first;
    /// Exclusive; empty for the end of the stream.
    std::optional<SegmentId> end;
  };

  void query_holders(const ListingPtr& listing, TimePoint now);
  void start_range(const ListingPtr& listing, const Range& range, TimePoint now);
  /// Reads `range` as several parallel ones if its holder is distant.
  void continue_range(const ListingPtr& listing, Range range, TimePoint now);
  void request_page(const ListingPtr& listing, const Range& range, TimePoint now);
  void handle_page(const ListingPtr& listing, const Range& range, const Reply& reply,
                   TimePoint now);
  void merge_page(Listing& listing, NodeId holder, const pb::Response& page) const;
  /// Ends `listing` and returns true if `segment_count` exceeds the limit of its request.
  bool try_refuse_size(const Listing& listing, size_t segment_count);
  /// Gives each incomplete segment the id of the complete one, or removes it if that is listed.
  static void merge_incomplete_segments(Listing& listing);
  /// The first segment whose upload is awaited, if its generation is running.
  static std::optional<SegmentId> find_awaited_upload(const Listing& listing);
  /// Marks as incomplete the last segments that follow an unsynced one, both by id and by the time
  /// of their submission. A playlist may already have served those that were submitted before it.
  static void mark_successors_of_unsynced_segments(Listing& listing);
  void finish_listing(Listing& listing, TimePoint now);
  [[nodiscard]] Error describe_hiding_stores(const Listing& listing, const HolderSet& stores) const;
  void send_result(SegmentsListed event);

  StorageContext& context_;
  ExtentLocator& locator_;
  const RepairReports& reports_;
  StorageListener& listener_;
  /// Callbacks hold weak references, so erasing a listing ends its work.
  absl::btree_map<RequestId, ListingPtr> listings_;
  uint64_t failed_count_ = 0;
  uint64_t overflow_count_ = 0;
};

}  // namespace zephyr::storage
