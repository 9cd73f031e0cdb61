#pragma once

#include <expected>
#include <map>

#include "relay/admin/admin_request.h"

namespace zephyr {

/// The parameters and body fields of one OpenAPI operation. A field is a string, an integer or a
/// boolean, with the keywords `enum`, `minimum`, `maximum`, `minLength`, `maxLength`, `default` and
/// `format: stream-name`.
class RequestSchema {
 public:
  /// `document` resolves the references of `operation`. Throws for any other keyword or type.
  RequestSchema(const nlohmann::json& document, const nlohmann::json& operation);

  /// `path_values` and `query` are percent-encoded. The error is the response.
  [[nodiscard]] std::expected<AdminRequest, AdminResponse> parse_request(
      const std::map<std::string, std::string>& path_values, std::string_view query,
      const std::string& body) const;

 private:
  using Outcome = std::expected<void, AdminResponse>;

  struct Field {
    /// `path`, `query` or `body`.
    std::string location;
    bool is_required = false;
    nlohmann::json schema;
  };

  void add_field(const std::string& name, Field field);
  /// `value` is a string unless `location` is `body`.
  Outcome read_field(const std::string& location, const std::string& name,
                     const nlohmann::json& value, AdminRequest& request) const;
  Outcome read_query(std::string_view query, AdminRequest& request) const;
  Outcome read_body(const std::string& body, AdminRequest& request) const;

  std::map<std::string, Field> fields_;
};

}  // namespace zephyr
