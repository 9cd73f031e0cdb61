#pragma once

#include <optional>

#include "base/time.h"
#include "net/socket_address.h"

namespace zephyr {

/// Issues the cookies of inductions without keeping state. A valid cookie shows that the caller
/// receives at its address, and when it last did.
class SrtCookieIssuer {
 public:
  explicit SrtCookieIssuer(Bytes secret) : secret_(std::move(secret)) {}

  [[nodiscard]] uint32_t create_cookie(const SocketAddress& caller, TimePoint now) const;

  /// A time at most 250 ms before `create_cookie`. Empty for a cookie of another address, or one
  /// that is over 64 s old.
  [[nodiscard]] std::optional<TimePoint> verify_cookie(uint32_t cookie, const SocketAddress& caller,
                                                       TimePoint now) const;

 private:
  Bytes secret_;
};

}  // namespace zephyr
