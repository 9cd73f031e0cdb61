#pragma once

#include <atomic>
#include <nlohmann/json.hpp>
#include <string>

#include "base/batch_thread.h"
#include "base/clock.h"
#include "base/metrics.h"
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

  /// `clock` outlives the sender.
  WebhookSender(WebhookConfig config, std::string node_name, const Clock& clock);
  /// Gives the waiting events one attempt.
  ~WebhookSender() { is_stopping_ = true; }

  void send_event(const PublicationEvent& event);
  void collect_metrics(MetricsSink& sink) const;

 private:
  void post_events(std::span<const nlohmann::json> events);

  WebhookConfig config_;
  std::string node_name_;
  const Clock& clock_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<size_t> pending_count_ = 0;
  std::atomic<uint64_t> dropped_count_ = 0;
  BatchThread<nlohmann::json> thread_;
};

}  // namespace zephyr
