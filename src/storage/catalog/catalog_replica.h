#pragma once

#include "storage/catalog/order_proposer.h"
#include "storage/catalog/shard_comparison.h"
#include "storage/segment_store.h"

namespace zephyr::storage {

/// This node's part of the catalog: it answers the requests for the shards of which it is a member,
/// and the pulls of every member.
class CatalogReplica {
 public:
  /// Reads no record.
  CatalogReplica(StorageContext& context, CatalogDatabase& database, const SegmentStore& store,
                 BootId boot_id, TimePoint now);

  void handle_request(const Caller& caller, const catalog_pb::Request& request, TimePoint now);
  void reload_topology(TimePoint now);
  void handle_start(TimePoint now) { recovery_.handle_start(now); }
  void handle_network_change(const PeerTracker::Changes& changes, TimePoint now) {
    recovery_.handle_network_change(now);
    comparison_.handle_peer_changes(changes, now);
  }

  /// Runs `function(records, filter)` as a transaction; see record_scans.h. The filter selects this
  /// node's shards.
  template <typename Function, typename Callback>
  void start_scan(Function function, Callback callback, TimePoint now) {
    table_.start_transaction([filter = filter_, function = std::move(function)](
                                 RecordStore& records) { return function(records, *filter); },
                             std::move(callback), now);
  }

  /// Every shard of this node votes.
  [[nodiscard]] bool is_recovered() const { return recovery_.is_recovered(); }
  [[nodiscard]] size_t count_unrecovered_shards() const {
    return recovery_.count_unrecovered_shards();
  }
  [[nodiscard]] uint64_t get_unrecovered_cell_mask() const {
    return recovery_.get_unrecovered_cell_mask();
  }
  [[nodiscard]] bool lacks_records() const { return recovery_.lacks_records(); }
  /// A shard does not vote yet, and needs no absent member to get there.
  [[nodiscard]] bool is_catching_up() const { return recovery_.is_catching_up(); }
  [[nodiscard]] uint64_t get_entry_count() const { return table_.get_entry_count(); }
  [[nodiscard]] CatalogTable& get_table() { return table_; }
  void collect_metrics(MetricsSink& sink) const;

 private:
  void handle_merge(const Caller& caller, const StreamName& name, const catalog_pb::Record& delta,
                    TimePoint now);
  void handle_read(const Caller& caller, const StreamName& name, const catalog_pb::Read& request,
                   TimePoint now);
  void handle_pull(const Caller& caller, const catalog_pb::Pull& request, TimePoint now);
  /// Returns false if the calls would need too much memory; the caller then repeats its request.
  /// `size_bytes` estimates the memory of this one.
  bool try_add_call(const Caller& caller, size_t size_bytes);
  /// An empty `result` fails the call.
  void finish_call(const Caller& caller, std::optional<catalog_pb::Response> result, bool is_synced,
                   TimePoint now);
  void send_response(const Caller& caller, pb::Status status, catalog_pb::Response result,
                     TimePoint now);
  /// Erases the nameless records and those of former shards once their entries have expired. Until
  /// then, a member that rebuilds its shard may need them.
  void sweep_foreign_records(const RecordKey& first, TimePoint now);

  StorageContext& context_;
  const SegmentStore& store_;
  std::shared_ptr<const ShardFilter> filter_;
  CatalogTable table_;
  ShardRecovery recovery_;
  ShardComparison comparison_;
  OrderProposer proposer_;
  /// The size of each call that awaits its transaction.
  absl::btree_map<std::pair<NodeId, CallId>, size_t> pending_calls_;
  size_t pending_bytes_ = 0;
  uint64_t overflow_count_ = 0;
};

}  // namespace zephyr::storage
