#pragma once

#include <optional>
#include <string_view>
#include <utility>

namespace zephyr {

/// The major and the minor number.
using ProductVersion = std::pair<int, int>;

/// Returns the version that follows `prefix`, if the value of a `User-Agent` header starts with it.
std::optional<ProductVersion> parse_user_agent_version(std::string_view user_agent,
                                                       std::string_view prefix);

inline bool is_browser_user_agent(std::string_view user_agent) {
  return user_agent.starts_with("Mozilla/");
}

/// Also true for the browsers and web views that are built on Chromium.
inline bool is_chromium_user_agent(std::string_view user_agent) {
  return user_agent.contains("Chrome/");
}

}  // namespace zephyr
