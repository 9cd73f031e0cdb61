#pragma once

#include "storage/listing_result.h"
#include "storage/storage.h"

namespace zephyr::storage {

/// Lists a stream's segments for this node's clients. A listing reads the catalog, asks the holders
/// which copies are available, and commits the positions of new entries before it serves them. The
/// positions order only the playlists that players reload; see `replay_order.h`.
class SegmentLister {
 public:
  /// Gets the result of each request that is not cancelled.
  using ResultSink = std::function<void(SegmentsListed event)>;

  /// With `serves_clients`, a catalog read counts only if it `is_verified`.
  SegmentLister(StorageContext& context, ResultSink sink, bool serves_clients = false)
      : context_(context), sink_(std::move(sink)), serves_clients_(serves_clients) {}

  void list_segments(const ListSegments& request, TimePoint now);
  /// Starts each listing anew whose shard has other members now, since those ignore its requests.
  void handle_topology_change(TimePoint now);
  /// Does nothing if `request` is not a listing in progress.
  void cancel_request(RequestId request) { listings_.erase(request); }

  [[nodiscard]] uint64_t get_failed_count() const { return failed_count_; }
  [[nodiscard]] uint64_t get_overflow_count() const { return overflow_count_; }
  [[nodiscard]] uint64_t get_missing_quorum_count() const { return missing_quorum_count_; }
  [[nodiscard]] uint64_t get_uncommitted_order_count() const { return uncommitted_order_count_; }

 private:
  struct Listing : ListingState {
    /// Of the shard, at the start.
    HolderSet members;
    /// See `OrderExtension`.
    SegmentId first_excluded_id;
    /// Of the steps that run in parallel.
    size_t pending_step_count = 0;
    size_t order_attempt_count = 0;
    /// The entries of the order's positions have been read after the order.
    bool has_read_positions = false;
    size_t probe_count = 0;
    /// The segments that the previous probe has not found, ascending.
    std::vector<SegmentId> absent_ids;
  };
  using ListingPtr = std::shared_ptr<Listing>;

  /// Returns a callback that runs `function` unless the listing has ended.
  template <typename Function>
  static auto guard_callback(const ListingPtr& listing, Function function) {
    return [weak = std::weak_ptr(listing), function = std::move(function)](auto&&... arguments) {
      if (const ListingPtr current = weak.lock()) {
        std::invoke(function, current, std::forward<decltype(arguments)>(arguments)...);
      }
    };
  }

  /// The listings of one stream that share a read of the catalog and of the session.
  struct Lookup {
    std::vector<std::weak_ptr<Listing>> listings;
    std::optional<CatalogRead> catalog;
    std::optional<SessionLookup> session;
  };

  struct StreamLookups {
    size_t active_count = 0;
    /// They share the next lookup, which starts after their requests.
    std::vector<std::weak_ptr<Listing>> waiting_listings;
  };

  // The steps of a listing, in order.
  void start_listing(const ListSegments& request, TimePoint now);
  void await_lookup(const ListingPtr& listing, TimePoint now);
  void start_lookup(const StreamName& name, TimePoint now);
  void try_finish_lookup(const StreamName& name, Lookup& lookup, TimePoint now);
  void start_probe(const ListingPtr& listing, TimePoint now);
  void handle_answers(const ListingPtr& listing, StoreAnswers answers, TimePoint now);
  /// Commits the uncommitted copies, before the order excludes any segment.
  void commit_copies(const ListingPtr& listing, TimePoint now);
  /// Returns false if the listing has an entry for each position. Otherwise it reads those that are
  /// newer than its record, and commits gaps for those that a lone member has lost with its disk.
  bool try_read_positions(const ListingPtr& listing, TimePoint now);
  /// Read repair of one page of `CatalogRead::unconfirmed_ids`, for later listings.
  void spread_unconfirmed_entries(Listing& listing, TimePoint now);
  void commit_gaps(const ListingPtr& listing, CatalogEntries gaps, TimePoint now);
  /// Reads what the ingest nodes have committed between the first read and their answers.
  void reread_catalog(const ListingPtr& listing, TimePoint now);
  void commit_order(const ListingPtr& listing, TimePoint now);

  /// Takes the stores' answers for entries and seals, and commits nothing.
  void finish_provisional_listing(Listing& listing, TimePoint now);
  /// Serves the order of the member of two that cannot propose, which is a prefix of the other's.
  void finish_without_proposer(Listing& listing, TimePoint now);
  /// Serves positions that are not committed.
  void finish_without_commit(Listing& listing, TimePoint now);
  /// Ends `listing` and returns true if `segment_count` exceeds the limit of its request.
  bool try_refuse_size(const Listing& listing, size_t segment_count);
  [[nodiscard]] Error describe_missing_quorum(const Listing& listing) const;
  void send_result(SegmentsListed event);

  StorageContext& context_;
  ResultSink sink_;
  bool serves_clients_;
  /// Callbacks hold weak references, so erasing a listing ends its work.
  absl::btree_map<RequestId, ListingPtr> listings_;
  /// By name; only streams with a lookup in progress.
  std::map<std::string, StreamLookups> lookups_;
  uint64_t uncommitted_order_count_ = 0;
  uint64_t failed_count_ = 0;
  uint64_t overflow_count_ = 0;
  uint64_t missing_quorum_count_ = 0;
};

}  // namespace zephyr::storage
