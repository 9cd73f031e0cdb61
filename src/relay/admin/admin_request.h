#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "base/stream_name.h"
#include "base/time.h"
#include "relay/admin/admin_tokens.h"

namespace zephyr {

/// The kernel's state of a request's connection, which also advances while the process is paused.
struct AdminClientState {
  /// The client has closed the connection, so it may have repeated the request at another node.
  bool has_closed = false;
  /// The time since the arrival of the request's last byte.
  Duration request_age{};
};

/// For any thread.
using ReadAdminClientState = std::function<AdminClientState()>;

struct AdminHttpRequest {
  /// `GET` also for a HEAD request.
  std::string method;
  /// The path and the query.
  std::string target;
  std::string body;
  /// Empty if the request has no valid token.
  std::optional<AdminScope> scope;
  ReadAdminClientState read_client_state = [] { return AdminClientState{}; };
};

/// An authorized request that is valid by the OpenAPI document.
struct AdminRequest {
  /// The path parameters, query parameters and body fields by name, with their defaults.
  nlohmann::json fields = nlohmann::json::object();
  /// False for a GET request.
  bool changes_state = false;
  ReadAdminClientState read_client_state = [] { return AdminClientState{}; };

  template <typename Value>
  [[nodiscard]] Value get_field(const char* name) const {
    return fields.at(name).get<Value>();
  }
  template <typename Value>
  [[nodiscard]] std::optional<Value> find_field(const char* name) const {
    return fields.contains(name) ? std::optional(get_field<Value>(name)) : std::nullopt;
  }
  /// The path parameter `stream`.
  [[nodiscard]] StreamName get_stream_name() const {
    return StreamName::parse(get_field<std::string>("stream")).value();
  }
};

struct AdminResponse {
  unsigned status = 200;
  std::string body;
  std::string content_type = "application/json";
  /// The `Allow` header of status 405.
  std::string allowed_methods;
};

AdminResponse make_json_response(const nlohmann::json& body, unsigned status = 200);
AdminResponse make_error_response(unsigned status, const std::string& message);
/// Status 400. `problem` continues a sentence that starts with the name of `field`.
AdminResponse make_field_error(std::string_view field, std::string_view problem);

/// Returns the refusal of a request that changes state and is no longer current, because it could
/// act on a broadcast, ban or token that is younger than itself. Call it on the thread that
/// executes the request, after that has read its clock.
std::optional<AdminResponse> find_stale_request_error(const AdminRequest& request);

/// Sends the response. Call it once, from any thread.
using AdminResponder = std::function<void(AdminResponse)>;
using AdminHandler = std::function<void(const AdminRequest&, const AdminResponder&)>;

}  // namespace zephyr
