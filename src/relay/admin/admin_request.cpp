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

}  // namespace zephyr
