#pragma once

#include <atomic>

#include "storage/events/event_table.h"

namespace zephyr {

struct WebhookTarget {
  /// Call it once, on the storage thread.
  using Callback = std::function<void(bool is_delivered, TimePoint now)>;

  /// Members with the same value share the deliveries. Not 0.
  uint64_t digest = 0;
  EventTypeSet types;
  std::function<void(std::vector<event_pb::Event> events, Callback callback)> post_events;
};

namespace storage {

/// Call it for each `page` that `log` copies from another member. It fixes how far a new webhook
/// has skipped that member's log.
void bound_skipped_position(EventLog& log, const event_pb::Page& page);

/// Delivers the events of one log in order, a batch at a time, and halves a batch that fails.
/// The position is on disk. Of the members of a shard with the same target, one delivers; the
/// others follow its position, and take over when it fails or is absent.
class WebhookQueue {
 public:
  /// `erases_delivered_events` is for a log without other readers.
  WebhookQueue(StorageContext& context, EventTable table, bool erases_delivered_events)
      : context_(context),
        table_(std::move(table)),
        erases_delivered_events_(erases_delivered_events) {}

  /// A log that has had no target is delivered from its current end, or from the position of a
  /// member that has had the target for longer.
  void set_target(std::optional<WebhookTarget> target, TimePoint now);
  /// A disabled queue delivers nothing, as while its member catches up.
  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }
  /// Call it after each change of the log.
  void deliver_events(TimePoint now);

  /// `status` is empty if `node` has not answered.
  void set_peer_status(NodeId node, const event_pb::WebhookStatus& status);
  [[nodiscard]] event_pb::WebhookStatus get_status() const;

  /// The log may have events to deliver. For any thread.
  [[nodiscard]] bool is_busy() const { return is_busy_; }
  [[nodiscard]] uint64_t get_backlog_count() const { return backlog_count_; }
  [[nodiscard]] uint64_t get_failure_count() const { return failure_count_; }

 private:
  [[nodiscard]] bool should_post() const;
  /// Stores that the events up to `delivered_page` need no delivery, and reads the next page.
  void read_page(const event_pb::Page& delivered_page, TimePoint now);
  void post_page(event_pb::Page page, TimePoint now);
  void schedule_retry(TimePoint now);

  StorageContext& context_;
  EventTable table_;
  bool erases_delivered_events_;
  std::optional<WebhookTarget> target_;
  std::map<NodeId, event_pb::WebhookStatus> peers_;
  /// The fields of `get_status` that come from the log, as of its last read.
  event_pb::WebhookStatus positions_;
  size_t batch_limit_ = EventLog::max_page_event_count;
  bool is_enabled_ = true;
  bool is_posting_ = false;
  std::atomic<bool> is_busy_ = false;
  /// The log has changed since the start of the last read.
  bool has_change_ = false;
  /// Since the last delivery.
  int retry_count_ = 0;
  uint64_t backlog_count_ = 0;
  uint64_t failure_count_ = 0;
};

}  // namespace storage
}  // namespace zephyr
