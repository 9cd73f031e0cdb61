#pragma once

#include <array>
#include <cstdint>

namespace zephyr {

/// Identifies a user or a token by a digest of its id, so that no id leaves the node that got it.
using RevocationKey = std::array<uint8_t, 16>;

}  // namespace zephyr
