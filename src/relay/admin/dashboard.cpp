#include "relay/admin/dashboard.h"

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

void Dashboard::set_handlers(AdminRouter& router) {
  router.set_handler("getDashboard", [](const AdminRequest&, const AdminResponder& respond) {
    respond(make_asset_response("dashboard.html"));
  });
  router.set_handler("getOpenApi", [](const AdminRequest&, const AdminResponder& respond) {
    respond({.body = std::string(get_openapi_document())});
  });
  router.set_handler("getAsset", [](const AdminRequest& request, const AdminResponder& respond) {
    respond(make_asset_response(request.get_field<std::string>("name")));
  });
  router.set_handler("getFaults", [this](const AdminRequest&, const AdminResponder& respond) {
    respond(make_json_response({{"enabled", fault_directory_.has_value()}}));
  });
  router.set_handler("applyFault", std::bind_front(&Dashboard::apply_link_fault, this));
}

void Dashboard::apply_link_fault(const AdminRequest& request, const AdminResponder& respond) {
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
  const nlohmann::json& fields = request.fields;
  const nlohmann::json event{
      {"type", fields.at("fault")},
      {"sites", nlohmann::json::array({fields.at("first_site"), fields.at("second_site")})}};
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
