#include "protocols/http/user_agent.h"

#include <charconv>

namespace zephyr {

std::optional<ProductVersion> parse_user_agent_version(std::string_view user_agent,
                                                       std::string_view prefix) {
  if (!user_agent.starts_with(prefix)) {
    return std::nullopt;
  }
  ProductVersion version;
  const char* const end = user_agent.data() + user_agent.size();
  const char* const separator =
      std::from_chars(user_agent.data() + prefix.size(), end, version.first).ptr;
  if (separator != end) {
    std::from_chars(separator + 1, end, version.second);
  }
  return version;
}

}  // namespace zephyr
