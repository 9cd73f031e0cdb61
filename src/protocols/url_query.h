#pragma once

#include <absl/strings/str_split.h>

#include <optional>
#include <string>

#include "protocols/stream_address.h"

namespace zephyr {

/// Returns the percent-decoded value of the first parameter `name` in the query of `target`.
inline std::optional<std::string> find_query_parameter(std::string_view target,
                                                       std::string_view name) {
  const size_t query_start = std::min(target.find('?'), target.size());
  const std::vector<std::string> parameters =
      absl::StrSplit(std::string(target.substr(query_start)), absl::ByAnyChar("&?"));
  for (const std::string_view parameter : parameters) {
    if (parameter.starts_with(name) && parameter.substr(name.size()).starts_with('=')) {
      return decode_percent_encoding(parameter.substr(name.size() + 1));
    }
  }
  return std::nullopt;
}

}  // namespace zephyr
