#pragma once

#include <concepts>
#include <cstdint>

#include "base/bytes.h"

namespace zephyr {

/// Appends big-endian integers, LEB128 varints and byte ranges to a buffer.
class ByteWriter {
 public:
  explicit ByteWriter(Bytes& output) : output_(output) {}

  /// Writes the low `Size` bytes of `value`.
  template <size_t Size>
  void write_uint(uint64_t value) {
    for (size_t index = Size; index-- > 0;) {
      output_.push_back(static_cast<uint8_t>(value >> (8 * index)));
    }
  }

  void write_varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) {
      output_.push_back(static_cast<uint8_t>(value | 0x80));
    }
    output_.push_back(static_cast<uint8_t>(value));
  }

  void write_signed_varint(int64_t value) {
    write_varint((static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(value >> 63));
  }

  void write_bytes(ByteSpan bytes) { output_.insert(output_.end(), bytes.begin(), bytes.end()); }

  void write_length_prefixed(ByteSpan bytes) {
    write_varint(bytes.size());
    write_bytes(bytes);
  }

 private:
  Bytes& output_;
};

/// Reads what `ByteWriter` writes. A read past the end returns zero or an empty range and makes
/// `is_valid` false permanently, so a parser checks once, after its last read.
class ByteReader {
 public:
  explicit ByteReader(ByteSpan input) : remaining_(input) {}

  template <size_t Size>
  uint64_t read_uint() {
    uint64_t value = 0;
    for (const uint8_t byte : read_bytes(Size)) {
      value = (value << 8) | byte;
    }
    return value;
  }

  uint64_t read_varint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const uint64_t byte = read_uint<1>();
      value |= (byte & 0x7f) << shift;
      if (byte < 0x80) {
        return value;
      }
    }
    invalidate();
    return 0;
  }

  int64_t read_signed_varint() {
    const uint64_t value = read_varint();
    return static_cast<int64_t>((value >> 1) ^ (0 - (value & 1)));
  }

  ByteSpan read_bytes(size_t count) {
    if (count > remaining_.size()) {
      invalidate();
      return {};
    }
    const ByteSpan bytes = remaining_.first(count);
    remaining_ = remaining_.subspan(count);
    return bytes;
  }

  ByteSpan read_length_prefixed() { return read_bytes(read_varint()); }

  void invalidate() {
    is_valid_ = false;
    remaining_ = {};
  }

  [[nodiscard]] ByteSpan get_remaining() const { return remaining_; }
  [[nodiscard]] bool is_valid() const { return is_valid_; }

 private:
  ByteSpan remaining_;
  bool is_valid_ = true;
};

}  // namespace zephyr
