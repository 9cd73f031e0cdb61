#pragma once

#include <boost/asio/thread_pool.hpp>

#include "base/view_record.h"
#include "relay/admin/admin_router.h"
#include "relay/admin/webhook_sender.h"
#include "relay/core/core_event_sink.h"
#include "storage/events/event_service.h"

namespace zephyr {

/// Connects the admin port, the webhook and the node's own events to the `EventService`, which runs
/// on the storage thread. The functions are for any thread.
class EventApi {
 public:
  /// The references outlive this object, and `storage_tasks` runs no task after its destruction.
  EventApi(EventService& service, CoreTaskQueue& storage_tasks, std::string node_name,
           const Clock& clock)
      : service_(service),
        storage_tasks_(storage_tasks),
        clock_(clock),
        sender_(std::move(node_name), clock, storage_tasks) {}

  void set_handlers(AdminRouter& router);
  /// Applies from the next attempt on, also to the events that wait.
  void set_webhook(const std::optional<WebhookConfig>& config);
  void add_publication_event(const PublicationEvent& event);
  void add_views(const std::vector<ViewRecord>& records);

  [[nodiscard]] bool is_selected(event_pb::Type type) const {
    return EventTypeSet(selected_types_)[type];
  }
  /// The webhook has not taken all of the node's own events.
  [[nodiscard]] bool has_undelivered_events() const {
    return queued_count_ > 0 || service_.has_undelivered_events();
  }

 private:
  void add_events(std::vector<event_pb::Event> events);
  void list_events(const AdminRequest& request, const AdminResponder& respond);

  EventService& service_;
  CoreTaskQueue& storage_tasks_;
  const Clock& clock_;
  WebhookSender sender_;
  /// The bits of an `EventTypeSet`.
  std::atomic<uint64_t> selected_types_ = 0;
  /// Tasks with events that `service_` has not had.
  std::atomic<size_t> queued_count_ = 0;
  std::atomic<size_t> request_count_ = 0;
  boost::asio::thread_pool formatting_thread_{1};
};

}  // namespace zephyr
