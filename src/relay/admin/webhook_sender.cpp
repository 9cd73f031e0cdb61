#include "relay/admin/webhook_sender.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/digest.h"
#include "relay/admin/admin_json.h"

namespace zephyr {
namespace {

using nlohmann::json;

constexpr size_t max_batch_size = 1000;
constexpr int max_attempt_count = 5;
constexpr Duration first_retry_delay = 250ms;
constexpr Duration webhook_timeout = 3s;
/// glibc waits 5 s for each of up to three name servers.
constexpr Duration lookup_timeout = 15s;

constexpr std::array event_names{"session.started",      "session.ended",  "session.disconnected",
                                 "session.superseded",   "session.closed", "segment.acknowledged",
                                 "segment.store_failed", "segment.lost",   "session.stopped"};

}  // namespace

WebhookSender::WebhookSender(const std::optional<WebhookConfig>& config, std::string node_name,
                             const Clock& clock)
    : node_name_(std::move(node_name)),
      clock_(clock),
      thread_("webhooks", [this](const std::vector<json>& events) {
        for (std::span rest = events; !rest.empty();) {
          const size_t count = std::min(rest.size(), max_batch_size);
          post_events(rest.first(count));
          rest = rest.subspan(count);
          pending_count_ -= count;
        }
      }) {
  set_config(config);
}

void WebhookSender::set_config(const std::optional<WebhookConfig>& config) {
  config_.set_value(config ? std::make_shared<const WebhookConfig>(*config) : nullptr);
}

void WebhookSender::send_event(const PublicationEvent& event) {
  if (!config_.get_value()) {
    return;
  }
  if (pending_count_ >= max_pending_count) {
    ++dropped_count_;
    return;
  }
  json document = {{"type", event_names.at(std::to_underlying(event.type))},
                   {"stream", event.name.get_text()},
                   {"epoch", describe_epoch(event.epoch)}};
  if (event.segment_index) {
    document["segment_index"] = *event.segment_index;
  }
  ++pending_count_;
  thread_.submit_operation(std::move(document));
}

void WebhookSender::post_events(std::span<const json> events) {
  const std::string body = json{{"node", node_name_}, {"events", events}}.dump();
  for (int attempt = 0;; ++attempt) {
    const std::shared_ptr<const WebhookConfig> config = config_.get_value();
    if (config && !is_stopping_) {
      address_cache_.resolve_host(config->url, lookup_timeout,
                                  [this] { return is_stopping_.load(); });
    }
    if (!config || is_stopping_) {
      spdlog::warn("dropped {} webhook events: {}", events.size(),
                   config ? "the relay stops" : "webhook.url was removed");
      dropped_count_ += events.size();
      return;
    }
    const int64_t time_s = clock_.get_wall_time().time_since_epoch() / 1s;
    const Digest signature =
        compute_hmac_sha256(config->secret, to_byte_span(fmt::format("{}.{}", time_s, body)));
    const Result<std::string> reply = send_http_request(
        config->url, {.headers = {"Content-Type: application/json",
                                  fmt::format("Zephyr-Signature: t={},sha256={}", time_s,
                                              format_hex_bytes(signature))},
                      .body = body,
                      .timeout = webhook_timeout,
                      .address_cache = &address_cache_});
    if (reply) {
      return;
    }
    // The receiver may have moved.
    address_cache_ = HttpAddressCache();
    if (attempt + 1 == max_attempt_count || is_stopping_) {
      spdlog::warn("dropped {} webhook events: {}", events.size(), reply.error().message);
      dropped_count_ += events.size();
      return;
    }
    std::this_thread::sleep_for(first_retry_delay * (1 << attempt));
  }
}

void WebhookSender::collect_metrics(MetricsSink& sink) const {
  sink.add_counter("webhook_events_dropped_total", "Webhook events that were not delivered.",
                   dropped_count_);
}

}  // namespace zephyr
