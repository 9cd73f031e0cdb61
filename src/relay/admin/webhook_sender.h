#pragma once

#include <atomic>
#include <string>

#include "base/batch_thread.h"
#include "base/clock.h"
#include "net/http_request.h"
#include "relay/core_task_queue.h"
#include "storage/events/webhook_queue.h"

namespace zephyr {

struct WebhookConfig {
  std::string url;
  Bytes secret;
  EventTypeSet types;
};

/// Signs and posts the batches of the `WebhookQueue`s, one attempt each, from its own thread.
class WebhookSender {
 public:
  /// The references outlive the sender.
  WebhookSender(std::string node_name, const Clock& clock, CoreTaskQueue& storage_tasks)
      : node_name_(std::move(node_name)), clock_(clock), storage_tasks_(storage_tasks) {}
  /// Waits for the request in progress.
  ~WebhookSender() { is_stopping_ = true; }

  /// The result is usable while this object exists.
  WebhookTarget create_target(const WebhookConfig& config);

 private:
  [[nodiscard]] bool try_post_events(const WebhookConfig& config,
                                     const std::vector<event_pb::Event>& events);

  std::string node_name_;
  const Clock& clock_;
  CoreTaskQueue& storage_tasks_;
  std::atomic<bool> is_stopping_ = false;
  bool has_failed_ = false;
  HttpAddressCache address_cache_;
  /// Each queue has one batch at a time.
  BatchThread<std::function<void()>> thread_{"webhooks", [](const auto& tasks) {
                                               for (const auto& task : tasks) {
                                                 task();
                                               }
                                             }};
};

}  // namespace zephyr
