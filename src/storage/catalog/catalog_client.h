#pragma once

#include <absl/container/btree_set.h>

#include <random>
#include <set>

#include "storage/catalog/catalog_record.h"
#include "storage/catalog/shard_map.h"
#include "storage/rpc_endpoint.h"

namespace zephyr::storage {

/// A merge counts only the votes that arrive within this time of its start.
inline constexpr Duration vote_timeout = 1500ms;
/// One message has at most this many entries, promises and broadcasts.
inline constexpr size_t max_page_value_count = 1024;

struct CatalogRange {
  SegmentId first;
  /// Exclusive; empty for the end of the stream.
  std::optional<SegmentId> end;
  bool includes_order = false;
  /// With `includes_order`, the read of a record with more entries ends after its first page.
  size_t max_entry_count = SIZE_MAX;
  /// If it is set and returns true, the read ends without a quorum.
  std::function<bool()> is_cancelled;
};

inline CatalogRange get_extent_range(const ExtentId& id) {
  const uint32_t end_index = id.first_segment.index + segments_per_extent;
  return {id.first_segment,
          end_index == 0 ? std::nullopt : std::optional(id.get_segment_id(end_index))};
}

struct CatalogRead {
  /// The merged answers of all members that have answered, also without a quorum.
  CatalogRecord record;
  /// `record` has everything that was committed in the range before the read started.
  bool has_quorum = false;
  /// `has_quorum` does not rest on disks that may all be snapshots; see `ShardRecovery`.
  bool is_verified = false;
  /// A read quorum has answered, even if its members are catching up. One of them has synced each
  /// deletion.
  bool has_deletions = false;
  /// A write quorum has synced every entry of `record`.
  bool are_entries_committed = false;
  /// With `includes_order`: the entries with bytes that fewer voters than a write quorum have. A
  /// later read can omit them, unless members that have not answered have them too.
  absl::btree_set<SegmentId> unconfirmed_ids;
  /// If both members of two have voted: the times, nodes, limits and seals that only one has.
  CatalogRecord unconfirmed_broadcasts;
  bool is_order_committed = false;
  /// A node runs a release whose segments reach the catalog only through repair.
  bool has_older_release = false;
  /// With `includes_order`: of the whole record.
  size_t entry_count = 0;
  /// The holders that a member reaches. The local topology may lack them.
  HolderSet reachable_holders;
  /// The recovered members that have answered.
  HolderSet voters;
};

struct CatalogWrite {
  /// The trim point, and the merged values under the written keys, also without a quorum.
  CatalogRecord record;
  /// A write quorum has synced the change and accepted its ballots.
  bool has_quorum = false;
  /// A read quorum has; that suffices for a promise.
  bool has_read_quorum = false;
  /// `has_quorum`; or one member of two has, which then lists the change while it is alone; or all
  /// upgraded members have.
  bool is_visible = false;
  /// A member has promised a higher ballot.
  bool is_refused = false;
  /// Of `prepare_entries` and `fence_broadcast`.
  Ballot ballot{};
  /// Of `commit_entries`: the entries that were left out because their ids have other bytes.
  std::vector<SegmentId> conflicting_ids;
  /// The members that have synced the change and accepted its ballots.
  HolderSet voters;
};

/// The quorum operations on the catalog, for any node. Each callback runs once, after its function
/// has returned. No operation is repeated after a timeout.
class CatalogClient {
 public:
  using ReadCallback = std::function<void(CatalogRead result, TimePoint now)>;
  using WriteCallback = std::function<void(const CatalogWrite& result, TimePoint now)>;
  /// Gets nothing without a quorum.
  using OrderCallback = std::function<void(const std::optional<SegmentOrder>&, TimePoint now)>;
  /// Also gets `CatalogWrite::has_quorum` of that order; a proposer of release 0.4.0 omits it.
  using ProposalCallback =
      std::function<void(const std::optional<SegmentOrder>&, bool has_quorum, TimePoint now)>;

  CatalogClient(BootId boot_id, const NetworkView& view, RpcEndpoint& rpc, TimerQueue& timers)
      : view_(view),
        shards_(view.get_topology()),
        rpc_(rpc),
        timers_(timers),
        random_(std::to_underlying(boot_id)) {}

  void reload_topology() { shards_ = ShardMap(view_.get_topology()); }
  [[nodiscard]] const ShardMap& get_shard_map() const { return shards_; }

  void read_range(const StreamName& name, CatalogRange range, ReadCallback callback, TimePoint now);

  /// Merges facts that need no agreement: gaps, seals, and holders of entries that have been read.
  /// `delta` has at most `max_page_value_count` values.
  void merge_record(const StreamName& name, const CatalogRecord& delta, WriteCallback callback,
                    TimePoint now);
  /// Spreads any number of entries that have been read, whatever fences have been promised since.
  /// `callback` gets whether all are visible, and no other bytes have been proposed for their ids.
  void merge_entries(const StreamName& name, CatalogEntries entries,
                     std::function<void(bool is_visible, TimePoint)> callback, TimePoint now);

  /// Decides the bytes of at most `max_page_value_count` ids. One round trip if every entry has a
  /// current ballot: that of an entry with the same bytes, or one that the caller owns. Otherwise
  /// it prepares a ballot first. A trimmed id gets no entry, so check `CatalogRecord::is_trimmed`.
  void commit_entries(const StreamName& name, CatalogEntries entries, WriteCallback callback,
                      TimePoint now);
  /// With `has_read_quorum`, the caller owns `CatalogWrite::ballot` for those of `ids` that have no
  /// other bytes in `CatalogWrite::record`.
  void prepare_entries(const StreamName& name, const std::vector<SegmentId>& ids,
                       Ballot known_ballot, WriteCallback callback, TimePoint now);
  /// The same for all complete ids of `generation` above `Broadcast::last_id`.
  void fence_broadcast(const StreamName& name, uint64_t generation, WriteCallback callback,
                       TimePoint now);
  /// The same for the order, which `CatalogWrite::record` has.
  void prepare_order(const StreamName& name, Ballot known_ballot, WriteCallback callback,
                     TimePoint now);

  /// Commits `order` if `base` is the committed order. Returns the committed order in either case.
  /// The first of `voters` that answers proposes it, so that edges do not compete for ballots.
  void replace_order(const StreamName& name, const SegmentOrder& base, const SegmentOrder& order,
                     const HolderSet& voters, OrderCallback callback, TimePoint now);
  /// The same for a caller that must know whether both members of two have the order.
  void propose_order(const StreamName& name, const SegmentOrder& base, const SegmentOrder& order,
                     const HolderSet& voters, ProposalCallback callback, TimePoint now);

  /// Deletes the segments below `point`, a complete id. With `has_quorum`, stores may erase those
  /// below the trim point of the result.
  void commit_trim_point(const StreamName& name, const SegmentId& point, WriteCallback callback,
                         TimePoint now);

 private:
  using DeltaFactory = std::function<CatalogRecord(Ballot ballot)>;

  [[nodiscard]] pb::Request create_request(const StreamName& name) const;
  /// A member votes if it accepts the ballots of `proposal`.
  void send_merge(const StreamName& name, const CatalogRecord& delta, CatalogRecord proposal,
                  WriteCallback callback, TimePoint now);
  /// An edge of release f418d12 lists only what the index in the stream's cell has, unless that
  /// lacks its quorum. Returns whether a quorum of the shard implies that it does. If not, it asks
  /// the cell's members for the next call.
  bool check_older_index(const StreamName& name, TimePoint now);
  /// Merges the promises from `create_delta`, with higher ballots while they are refused.
  void prepare_ballot(const StreamName& name, DeltaFactory create_delta, Ballot known_ballot,
                      size_t attempt, WriteCallback callback, TimePoint now);
  void prepare_and_accept(const StreamName& name, CatalogEntries entries, size_t attempt,
                          WriteCallback callback, TimePoint now);
  /// `merge` has spread `entries`. The owner of a higher promise for one of their ids may not have
  /// seen that entry, and could replace its bytes, so this supersedes the promise.
  void decide_contested_entries(const StreamName& name, CatalogEntries entries,
                                const WriteCallback& callback, CatalogWrite merge, TimePoint now);
  void send_order_request(pb::Request request, StreamId stream, std::vector<NodeId> proposers,
                          ProposalCallback callback, TimePoint now);
  void trim_record(const StreamName& name, const SegmentId& point, CatalogRead read, size_t attempt,
                   WriteCallback callback, TimePoint now);

  const NetworkView& view_;
  ShardMap shards_;
  RpcEndpoint& rpc_;
  TimerQueue& timers_;
  std::mt19937_64 random_;
  /// Members of cells that have answered a catalog request.
  std::set<std::pair<NodeId, BootId>> upgraded_boots_;
};

}  // namespace zephyr::storage
