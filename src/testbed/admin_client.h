#pragma once

#include <string>

#include "base/error.h"
#include "base/time.h"

namespace zephyr {

/// Returns the body of a 200 reply to `GET target` from the loopback `port`. Blocks for at most
/// `timeout`.
Result<std::string> fetch_admin_page(uint16_t port, const std::string& target, Duration timeout);

}  // namespace zephyr
