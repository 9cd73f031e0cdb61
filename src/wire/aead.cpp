#include "wire/aead.h"

#include <intel-ipsec-mb.h>

#include <boost/endian/conversion.hpp>
#include <cassert>

#include "base/error.h"

namespace zephyr {
namespace {

/// Only the manager's table of functions for this CPU is used, so threads can share it.
IMB_MGR* get_manager() {
  static IMB_MGR* const manager = [] {
    IMB_MGR* created = alloc_mb_mgr(0);
    init_mb_mgr_auto(created, nullptr);
    if (const int error = imb_get_errno(created); error != 0) {
      throw_error("cannot initialize AES-GCM: {}", imb_get_strerror(error));
    }
    return created;
  }();
  return manager;
}

Aead::Nonce make_nonce(uint64_t sequence) {
  Aead::Nonce nonce{};
  boost::endian::store_big_u64(&nonce[4], sequence);
  return nonce;
}

}  // namespace

struct Aead::ExpandedKey {
  alignas(64) gcm_key_data data;
};

Aead::Aead(const Digest& key) : key_(std::make_unique<ExpandedKey>()) {
  IMB_AES128_GCM_PRE(get_manager(), key.data(), &key_->data);
}

Aead::Aead(Aead&&) noexcept = default;

Aead::~Aead() {
  if (key_) {
    imb_clear_mem(&key_->data, sizeof(key_->data));
  }
}

ByteSpan Aead::get_key_memory() const {
  return {reinterpret_cast<const uint8_t*>(key_.get()), sizeof(ExpandedKey)};
}

void Aead::seal_datagram(uint64_t sequence, MutableByteSpan datagram, size_t header_size) const {
  seal_datagram(make_nonce(sequence), datagram, header_size);
}

bool Aead::open_datagram(uint64_t sequence, ByteSpan datagram, size_t header_size,
                         MutableByteSpan plaintext) const {
  return open_datagram(make_nonce(sequence), datagram, header_size, plaintext);
}

void Aead::seal_datagram(const Nonce& nonce, MutableByteSpan datagram, size_t header_size) const {
  assert(datagram.size() >= header_size + aead_tag_bytes);
  seal_plaintext(nonce,
                 datagram.subspan(header_size, datagram.size() - header_size - aead_tag_bytes),
                 datagram);
}

void Aead::seal_plaintext(const Nonce& nonce, ByteSpan plaintext, MutableByteSpan datagram) const {
  const size_t header_size = datagram.size() - plaintext.size() - aead_tag_bytes;
  uint8_t* const text = datagram.data() + header_size;
  gcm_context_data context;
  IMB_AES128_GCM_ENC(get_manager(), &key_->data, &context, text, plaintext.data(), plaintext.size(),
                     nonce.data(), datagram.data(), header_size, text + plaintext.size(),
                     aead_tag_bytes);
}

bool Aead::open_datagram(const Nonce& nonce, ByteSpan datagram, size_t header_size,
                         MutableByteSpan plaintext) const {
  assert(datagram.size() == header_size + plaintext.size() + aead_tag_bytes);
  gcm_context_data context;
  std::array<uint8_t, aead_tag_bytes> tag{};
  IMB_AES128_GCM_DEC(get_manager(), &key_->data, &context, plaintext.data(),
                     datagram.data() + header_size, plaintext.size(), nonce.data(), datagram.data(),
                     header_size, tag.data(), tag.size());
  return is_equal_secret(tag, datagram.last(aead_tag_bytes));
}

}  // namespace zephyr
