#pragma once

#include "base/bytes.h"

namespace zephyr {

/// Reads fields of up to 32 bits, most significant bit first. Bits past the end are 0.
class BitReader {
 public:
  explicit BitReader(ByteSpan bytes) : bytes_(bytes) {}

  uint32_t read_bits(int count) {
    uint32_t value = 0;
    for (; count > 0; --count, ++position_) {
      const uint8_t byte = position_ / 8 < bytes_.size() ? bytes_[position_ / 8] : 0;
      value = value << 1 | (byte >> (7 - position_ % 8) & 1);
    }
    return value;
  }

  /// In bits.
  [[nodiscard]] size_t get_position() const { return position_; }

 private:
  ByteSpan bytes_;
  size_t position_ = 0;
};

}  // namespace zephyr
