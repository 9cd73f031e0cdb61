#include "protocols/http_flv.h"

#include "edge/worker.h"
#include "protocols/flv_file_encoder.h"
#include "protocols/http_admission.h"

namespace zephyr {
namespace {

class HttpFlvViewer final : public FlvFileEncoder {
 public:
  Result<void> subscribe_to_stream(Connection& connection, const StreamName& name) {
    auto subscription = connection.get_worker().open_subscription(connection, name, *this);
    if (!subscription) {
      return std::unexpected(subscription.error());
    }
    subscription_ = std::move(*subscription);
    return {};
  }

 private:
  std::unique_ptr<Subscription> subscription_;
};

void start_playback(HttpExchange& exchange, const std::vector<std::string>& captures) {
  const std::optional<StreamName> name = authorize_http_viewer(exchange, captures[0]);
  if (!name) {
    return;
  }
  const auto viewer = std::make_shared<HttpFlvViewer>();
  if (const auto result = viewer->subscribe_to_stream(exchange.get_connection(), *name); !result) {
    exchange.send_response(make_unavailable_response(exchange, result.error().message));
    return;
  }
  exchange.retain_state(viewer);
  exchange.start_streaming("video/x-flv");
}

}  // namespace

void add_http_flv_route(HttpRouter& router) {
  router.add_route(HttpMethod::get, "/live/*.flv", start_playback);
}

}  // namespace zephyr
