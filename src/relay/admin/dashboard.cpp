#include "relay/admin/dashboard.h"

#include <absl/strings/str_split.h>

#include <boost/asio/post.hpp>

#include "net/fault_socket.h"
#include "protocols/http/web_assets.h"

namespace zephyr {
namespace {

constexpr int max_pending_fault_count = 16;

AdminResponse make_asset_response(std::string_view name) {
  const std::optional<WebAsset> asset = find_web_asset(name);
  return asset ? AdminResponse{200, std::string(asset->content), std::string(asset->content_type)}
               : make_error_response(404, "unknown asset");
}

}  // namespace

bool Dashboard::try_handle_request(const AdminRequest& request, const AdminResponder& respond) {
  if (request.is_post) {
    apply_link_fault(request.path, respond);
  } else if (request.path == "/") {
    respond(make_asset_response("dashboard.html"));
  } else if (request.path.starts_with(admin_asset_prefix)) {
    respond(make_asset_response(request.path.substr(admin_asset_prefix.size())));
  } else if (request.path == "/v1/faults") {
    respond(make_json_response({{"enabled", fault_directory_.has_value()}}));
  } else {
    return false;
  }
  return true;
}

void Dashboard::apply_link_fault(std::string_view path, const AdminResponder& respond) {
  const std::vector<std::string> segments = absl::StrSplit(std::string(path), '/');
  if (!path.starts_with("/v1/faults/") || segments.size() != 6 ||
      (segments[3] != "fail_link" && segments[3] != "restore_link")) {
    respond(make_error_response(405,
                                "POST is only for /v1/faults/fail_link/SITE/SITE and restore_link, "
                                "and for /v1/topology/check and apply; use GET"));
    return;
  }
  if (!fault_directory_) {
    respond(make_error_response(403, "link faults need admin.fault_directory; see `make demo`"));
    return;
  }
  if (pending_fault_count_ >= max_pending_fault_count) {
    respond(make_error_response(
        503, fmt::format("{} faults are pending; retry later", max_pending_fault_count)));
    return;
  }
  if (!fault_thread_) {
    fault_thread_.emplace(1);
  }
  const nlohmann::json event{{"type", segments[3]},
                             {"sites", nlohmann::json::array({segments[4], segments[5]})}};
  ++pending_fault_count_;
  boost::asio::post(*fault_thread_, [this, event, respond] {
    try {
      respond(make_json_response({{"applied", send_fault(*fault_directory_, event.dump())}}));
    } catch (const std::exception& error) {
      respond(make_error_response(400, error.what()));
    }
    --pending_fault_count_;
  });
}

}  // namespace zephyr
