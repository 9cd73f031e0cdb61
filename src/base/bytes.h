#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

namespace zephyr {

using Bytes = std::vector<uint8_t>;
using ByteSpan = std::span<const uint8_t>;
using MutableByteSpan = std::span<uint8_t>;

inline ByteSpan to_byte_span(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

inline std::string_view to_string_view(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

inline Bytes to_bytes(ByteSpan bytes) {
  return {bytes.begin(), bytes.end()};
}

/// Removes up to `count` bytes from the front of `bytes` and returns them.
inline ByteSpan take_front(ByteSpan& bytes, size_t count) {
  const ByteSpan front = bytes.first(std::min(count, bytes.size()));
  bytes = bytes.subspan(front.size());
  return front;
}

/// Moves bytes from the front of `input` to `buffer` until it has at least `size` bytes. Returns
/// false if `input` ends first.
inline bool fill_buffer(Bytes& buffer, size_t size, ByteSpan& input) {
  const ByteSpan bytes = take_front(input, size - std::min(size, buffer.size()));
  buffer.insert(buffer.end(), bytes.begin(), bytes.end());
  return buffer.size() >= size;
}

/// An immutable, reference-counted byte range that threads can share without copying.
class SharedBytes {
 public:
  SharedBytes() = default;
  /// `owner` keeps `span` alive.
  SharedBytes(std::shared_ptr<const void> owner, ByteSpan span)
      : owner_(std::move(owner)), span_(span) {}
  explicit SharedBytes(Bytes bytes) {
    auto owner = std::make_shared<const Bytes>(std::move(bytes));
    span_ = *owner;
    owner_ = std::move(owner);
  }

  [[nodiscard]] ByteSpan get_span() const { return span_; }
  [[nodiscard]] const uint8_t* data() const { return span_.data(); }
  [[nodiscard]] size_t size() const { return span_.size(); }
  [[nodiscard]] bool empty() const { return span_.empty(); }

  [[nodiscard]] SharedBytes get_slice(size_t offset, size_t count = std::dynamic_extent) const {
    return {owner_, span_.subspan(offset, count)};
  }

  bool operator==(const SharedBytes& other) const { return std::ranges::equal(span_, other.span_); }

 private:
  std::shared_ptr<const void> owner_;
  ByteSpan span_;
};

}  // namespace zephyr
