#pragma once

#include <cstdint>

namespace zephyr {

/// The set of backbone messages that a relay understands. Each relay advertises its version in its
/// hellos and in its `NodeStatus`, and understands every version from `oldest_supported` to its
/// own.
enum class ProtocolVersion : uint8_t {
  /// Release 0.3.1, which does not advertise its version.
  release_0_3_1 = 1,
  release_0_4 = 2,
  release_0_5 = 3,

  oldest_supported = release_0_3_1,
  current = release_0_5,
};

}  // namespace zephyr
