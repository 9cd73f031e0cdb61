#pragma once

#include <gmock/gmock.h>

namespace zephyr {

/// Matches a function that throws a checker's violation of `promise`.
inline auto violates_promise(const std::string& promise) {
  return testing::ThrowsMessage<std::runtime_error>(testing::StartsWith(promise + ": "));
}

}  // namespace zephyr
