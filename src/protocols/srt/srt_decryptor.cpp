#include "protocols/srt/srt_decryptor.h"

#include <openssl/err.h>

#include <bit>
#include <boost/endian/conversion.hpp>

#include "base/byte_codec.h"

namespace zephyr {
namespace {

/// Version 1, the type of key material, and the signature.
constexpr uint64_t message_prefix = 0x12'2029;
constexpr uint64_t aes_ctr_cipher = 2;
constexpr size_t salt_bytes = 16;
/// The key derivation uses the end of the salt, and a counter block its start.
constexpr size_t derivation_salt_bytes = 8;
constexpr size_t counter_salt_bytes = 14;
constexpr size_t counter_sequence_offset = 10;
constexpr int derivation_iteration_count = 2048;
constexpr size_t key_wrap_overhead_bytes = 8;
/// After two derivations, one per interval.
constexpr Duration derivation_interval = 10s;

struct AesVariant {
  size_t key_bytes;
  const EVP_CIPHER* (*get_wrap_cipher)();
  const EVP_CIPHER* (*get_counter_cipher)();
};

constexpr std::array<AesVariant, 3> aes_variants{{{16, EVP_aes_128_wrap, EVP_aes_128_ctr},
                                                  {24, EVP_aes_192_wrap, EVP_aes_192_ctr},
                                                  {32, EVP_aes_256_wrap, EVP_aes_256_ctr}}};

}  // namespace

Result<void> SrtDecryptor::derive_wrapping_key(ByteSpan salt, size_t key_size, TimePoint now) {
  if (key_size == wrapping_key_.size() && std::ranges::equal(salt, wrapping_key_salt_)) {
    return {};
  }
  if (now < derivation_budget_.get_ready_time(derivation_interval)) {
    return make_error("the salt changes more than once in {} s", derivation_interval / 1s);
  }
  derivation_budget_.consume_tokens(derivation_interval, now);
  wrapping_key_.resize(key_size);
  wrapping_key_salt_ = to_bytes(salt);
  if (PKCS5_PBKDF2_HMAC_SHA1(passphrase_.data(), static_cast<int>(passphrase_.size()), salt.data(),
                             static_cast<int>(salt.size()), derivation_iteration_count,
                             static_cast<int>(key_size), wrapping_key_.data()) != 1) {
    throw_error("cannot install an SRT key: OpenSSL's PBKDF2 failed");
  }
  return {};
}

Result<void> SrtDecryptor::install_keys(ByteSpan message, TimePoint now) {
  ByteReader reader(message);
  const uint64_t prefix = reader.read_uint<3>();
  const auto key_mask = static_cast<uint8_t>(reader.read_uint<1>() & 3);
  reader.read_uint<4>();  // The index of the wrapping key.
  const uint64_t cipher = reader.read_uint<1>();
  reader.read_uint<5>();  // The authentication, the encapsulation and reserved bytes.
  const size_t salt_size = reader.read_uint<1>() * 4;
  const size_t key_size = reader.read_uint<1>() * 4;
  const ByteSpan salt = reader.read_bytes(salt_size);
  const ByteSpan wrapped_keys = reader.get_remaining();
  const auto variant = std::ranges::find(aes_variants, key_size, &AesVariant::key_bytes);
  if (prefix != message_prefix || cipher != aes_ctr_cipher || salt.size() != salt_bytes ||
      variant == aes_variants.end() || key_mask == 0 ||
      wrapped_keys.size() != std::popcount(key_mask) * key_size + key_wrap_overhead_bytes) {
    return make_error("the key material is not that of AES-CTR with 128, 192 or 256 bits");
  }

  if (Result<void> result = derive_wrapping_key(salt.last(derivation_salt_bytes), key_size, now);
      !result) {
    return result;
  }
  Bytes keys(wrapped_keys.size() + key_wrap_overhead_bytes);
  int size = 0;
  const CipherContext unwrapper(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  if (EVP_DecryptInit(unwrapper.get(), variant->get_wrap_cipher(), wrapping_key_.data(), nullptr) !=
          1 ||
      EVP_DecryptUpdate(unwrapper.get(), keys.data(), &size, wrapped_keys.data(),
                        static_cast<int>(wrapped_keys.size())) != 1) {
    ERR_clear_error();
    return make_error("the passphrase differs from that of srt.passphrase_file");
  }

  ByteSpan remaining_keys = keys;
  for (size_t index = 0; index < keys_.size(); ++index) {
    if ((key_mask >> index & 1) != 0) {
      keys_[index] = {{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free}, to_bytes(salt)};
      if (EVP_DecryptInit(keys_[index].context.get(), variant->get_counter_cipher(),
                          take_front(remaining_keys, key_size).data(), nullptr) != 1) {
        throw_error("cannot install an SRT key: OpenSSL's AES-CTR failed");
      }
    }
  }
  return {};
}

bool SrtDecryptor::decrypt_packet(SrtDataPacket& packet) {
  if (packet.key_index == 0 || packet.key_index > keys_.size() ||
      !keys_[packet.key_index - 1].context) {
    return false;
  }
  const Key& key = keys_[packet.key_index - 1];
  std::array<uint8_t, salt_bytes> counter{};
  boost::endian::store_big_u32(&counter[counter_sequence_offset], packet.sequence);
  for (size_t index = 0; index < counter_salt_bytes; ++index) {
    counter[index] ^= key.salt[index];
  }
  int size = static_cast<int>(packet.payload.size());
  return EVP_DecryptInit_ex(key.context.get(), nullptr, nullptr, nullptr, counter.data()) == 1 &&
         EVP_DecryptUpdate(key.context.get(), packet.payload.data(), &size, packet.payload.data(),
                           size) == 1;
}

}  // namespace zephyr
