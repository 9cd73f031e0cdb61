#pragma once

#include "relay/admin/request_schema.h"

namespace zephyr {

/// The text of docs/openapi.json.
std::string_view get_openapi_document();

/// Routes, authorizes and validates admin requests by an OpenAPI document, so that the document
/// cannot differ from the server. A new route is an operation there and one call of `set_handler`.
class AdminRouter {
 public:
  explicit AdminRouter(std::string_view document_text);

  /// `handler` runs on the thread of `handle_request`. Throws if the document lacks the operation.
  void set_handler(std::string_view operation_id, AdminHandler handler);
  /// Throws if an operation has no handler.
  void check_handlers() const;

  /// The request needs no token.
  [[nodiscard]] bool is_public(const AdminHttpRequest& request) const;
  void handle_request(const AdminHttpRequest& request, const AdminResponder& respond) const;

 private:
  struct Operation {
    std::string id;
    std::string method;
    /// `{NAME}` matches any one segment.
    std::vector<std::string> path_segments;
    /// Empty for a public operation.
    std::optional<AdminScope> scope;
    RequestSchema schema;
    AdminHandler handler;
  };

  std::vector<Operation> operations_;
};

}  // namespace zephyr
