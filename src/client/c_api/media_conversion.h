#pragma once

#include <zephyr_client.h>

#include "base/error.h"
#include "base/frame.h"

namespace zephyr {

/// Throws if `value`, the field `name`, exceeds `max_value`.
template <typename Enum>
Enum convert_c_enum(uint8_t value, std::string_view name, Enum max_value) {
  if (value > std::to_underlying(max_value)) {
    throw_error("{} is {}; expected 0 to {}", name, value, std::to_underlying(max_value));
  }
  return static_cast<Enum>(value);
}

/// Throws if `bytes`, the field `name`, is invalid or exceeds `max_size`.
Bytes copy_c_bytes(ZephyrBytes bytes, std::string_view name, size_t max_size);

ZephyrEpoch to_c_epoch(const Epoch& epoch);

/// The result points into `frame` and, if `frame` has a configuration, to `configuration`.
ZephyrMediaFrame to_c_frame(const MediaFrame& frame, ZephyrCodecConfiguration& configuration);

/// Copies `frame`. Throws for one that an edge would reject.
MediaFrame copy_c_frame(const ZephyrMediaFrame& frame);

}  // namespace zephyr
