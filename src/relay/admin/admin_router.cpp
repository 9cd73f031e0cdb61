#include "relay/admin/admin_router.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "edge/exception_guard.h"
#include "protocols/http/web_assets.h"

namespace zephyr {
namespace {

using nlohmann::json;

std::optional<AdminScope> read_operation_scope(const json& operation) {
  const json& security = operation.at("security");
  if (security.empty()) {
    return std::nullopt;
  }
  const std::string name = security.at(0).at("adminToken").at(0);
  const auto* const scope = std::ranges::find(admin_scope_names, name);
  if (scope == admin_scope_names.end()) {
    throw_error("the OpenAPI document names the unknown scope {}", name);
  }
  return static_cast<AdminScope>(scope - admin_scope_names.begin());
}

/// Returns the values of the path parameters, if `target` has the path of `pattern`.
std::optional<std::map<std::string, std::string>> match_admin_path(
    const std::vector<std::string>& pattern, const std::string& target) {
  const std::vector<std::string> segments = absl::StrSplit(target.substr(0, target.find('?')), '/');
  if (segments.size() != pattern.size()) {
    return std::nullopt;
  }
  std::map<std::string, std::string> values;
  for (size_t index = 0; index < pattern.size(); ++index) {
    if (pattern[index].starts_with('{')) {
      values[pattern[index].substr(1, pattern[index].size() - 2)] = segments[index];
    } else if (pattern[index] != segments[index]) {
      return std::nullopt;
    }
  }
  return values;
}

}  // namespace

std::string_view get_openapi_document() {
  return find_web_asset("openapi.json").value().content;
}

AdminRouter::AdminRouter(std::string_view document_text) {
  const json document = json::parse(document_text);
  for (const auto& [path, methods] : document.at("paths").items()) {
    for (const auto& [method, operation] : methods.items()) {
      operations_.push_back({operation.at("operationId"), absl::AsciiStrToUpper(method),
                             absl::StrSplit(path, '/'), read_operation_scope(operation),
                             RequestSchema(document, operation)});
    }
  }
}

void AdminRouter::set_handler(std::string_view operation_id, AdminHandler handler) {
  const auto operation = std::ranges::find(operations_, operation_id, &Operation::id);
  if (operation == operations_.end()) {
    throw_error("the OpenAPI document has no operation {}", operation_id);
  }
  operation->handler = std::move(handler);
}

void AdminRouter::check_handlers() const {
  for (const Operation& operation : operations_) {
    if (!operation.handler) {
      throw_error("the OpenAPI operation {} has no handler", operation.id);
    }
  }
}

bool AdminRouter::is_public(const AdminHttpRequest& request) const {
  return std::ranges::any_of(operations_, [&](const Operation& operation) {
    return !operation.scope && operation.method == request.method &&
           match_admin_path(operation.path_segments, request.target);
  });
}

void AdminRouter::handle_request(const AdminHttpRequest& request,
                                 const AdminResponder& respond) const {
  if (!request.scope && !is_public(request)) {
    respond(make_error_response(401, "expected the admin token as a bearer token"));
    return;
  }
  std::vector<std::string> other_methods;
  for (const Operation& operation : operations_) {
    const auto path_values = match_admin_path(operation.path_segments, request.target);
    if (!path_values) {
      continue;
    }
    if (operation.method != request.method) {
      other_methods.push_back(operation.method == "GET" ? "GET, HEAD" : operation.method);
      continue;
    }
    if (request.scope < operation.scope) {
      respond(make_error_response(
          403, fmt::format("the request needs the scope {}, and the token has the scope {}",
                           admin_scope_names.at(std::to_underlying(operation.scope.value())),
                           admin_scope_names.at(std::to_underlying(request.scope.value())))));
      return;
    }
    // The dashboard and health checkers put their own parameters into public URLs.
    const size_t query_start = operation.scope ? request.target.find('?') : std::string::npos;
    auto parsed = operation.schema.parse_request(
        *path_values,
        query_start == std::string::npos ? "" : request.target.substr(query_start + 1),
        request.body);
    if (!parsed) {
      respond(parsed.error());
      return;
    }
    parsed->changes_state = request.method != "GET";
    parsed->read_client_state = request.read_client_state;
    if (const std::optional<AdminResponse> error = find_stale_request_error(*parsed)) {
      respond(*error);
    } else if (const Result<void> result =
                   run_client_task([&] { operation.handler(*parsed, respond); });
               !result) {
      respond(make_error_response(500, result.error().message));
    }
    return;
  }
  if (other_methods.empty()) {
    respond(make_error_response(404, "unknown path; /v1/openapi.json lists the paths"));
    return;
  }
  const std::string methods = fmt::format("{}", fmt::join(other_methods, ", "));
  AdminResponse response = make_error_response(405, "expected the method " + methods);
  response.allowed_methods = methods;
  respond(std::move(response));
}

}  // namespace zephyr
