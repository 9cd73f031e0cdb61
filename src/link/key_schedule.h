#pragma once

#include <array>
#include <optional>
#include <string>

#include "wire/aead.h"

namespace zephyr {

/// The keys of one direction of a session. Each covers a fixed range of sequence numbers, so both
/// ends change keys without a message.
class KeySchedule {
 public:
  KeySchedule(const Digest& first_key, int key_lifetime_bits)
      : first_key_(first_key), key_lifetime_bits_(key_lifetime_bits) {}

  /// Valid until the next call.
  const Aead& get_cipher(uint64_t sequence) {
    const uint64_t index = sequence >> key_lifetime_bits_;
    Key& key = keys_[index % keys_.size()];
    if (!key.cipher || key.index != index) [[unlikely]] {
      key.index = index;
      key.cipher.emplace(index == 0 ? first_key_
                                    : derive_key(first_key_, "key " + std::to_string(index)));
    }
    return *key.cipher;
  }

 private:
  struct Key {
    uint64_t index = 0;
    std::optional<Aead> cipher;
  };

  Digest first_key_;
  int key_lifetime_bits_;
  /// Reordered datagrams alternate between two consecutive keys.
  std::array<Key, 2> keys_;
};

}  // namespace zephyr
