#include "auth/asymmetric_key.h"

#include <absl/cleanup/cleanup.h>
#include <openssl/ec.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include "base/digest.h"

namespace zephyr {
namespace {

/// An ES256 signature is two integers of this size (RFC 7518, section 3.4); OpenSSL uses DER.
constexpr int es256_integer_size = 32;

using DigestContext = std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>;
using EcdsaSignature = std::unique_ptr<ECDSA_SIG, decltype(&ECDSA_SIG_free)>;

template <typename Value>
Bytes encode_der(const Value* value, int (*encode)(const Value*, uint8_t**)) {
  Bytes bytes(std::max(encode(value, nullptr), 0));
  uint8_t* output = bytes.data();
  encode(value, &output);
  return bytes;
}

Bytes convert_es256_to_der(ByteSpan signature) {
  const EcdsaSignature integers(ECDSA_SIG_new(), ECDSA_SIG_free);
  if (!integers || signature.size() != size_t{2} * es256_integer_size) {
    return {};
  }
  ECDSA_SIG_set0(integers.get(), BN_bin2bn(signature.data(), es256_integer_size, nullptr),
                 BN_bin2bn(signature.data() + es256_integer_size, es256_integer_size, nullptr));
  return encode_der(integers.get(), i2d_ECDSA_SIG);
}

Bytes convert_der_to_es256(ByteSpan der) {
  const uint8_t* input = der.data();
  const EcdsaSignature integers(d2i_ECDSA_SIG(nullptr, &input, std::ssize(der)), ECDSA_SIG_free);
  Bytes signature(size_t{2} * es256_integer_size);
  BN_bn2binpad(ECDSA_SIG_get0_r(integers.get()), signature.data(), es256_integer_size);
  BN_bn2binpad(ECDSA_SIG_get0_s(integers.get()), &signature[es256_integer_size],
               es256_integer_size);
  return signature;
}

EVP_PKEY* read_pem_key(std::string_view pem, decltype(&PEM_read_bio_PUBKEY) read_key) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(
      BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  // Without a callback, OpenSSL would ask for a passphrase on the terminal.
  EVP_PKEY* key =
      read_key(input.get(), nullptr, [](char*, int, int, void*) { return -1; }, nullptr);
  ERR_clear_error();
  return key;
}

bool is_p256_key(const EVP_PKEY* key) {
  std::array<char, 64> group{};
  return EVP_PKEY_is_a(key, "EC") == 1 &&
         EVP_PKEY_get_group_name(key, group.data(), group.size(), nullptr) == 1 &&
         std::string_view(group.data()) == SN_X9_62_prime256v1;
}

}  // namespace

Result<AsymmetricKey> AsymmetricKey::parse_public_key(std::string_view pem) {
  if (pem.contains("PRIVATE KEY")) {
    return make_error("has a private key; give relays only the output of `openssl pkey -pubout`");
  }
  if (pem.find("-----BEGIN") != pem.rfind("-----BEGIN")) {
    return make_error("has several PEM blocks; expected one key for each file");
  }
  EVP_PKEY* key = read_pem_key(pem, PEM_read_bio_PUBKEY);
  return key != nullptr ? adopt_key(key) : make_error("has no PUBLIC KEY block in PEM format");
}

Result<AsymmetricKey> AsymmetricKey::parse_private_key(std::string_view pem) {
  EVP_PKEY* key = read_pem_key(pem, PEM_read_bio_PrivateKey);
  return key != nullptr ? adopt_key(key)
                        : make_error("has no unencrypted private key in PEM format");
}

Result<AsymmetricKey> AsymmetricKey::adopt_key(EVP_PKEY* key) {
  AsymmetricKey result;
  result.key_.reset(key, EVP_PKEY_free);
  const int bit_count = EVP_PKEY_get_bits(key);
  if (EVP_PKEY_is_a(key, "ED25519") == 1) {
    result.algorithm_ = "EdDSA";
  } else if (is_p256_key(key)) {
    result.algorithm_ = "ES256";
  } else if (EVP_PKEY_is_a(key, "RSA") == 1 && bit_count >= 2048 && bit_count <= 4096) {
    result.algorithm_ = "RS256";
  } else {
    return make_error(
        "has a key of type {} with {} bits; expected Ed25519, P-256, or RSA with 2048 to 4096 bits",
        EVP_PKEY_get0_type_name(key), bit_count);
  }
  return result;
}

const EVP_MD* AsymmetricKey::get_digest_type() const {
  return algorithm_ == "EdDSA" ? nullptr : EVP_sha256();
}

std::string AsymmetricKey::compute_fingerprint() const {
  return format_hex_bytes(compute_sha256(encode_der(key_.get(), i2d_PUBKEY)));
}

bool AsymmetricKey::verify_signature(ByteSpan input, ByteSpan signature) const {
  // The thread's TLS connections would take a leftover error for their own.
  const absl::Cleanup error_clearer = ERR_clear_error;
  const Bytes encoded =
      algorithm_ == "ES256" ? convert_es256_to_der(signature) : to_bytes(signature);
  const DigestContext context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  return context && !encoded.empty() &&
         EVP_DigestVerifyInit(context.get(), nullptr, get_digest_type(), nullptr, key_.get()) ==
             1 &&
         EVP_DigestVerify(context.get(), encoded.data(), encoded.size(), input.data(),
                          input.size()) == 1;
}

Bytes AsymmetricKey::create_signature(ByteSpan input) const {
  const DigestContext context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  Bytes signature(EVP_PKEY_get_size(key_.get()));
  size_t size = signature.size();
  if (!context ||
      EVP_DigestSignInit(context.get(), nullptr, get_digest_type(), nullptr, key_.get()) != 1 ||
      EVP_DigestSign(context.get(), signature.data(), &size, input.data(), input.size()) != 1) {
    throw_error("OpenSSL cannot create a {} signature", algorithm_);
  }
  signature.resize(size);
  return algorithm_ == "ES256" ? convert_der_to_es256(signature) : signature;
}

}  // namespace zephyr
