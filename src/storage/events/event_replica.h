#pragma once

#include "storage/events/broadcast_ledger.h"
#include "storage/events/event_import.h"
#include "storage/events/webhook_queue.h"

namespace zephyr::storage {

/// A member's event log of one shard. It copies the other members' logs with the request that also
/// serves the API, so there is no leader.
///
/// Facts are logged in *rounds*. A round first reads the logs of a read quorum to their ends, with
/// those members' unlogged facts of the same streams. A member that has missed a broadcast thus
/// logs it before the next one.
class EventReplica {
 public:
  EventReplica(StorageContext& context, EventTable table, TimePoint now);

  void add_fact(const event_pb::Event& fact, TimePoint now);
  void set_webhook(std::optional<WebhookTarget> target, TimePoint now);
  void handle_request(const Caller& caller, const event_pb::Request& request, TimePoint now);
  void handle_network_change(TimePoint now);

  /// The node is a member, and its log has caught up since the boot.
  [[nodiscard]] bool is_recovered() const;
  /// The log has not recovered, and has not copied all that a reachable member has.
  [[nodiscard]] bool is_catching_up() const;
  [[nodiscard]] const EventTable& get_table() const { return table_; }
  [[nodiscard]] const WebhookQueue& get_webhooks() const { return webhooks_; }
  [[nodiscard]] size_t get_fact_count() const { return facts_.size(); }
  [[nodiscard]] uint64_t get_overflow_count() const { return overflow_count_; }

 private:
  using Facts = absl::btree_map<FactKey, event_pb::Event>;

  struct Peer {
    bool is_pulling = false;
    /// The last round in which its log has been read to the end; 0 for none.
    uint64_t completed_round = 0;
    /// As of that read.
    bool is_recovered = false;
    /// Until its running broadcasts with trimmed starts have been copied, once for each run.
    std::optional<std::string> next_open_stream = "";
    /// A fact of the last round, until a request has carried it. It makes the peer pull too.
    std::optional<event_pb::Event> unsent_fact;
  };

  /// Empty unless this node is a member.
  [[nodiscard]] HolderSet get_members() const;
  void schedule_tick(TimePoint time);
  void handle_tick(TimePoint now);
  /// False while nothing has changed, so that the links can become idle.
  [[nodiscard]] bool needs_round(TimePoint now) const;
  void start_round();
  void start_pull(NodeId node, TimePoint now);
  void send_pull(NodeId node, const event_pb::Position& position, TimePoint now);
  void handle_pull_reply(NodeId node, uint64_t round, const Reply& reply, TimePoint now);
  /// Copies several pages after `previous` in one round trip, and then pulls again.
  void prefetch_pages(NodeId node, const event_pb::Page& previous, TimePoint now);
  void try_finish_round(TimePoint now);
  /// Replies once the disk has `fact`, which may outlast the registrar's site and this process.
  void store_copied_start(const Caller& caller, event_pb::Event fact, TimePoint now);
  /// One of the facts that are not logged until the only other member returns, or null.
  [[nodiscard]] const event_pb::Event* find_withheld_fact() const;
  /// The log has every event of the names that start with `prefix`, which have moved to `region`.
  [[nodiscard]] bool has_released_names(const std::string& region, const std::string& prefix) const;

  StorageContext& context_;
  EventTable table_;
  WebhookQueue webhooks_;
  EventImport import_;
  /// Until they are in the log.
  Facts facts_;
  /// Those of the current round, and the earlier ones that the peers have returned.
  Facts round_facts_;
  Facts earlier_facts_;
  /// The stream after which the next round takes its facts.
  std::string last_stream_;
  std::map<NodeId, Peer> peers_;
  uint64_t round_ = 0;
  enum class Phase : uint8_t { idle, pulling, logging } phase_ = Phase::idle;
  /// `is_recovered_` and `peers_` are of this run of the log.
  uint64_t run_id_ = table_.get_run_id();
  bool is_recovered_ = false;
  /// A loss was declared, or the cell was starting, during the recovery.
  bool recovers_from_majority_ = false;
  /// Of the members, as of the last network change.
  std::vector<BootId> boot_ids_;
  /// Of the last fact, copied event, failed pull or change of a member.
  TimePoint activity_time_;
  TimePoint round_time_;
  TimePoint all_peer_deadline_;
  TimerQueue::TimerId timer_{never, 0};
  uint64_t overflow_count_ = 0;
};

}  // namespace zephyr::storage
