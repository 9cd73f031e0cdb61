#include "relay/admin/admin_router.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

using nlohmann::json;

constexpr std::string_view router_test_document = R"({"paths": {"/v1/{stream}": {"post": {
  "operationId": "echo", "security": [{"adminToken": ["moderate"]}],
  "parameters": [
    {"name": "stream", "in": "path", "schema": {"type": "string", "format": "stream-name"}},
    {"name": "limit", "in": "query",
     "schema": {"type": "integer", "minimum": 1, "maximum": 9, "default": 5}},
    {"name": "order", "in": "query", "schema": {"type": "string", "enum": ["up", "down"]}}],
  "requestBody": {"content": {"application/json": {"schema": {"required": ["text"], "properties": {
    "text": {"type": "string", "maxLength": 2}, "force": {"type": "boolean"}}}}}}}}}})";

AdminResponse route_request(const AdminHttpRequest& request) {
  AdminRouter router(router_test_document);
  router.set_handler("echo", [](const AdminRequest& parsed, const AdminResponder& respond) {
    respond(make_json_response(parsed.fields));
  });
  AdminResponse response{.status = 0};
  router.handle_request(request, [&](AdminResponse result) { response = std::move(result); });
  return response;
}

TEST(AdminRouterTest, DecodesFieldsAndAddsDefaults) {
  const AdminResponse response =
      route_request({"POST", "/v1/a%2Eb?order=%75p", R"({"text": "éé"})", AdminScope::moderate});
  EXPECT_EQ(json::parse(response.body),
            json({{"stream", "a.b"}, {"order", "up"}, {"limit", 5}, {"text", "éé"}}));
}

TEST(AdminRouterTest, NamesTheInvalidField) {
  const std::string valid_body = R"({"text": ""})";
  const std::string nested = std::string(500'000, '[') + std::string(500'000, ']');
  for (const auto& [target, body, field] : std::vector<std::array<std::string, 3>>{
           {"/v1/a%2Fb", valid_body, "stream"},
           {"/v1/", valid_body, "stream"},
           {"/v1/a?limit=0", valid_body, "limit"},
           {"/v1/a?limit=10", valid_body, "limit"},
           {"/v1/a?limit=1.5", valid_body, "limit"},
           {"/v1/a?limit", valid_body, "limit"},
           {"/v1/a?limit=99999999999999999999", valid_body, "limit"},
           {"/v1/a?limit=1&limit=1", valid_body, "limit"},
           {"/v1/a?order=%FF", valid_body, "order"},
           {"/v1/a?text=x", valid_body, "text"},
           {"/v1/a", "", "text"},
           {"/v1/a", R"({"text": "abc"})", "text"},
           {"/v1/a", R"({"text": )" + nested + "}", "text"},
           {"/v1/a", R"({"text": "", "force": 1})", "force"},
           {"/v1/a", R"({"text": "", "forse": true})", "forse"},
           {"/v1/a", R"({"text": "a", "text": "b"})", "text"},
           {"/v1/a", R"({"text": {}})", "text"},
           {"/v1/a", R"({"text": ""} {})", "body"},
           {"/v1/a", R"("text")", "body"},
           {"/v1/a", "text=a", "body"},
           {"/v1/a", nested, "body"}}) {
    const AdminResponse response = route_request({"POST", target, body, AdminScope::operate});
    EXPECT_EQ(response.status, 400) << target << ' ' << field;
    EXPECT_EQ(json::parse(response.body)["field"], field) << response.body;
  }
}

TEST(AdminRouterTest, ChecksTokenPathMethodAndScope) {
  EXPECT_EQ(route_request({"POST", "/absent"}).status, 401);
  EXPECT_EQ(route_request({"POST", "/absent", "", AdminScope::read}).status, 404);
  EXPECT_EQ(route_request({"GET", "/v1/a", "", AdminScope::read}).allowed_methods, "POST");
  EXPECT_EQ(route_request({"POST", "/v1/a", "", AdminScope::read}).status, 403);
}

TEST(AdminRouterTest, RefusesHandlersThatDifferFromTheDocument) {
  AdminRouter router(router_test_document);
  EXPECT_THROW(router.check_handlers(), std::runtime_error);
  EXPECT_THROW(router.set_handler("absent", nullptr), std::runtime_error);
}

}  // namespace
}  // namespace zephyr
