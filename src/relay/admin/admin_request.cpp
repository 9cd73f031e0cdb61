#include "relay/admin/admin_request.h"

namespace zephyr {

AdminResponse make_json_response(const nlohmann::json& body, unsigned status) {
  return {status, body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n"};
}

AdminResponse make_error_response(unsigned status, const std::string& message) {
  return make_json_response({{"error", message}}, status);
}

AdminResponse make_field_error(std::string_view field, std::string_view problem) {
  return make_json_response({{"error", fmt::format("{} {}", field, problem)}, {"field", field}},
                            400);
}

std::optional<AdminResponse> find_stale_request_error(const AdminRequest& request) {
  constexpr Duration max_request_age = 2s;
  const AdminClientState client =
      request.changes_state ? request.read_client_state() : AdminClientState{};
  if (client.has_closed) {
    return make_error_response(
        408, "the request was not executed, because the client closed its side of the connection");
  }
  if (client.request_age > max_request_age) {
    return make_error_response(
        503, fmt::format("the request was not executed, because it waited {} ms at this node; "
                         "repeat it, at any node",
                         client.request_age / 1ms));
  }
  return std::nullopt;
}

}  // namespace zephyr
