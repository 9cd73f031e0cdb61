#pragma once

#include <cstdint>

namespace zephyr {

/// How much of a stream is prepared for a viewer that may soon watch it.
enum class PrefetchMode : uint8_t {
  none,
  /// The edge receives the stream and keeps its group of pictures. The viewer gets no frame.
  edge,
  /// The viewer also gets the frames to decode, as far as its downlink has spare rate.
  frames,
};

}  // namespace zephyr
