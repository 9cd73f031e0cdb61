#include "relay/admin/webhook_sender.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/byte_codec.h"
#include "base/digest.h"
#include "relay/admin/event_json.h"

namespace zephyr {
namespace {

constexpr Duration webhook_timeout = 3s;
/// glibc waits 5 s for each of up to three name servers.
constexpr Duration lookup_timeout = 15s;

}  // namespace

WebhookTarget WebhookSender::create_target(const WebhookConfig& config) {
  const Digest digest = compute_sha256(to_byte_span(config.types.to_string() + config.url));
  const auto post_events = [this, config](std::vector<event_pb::Event> events,
                                          WebhookTarget::Callback callback) {
    thread_.submit_operation(
        [this, config, events = std::move(events), callback = std::move(callback)] {
          storage_tasks_.post_task(std::bind_front(callback, try_post_events(config, events)));
        });
  };
  return {ByteReader(digest).read_uint<8>() | 1, config.types, post_events};
}

bool WebhookSender::try_post_events(const WebhookConfig& config,
                                    const std::vector<event_pb::Event>& events) {
  if (!is_stopping_) {
    address_cache_.resolve_host(config.url, lookup_timeout, [this] { return is_stopping_.load(); });
  }
  if (is_stopping_) {
    return false;
  }
  nlohmann::json document{{"node", node_name_}};
  std::ranges::transform(events, std::back_inserter(document["events"]), describe_event);
  const std::string body = document.dump();
  const int64_t time_s = clock_.get_wall_time().time_since_epoch() / 1s;
  const Digest signature =
      compute_hmac_sha256(config.secret, to_byte_span(fmt::format("{}.{}", time_s, body)));
  const Result<std::string> reply =
      send_http_request(config.url, {.headers = {"Content-Type: application/json",
                                                 fmt::format("Zephyr-Signature: t={},sha256={}",
                                                             time_s, format_hex_bytes(signature))},
                                     .body = body,
                                     .timeout = webhook_timeout,
                                     .address_cache = &address_cache_});
  if (!reply) {
    // The receiver may have moved.
    address_cache_ = HttpAddressCache();
  }
  if (std::exchange(has_failed_, !reply) != !reply) {
    reply ? spdlog::info("the webhook accepts events again")
          : spdlog::warn("the webhook has failed, and its events wait: {}", reply.error().message);
  }
  return reply.has_value();
}

}  // namespace zephyr
