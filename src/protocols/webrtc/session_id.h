#pragma once

#include <fmt/core.h>

#include <charconv>
#include <optional>
#include <string>

#include "base/digest.h"
#include "base/edge_messages.h"

namespace zephyr {

/// Random bits above the index of the session's worker. Its text is the ICE username, so it is
/// not secret.
enum class WebrtcSessionId : uint64_t {};

inline constexpr size_t session_id_text_size = 16;

inline WebrtcSessionId generate_session_id(WorkerIndex worker) {
  return WebrtcSessionId{generate_random_uint64() << 16 | worker};
}

constexpr WorkerIndex get_worker_index(WebrtcSessionId id) {
  return static_cast<WorkerIndex>(id);
}

inline std::string format_session_id(WebrtcSessionId id) {
  return fmt::format("{:016x}", std::to_underlying(id));
}

/// Parses the id that `text` starts with.
inline std::optional<WebrtcSessionId> parse_session_id(std::string_view text) {
  if (text.size() < session_id_text_size) {
    return std::nullopt;
  }
  uint64_t value = 0;
  const char* end = text.begin() + session_id_text_size;
  return std::from_chars(text.begin(), end, value, 16).ptr == end
             ? std::optional(WebrtcSessionId{value})
             : std::nullopt;
}

}  // namespace zephyr
