#pragma once

#include <atomic>
#include <nlohmann/json.hpp>
#include <string>

#include "base/batch_thread.h"
#include "base/clock.h"
#include "base/metrics.h"
#include "base/synchronized_value.h"
#include "net/http_request.h"
#include "relay/core/core_event_sink.h"

namespace zephyr {

struct WebhookConfig {
  std::string url;
  Bytes secret;
};

/// Posts publication events in signed batches, in order, from its own thread.
class WebhookSender {
 public:
  /// Beyond this many waiting events, new ones are dropped and counted.
  static constexpr size_t max_pending_count = 100'000;

  /// `clock` outlives the sender. Without a `config`, events are discarded.
  WebhookSender(const std::optional<WebhookConfig>& config, std::string node_name,
                const Clock& clock);
  /// Waits for the request in progress, and drops the other events.
  ~WebhookSender() { is_stopping_ = true; }

  /// Applies from the next attempt on, also to the events that wait.
  void set_config(const std::optional<WebhookConfig>& config);
  void send_event(const PublicationEvent& event);
  [[nodiscard]] bool has_pending_events() const { return pending_count_ > 0; }
  void collect_metrics(MetricsSink& sink) const;

 private:
  void post_events(std::span<const nlohmann::json> events);

  SynchronizedValue<std::shared_ptr<const WebhookConfig>> config_;
  std::string node_name_;
  const Clock& clock_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<size_t> pending_count_ = 0;
  std::atomic<uint64_t> dropped_count_ = 0;
  HttpAddressCache address_cache_;
  BatchThread<nlohmann::json> thread_;
};

}  // namespace zephyr
