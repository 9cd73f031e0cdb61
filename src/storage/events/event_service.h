#pragma once

#include "storage/events/broadcast_monitor.h"
#include "storage/events/event_reader.h"

namespace zephyr {

/// A node's part in the events of the control API: the logs of its shards, and its own log, whose
/// only reader is its webhook. It belongs to the storage thread; see docs/guides/events.md.
class EventService {
 public:
  EventService(storage::StorageContext& context, storage::CatalogTable& table, BootId boot_id,
               const StorageListener& listener, TimePoint now);

  /// A local registrar knows that the session of `record` was accepted, or that it has ended.
  void add_broadcast_fact(const StreamName& name, const StreamRecord& record, TimePoint now);
  /// Passes the start of a broadcast to a reachable member of its shard that is no registrar, and
  /// so in another site than a sole one. Calls `callback` once, also if there is none or the call
  /// fails.
  void copy_start(const StreamName& name, const Epoch& epoch, std::function<void()> callback,
                  TimePoint now);
  /// Gives `event` an id, and logs it if the webhook takes its type.
  void add_node_event(event_pb::Event event, TimePoint now);
  void set_webhook(const std::optional<WebhookTarget>& target, TimePoint now);
  /// See `storage::read_events`.
  void read_events(const event_pb::Cursor& cursor, size_t limit, EventListCallback callback,
                   TimePoint now) {
    storage::read_events(context_, cursor, limit, std::move(callback), now);
  }

  void handle_request(const storage::Caller& caller, const event_pb::Request& request,
                      TimePoint now);
  void handle_network_change(TimePoint now);

  /// See `EventReplica::is_catching_up`.
  [[nodiscard]] bool is_catching_up() const;
  /// See `StorageConfig::max_event_backlog_count`.
  [[nodiscard]] bool is_backlog_full() const;
  /// The webhook has not taken all of this node's own events. For any thread.
  [[nodiscard]] bool has_undelivered_events() const {
    return unlogged_count_ > 0 || node_webhooks_.is_busy();
  }
  void collect_metrics(MetricsSink& sink) const;

 private:
  struct Shard {
    Shard(storage::StorageContext& context, storage::EventTable table,
          const StorageListener& listener, TimePoint now)
        : replica(context, std::move(table), now), monitor(context, replica, listener, now) {}

    storage::EventReplica replica;
    storage::BroadcastMonitor monitor;
  };

  [[nodiscard]] storage::EventTable create_table(std::string name) const {
    return {context_, table_, boot_id_, std::move(name)};
  }
  [[nodiscard]] std::optional<WebhookTarget> get_shard_target() const;
  void log_node_events(TimePoint now);
  void trim_logs(TimePoint now);
  void trim_log(const storage::EventTable& table, TimePoint now);

  storage::StorageContext& context_;
  storage::CatalogTable& table_;
  BootId boot_id_;
  const StorageListener& listener_;
  /// Those of which the node has been a member since its boot.
  std::map<std::string, Shard> shards_;
  std::optional<WebhookTarget> target_;
  storage::EventTable node_table_ = create_table("");
  storage::WebhookQueue node_webhooks_{context_, node_table_, /*erases_delivered_events=*/true};
  /// For the next transaction.
  std::vector<event_pb::Event> node_events_;
  /// Those, and the ones in running transactions.
  std::atomic<size_t> unlogged_count_ = 0;
  uint64_t node_event_count_ = 0;
  uint64_t dropped_count_ = 0;
};

}  // namespace zephyr
