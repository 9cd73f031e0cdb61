#pragma once

#include <map>
#include <optional>

#include "base/digest.h"

namespace zephyr {

/// What an admin token permits. Each scope includes the earlier ones.
enum class AdminScope : uint8_t { read, moderate, operate };

inline constexpr std::array<std::string_view, 3> admin_scope_names{"read", "moderate", "operate"};

/// Without any token, every request has the scope `operate`.
using AdminTokens = std::map<AdminScope, Bytes>;

/// Returns the scope that the `Authorization` header `authorization` proves.
inline std::optional<AdminScope> find_admin_scope(const AdminTokens& tokens,
                                                  std::string_view authorization) {
  for (const auto& [scope, token] : tokens) {
    const std::string expected = "Bearer " + std::string(to_string_view(token));
    if (is_equal_secret(to_byte_span(authorization), to_byte_span(expected))) {
      return scope;
    }
  }
  return tokens.empty() ? std::optional(AdminScope::operate) : std::nullopt;
}

}  // namespace zephyr
