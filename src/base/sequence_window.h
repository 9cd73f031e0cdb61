#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace zephyr {

/// Remembers which of the most recent sequence numbers were seen. Its memory grows with use.
class SequenceWindow {
 public:
  /// The window spans at least the last `2^size_bits - 8` numbers.
  explicit SequenceWindow(int size_bits) : byte_mask_((uint64_t{1} << (size_bits - 3)) - 1) {}

  /// Returns false if `sequence` was seen before or is older than the window.
  bool insert_sequence(uint64_t sequence) {
    const uint64_t byte_index = sequence / 8;
    if (sequence >= end_) {
      if (byte_index >= bytes_.size() && bytes_.size() <= byte_mask_) {
        // A size that is no power of two could leave the vector with twice the final capacity.
        bytes_.resize(std::bit_ceil(std::min(byte_index, byte_mask_) + 1));
      }
      const uint64_t first_new_index = (end_ + 7) / 8;
      for (uint64_t index = first_new_index;
           index <= std::min(byte_index, first_new_index + byte_mask_); ++index) {
        bytes_[index & byte_mask_] = 0;
      }
      end_ = sequence + 1;
    } else if ((end_ - 1) / 8 - byte_index > byte_mask_) {
      return false;
    }
    uint8_t& byte = bytes_[byte_index & byte_mask_];
    const uint8_t previous = byte;
    byte |= 1U << (sequence % 8);
    return byte != previous;
  }

  /// One more than the largest number seen.
  [[nodiscard]] uint64_t get_end() const { return end_; }

  /// Bit `n` tells whether `8 * byte_index + n` was seen. That number must be in the window.
  [[nodiscard]] uint8_t get_byte(uint64_t byte_index) const {
    return bytes_[byte_index & byte_mask_];
  }

 private:
  uint64_t byte_mask_;
  uint64_t end_ = 0;
  std::vector<uint8_t> bytes_;
};

}  // namespace zephyr
