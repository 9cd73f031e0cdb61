#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace zephyr {

/// Replaces each `%XX` by its byte. Any other `%` stays.
std::string decode_url_component(std::string_view text);

/// Encodes every byte other than letters, digits and `-._~`.
std::string encode_url_component(std::string_view text);

/// Returns the percent-decoded value of the first parameter `name` in the query of `target`.
std::optional<std::string> find_query_parameter(std::string_view target, std::string_view name);

}  // namespace zephyr
