#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <initializer_list>

#include "base/bytes.h"
#include "base/ids.h"

namespace zephyr {

/// A bitmap of sites that iterates in id order.
class SiteSet {
 public:
  class Iterator {
   public:
    using value_type = SiteId;
    using difference_type = std::ptrdiff_t;

    Iterator() = default;
    Iterator(const SiteSet* set, size_t position) : set_(set), position_(position) {}
    SiteId operator*() const { return static_cast<SiteId>(position_); }
    Iterator& operator++() {
      position_ = set_->find_next(position_ + 1);
      return *this;
    }
    Iterator operator++(int) {
      return std::exchange(*this, {set_, set_->find_next(position_ + 1)});
    }
    bool operator==(const Iterator&) const = default;

   private:
    const SiteSet* set_ = nullptr;
    size_t position_ = 0;
  };

  SiteSet() = default;
  SiteSet(std::initializer_list<SiteId> sites) {
    for (const SiteId site : sites) {
      insert(site);
    }
  }

  /// Reads the output of `encode`. Bytes beyond the highest site id are ignored.
  static SiteSet decode(ByteSpan bytes) {
    SiteSet set;
    for (size_t index = 0; index < std::min(bytes.size(), bit_count / 8); ++index) {
      set.words_[index / 8] |= uint64_t{bytes[index]} << (index % 8 * 8);
    }
    return set;
  }

  /// A little-endian bitmap without trailing zero bytes.
  [[nodiscard]] Bytes encode() const {
    Bytes bytes;
    for (const SiteId site : *this) {
      bytes.resize(std::to_underlying(site) / 8 + 1);
      bytes.back() |= 1 << (std::to_underlying(site) % 8);
    }
    return bytes;
  }

  void insert(SiteId site) { words_[std::to_underlying(site) / 64] |= get_mask(site); }
  void erase(SiteId site) { words_[std::to_underlying(site) / 64] &= ~get_mask(site); }
  [[nodiscard]] bool contains(SiteId site) const {
    return (words_[std::to_underlying(site) / 64] & get_mask(site)) != 0;
  }
  [[nodiscard]] bool empty() const { return (words_[0] | words_[1] | words_[2] | words_[3]) == 0; }
  [[nodiscard]] size_t size() const {
    return std::popcount(words_[0]) + std::popcount(words_[1]) + std::popcount(words_[2]) +
           std::popcount(words_[3]);
  }
  [[nodiscard]] Iterator begin() const { return {this, find_next(0)}; }
  [[nodiscard]] Iterator end() const { return {this, bit_count}; }

  SiteSet& operator|=(const SiteSet& other) {
    for (size_t index = 0; index < words_.size(); ++index) {
      words_[index] |= other.words_[index];
    }
    return *this;
  }
  SiteSet& operator-=(const SiteSet& other) {
    for (size_t index = 0; index < words_.size(); ++index) {
      words_[index] &= ~other.words_[index];
    }
    return *this;
  }
  friend SiteSet operator|(SiteSet left, const SiteSet& right) { return left |= right; }
  friend SiteSet operator-(SiteSet left, const SiteSet& right) { return left -= right; }
  friend SiteSet operator&(const SiteSet& left, const SiteSet& right) {
    return left - (left - right);
  }
  auto operator<=>(const SiteSet&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const SiteSet& set) {
    return Hash::combine(std::move(hash), set.words_);
  }

 private:
  static constexpr size_t bit_count = 256;

  static uint64_t get_mask(SiteId site) { return uint64_t{1} << (std::to_underlying(site) % 64); }

  [[nodiscard]] size_t find_next(size_t position) const {
    for (; position < bit_count; position = (position / 64 + 1) * 64) {
      if (const uint64_t word = words_[position / 64] >> (position % 64); word != 0) {
        return position + std::countr_zero(word);
      }
    }
    return bit_count;
  }

  std::array<uint64_t, bit_count / 64> words_{};
};

}  // namespace zephyr
