#include "auth/publish_token.h"
#include "fuzz_input.h"
#include "relay/admin/admin_router.h"
#include "relay/admin/live_list.h"

namespace zephyr {
namespace {

AdminRouter create_fuzzed_router() {
  AdminRouter router(get_openapi_document());
  const nlohmann::json document = nlohmann::json::parse(get_openapi_document());
  for (const nlohmann::json& methods : document.at("paths")) {
    for (const nlohmann::json& operation : methods) {
      router.set_handler(operation.at("operationId").get<std::string>(),
                         [](const AdminRequest& request, const AdminResponder& respond) {
                           if (request.fields.contains("stream")) {
                             std::ignore = request.get_stream_name();
                           }
                           respond(make_json_response(request.fields));
                         });
    }
  }
  router.set_handler("listStreams", [](const AdminRequest& request, const AdminResponder& respond) {
    static const LiveList list({.node_names = {"a/0"}}, {{"a"}, {.name = "b", .viewer_count = 7}});
    const std::optional<AdminResponse> error = LiveList::find_cursor_error(request);
    respond(error ? *error : list.create_page(request, {}));
  });
  return router;
}

}  // namespace

/// An admin request as `TARGET\nBODY`, and the claims of a token.
void run_fuzz_input(ByteSpan input) {
  const std::string text(to_string_view(input));
  read_token_identity(text);
  static const AdminRouter router = create_fuzzed_router();
  const size_t target_end = std::min(text.find('\n'), text.size());
  for (const char* method : {"GET", "POST", "DELETE"}) {
    size_t response_count = 0;
    router.handle_request(
        {method, text.substr(0, target_end), text.substr(target_end), AdminScope::operate},
        [&](const AdminResponse& response) {
          ++response_count;
          require_property(response.status < 500 && nlohmann::json::accept(response.body),
                           "every reply is JSON, and none is a server error");
        });
    require_property(response_count == 1, "a request gets one reply");
  }
}

}  // namespace zephyr
