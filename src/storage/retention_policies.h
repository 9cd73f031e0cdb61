#pragma once

#include <absl/container/btree_set.h>

#include "base/token_bucket.h"
#include "storage/storage_context.h"

namespace zephyr::storage {

/// How long a store keeps its copies. No trim point passes a segment that a holder's policy keeps.
struct RetentionPolicy {
  Duration retention_age{};
  /// The store gives up its oldest recordings before `retention_age` when a store is full.
  bool has_size_limit = false;
};

/// The policy of every node. Each is requested once per boot of that node, and kept on disk, so
/// that it also protects the recordings of an absent node.
class RetentionPolicies {
 public:
  RetentionPolicies(StorageContext& context, TimePoint now);

  void handle_arrivals(const HolderSet& nodes, TimePoint now);
  void handle_request(const Caller& caller, TimePoint now) const;

  /// Empty for a reachable node that has not stated its policy since its boot, which an older
  /// release never does. An absent node has the policy that it stated last, or else no size limit
  /// and the longer of the local and the default age.
  [[nodiscard]] std::optional<RetentionPolicy> find_policy(NodeId node) const;
  /// The nodes of the topology whose last stated policy has no size limit and keeps this `age`.
  [[nodiscard]] std::vector<NodeId> list_unlimited_stores(Duration age) const;

 private:
  void enqueue_request(NodeId node, TimePoint now);
  void send_requests(TimePoint now);
  void request_policy(NodeId node, TimePoint now);
  [[nodiscard]] pb::RetentionPolicy get_local_policy() const;

  StorageContext& context_;
  absl::btree_map<NodeId, pb::RetentionPolicy> policies_;
  /// The nodes with a call in progress, or in `queued_nodes_`.
  absl::btree_set<NodeId> asked_nodes_;
  /// By a hash that differs between nodes, so that they do not all ask the same one at once.
  absl::btree_set<std::pair<uint64_t, NodeId>> queued_nodes_;
  TokenBucket request_budget_;
};

}  // namespace zephyr::storage
