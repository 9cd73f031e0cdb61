#pragma once

#include <fmt/core.h>

#include <expected>
#include <stdexcept>
#include <string>
#include <utility>

namespace zephyr {

/// A failure caused by a peer, a client or a device. Our own bugs use `assert` instead.
struct Error {
  std::string message;
  /// Set where the caller would otherwise take the error for final: a retry can succeed.
  bool is_temporary = false;
};

template <typename T>
using Result = std::expected<T, Error>;

template <typename... Args>
std::unexpected<Error> make_error(fmt::format_string<Args...> format, Args&&... args) {
  return std::unexpected(Error{fmt::format(format, std::forward<Args>(args)...)});
}

/// Aborts start-up or a command; `main` prints the message.
template <typename... Args>
[[noreturn]] void throw_error(fmt::format_string<Args...> format, Args&&... args) {
  throw std::runtime_error(fmt::format(format, std::forward<Args>(args)...));
}

template <typename T>
T get_value_or_throw(Result<T> result) {
  if (!result) {
    throw std::runtime_error(result.error().message);
  }
  if constexpr (!std::is_void_v<T>) {
    return std::move(*result);
  }
}

}  // namespace zephyr
