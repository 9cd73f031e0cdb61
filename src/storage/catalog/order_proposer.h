#pragma once

#include "storage/catalog/catalog_table.h"

namespace zephyr::storage {

/// Runs the Paxos rounds on the orders of a member's streams, one at a time for each stream. The
/// requests that arrive during a round share the next one.
class OrderProposer {
 public:
  OrderProposer(StorageContext& context, CatalogTable& table) : context_(context), table_(table) {}

  void handle_request(const Caller& caller, const StreamName& name,
                      const catalog_pb::ReplaceOrder& request, TimePoint now);

 private:
  struct Proposal {
    Caller caller;
    uint64_t base_digest = 0;
    SegmentOrder order;
    size_t preemption_count = 0;
  };
  using Batch = std::vector<Proposal>;

  Ballot& get_known_ballot(const StreamName& name) {
    return known_ballots_[std::to_underlying(name.get_id()) % known_ballots_.size()];
  }
  void start_round(const StreamName& name, TimePoint now);
  void accept_order(const StreamName& name, const Batch& batch, const CatalogRecord& delta,
                    TimePoint now);
  void send_order(const Caller& caller, const StreamName& name, const CatalogRecord& committed,
                  bool has_quorum, TimePoint now);
  void send_failure(const Caller& caller, pb::Status status, TimePoint now);
  /// Another member's prepare has overtaken the round. A failure would send the callers to further
  /// members, which would then compete too. The last preemption gives `STATUS_CONFLICT`.
  void repeat_proposals(const StreamName& name, Batch batch, Ballot higher_ballot, TimePoint now);
  /// Fails the proposals of `failed_batch`.
  void finish_round(const StreamName& name, const Batch& failed_batch, TimePoint now);

  StorageContext& context_;
  CatalogTable& table_;
  /// The waiting proposals of each stream with a round in progress.
  std::map<RecordKey, Batch> queues_;
  /// The highest ballot that this member has prepared, by stream id modulo the size. A guess that
  /// is too low costs a round trip.
  std::array<Ballot, 4096> known_ballots_{};
};

}  // namespace zephyr::storage
