#pragma once

#include "storage/catalog/order_proposer.h"
#include "storage/catalog/shard_recovery.h"
#include "storage/segment_store.h"

namespace zephyr::storage {

/// This node's part of the catalog: it answers the requests for the shards of which it is a member,
/// and the pulls of every member.
class CatalogReplica {
 public:
  /// Gets a record whose entries' ages lack `age_offset`. Returns whether to continue.
  using Visitor =
      std::function<bool(const StreamName& name, const CatalogRecord& record, Duration age_offset)>;

  /// Loads the records from the disk.
  CatalogReplica(StorageContext& context, const SegmentStore& store, BootId boot_id, TimePoint now);

  void handle_request(const Caller& caller, const catalog_pb::Request& request, TimePoint now);
  void reload_topology(TimePoint now) { recovery_.reload_topology(now); }
  void handle_network_change(TimePoint now) { recovery_.handle_network_change(now); }

  /// Visits the local records of this node's shards, from the stream id `first` on. A
  /// record may lack what the other members have committed without this one.
  void visit_streams(StreamId first, const Visitor& visit, TimePoint now) const;

  /// Every shard of this node votes.
  [[nodiscard]] bool is_recovered() const { return recovery_.is_recovered(); }
  /// A shard does not vote yet, and needs no absent member to get there.
  [[nodiscard]] bool is_catching_up() const { return recovery_.is_catching_up(); }
  void collect_metrics(MetricsSink& sink) const;

 private:
  void handle_merge(const Caller& caller, const StreamName& name, const catalog_pb::Record& delta,
                    TimePoint now);
  void handle_read(const Caller& caller, const StreamName& name, const catalog_pb::Read& request,
                   TimePoint now);
  void handle_pull(const Caller& caller, const catalog_pb::Pull& request, TimePoint now);
  void send_response(const Caller& caller, pb::Status status, catalog_pb::Response result,
                     TimePoint now);
  [[nodiscard]] bool is_member(const StreamName& name) const;
  /// Erases the nameless records and those of former shards once their entries have expired. Until
  /// then, a member that rebuilds its shard may need them.
  void erase_foreign_records(TimePoint now);

  StorageContext& context_;
  const SegmentStore& store_;
  CatalogTable table_;
  ShardRecovery recovery_;
  OrderProposer proposer_;
  uint64_t overflow_count_ = 0;
};

}  // namespace zephyr::storage
