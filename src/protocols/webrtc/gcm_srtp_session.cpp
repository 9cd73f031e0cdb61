#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <openssl/evp.h>

#include <boost/endian/conversion.hpp>

#include "base/error.h"
#include "base/prefetch.h"
#include "base/sequence_window.h"
#include "protocols/counter_unwrapping.h"
#include "protocols/webrtc/rtp_packet.h"
#include "protocols/webrtc/srtp_session.h"
#include "wire/aead.h"

namespace zephyr {
namespace {

using boost::endian::load_big_u16;
using boost::endian::load_big_u32;

constexpr size_t key_size = 16;
constexpr size_t rtcp_header_size = 8;
/// The encryption flag and the SRTCP index. It follows the tag, but is authenticated as if it
/// followed the header.
constexpr size_t rtcp_trailer_size = 4;
constexpr uint32_t rtcp_encryption_flag = 0x8000'0000;
constexpr int rtcp_replay_window_bits = 7;

enum class KeyLabel : uint8_t { rtp_key = 0, rtp_salt = 2, rtcp_key = 3, rtcp_salt = 5 };

/// RFC 3711, section 4.3, with a key derivation rate of 0.
Digest derive_session_value(ByteSpan master_key, KeyLabel label) {
  constexpr size_t label_offset = 7;
  std::array<uint8_t, key_size> counter{};
  std::ranges::copy(master_key.subspan(key_size), counter.begin());
  counter[label_offset] ^= std::to_underlying(label);
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  Digest key_stream{};
  int size = key_stream.size();
  if (EVP_EncryptInit(context.get(), EVP_aes_128_ctr(), master_key.data(), counter.data()) != 1 ||
      EVP_EncryptUpdate(context.get(), key_stream.data(), &size, key_stream.data(), size) != 1) {
    throw_error("cannot derive an SRTP session key: OpenSSL's AES-128-CTR failed");
  }
  return key_stream;
}

/// The session key and salt of RTP or of RTCP, in one direction.
class PacketCipher {
 public:
  PacketCipher(ByteSpan master_key, KeyLabel key_label, KeyLabel salt_label)
      : aead_(derive_session_value(master_key, key_label)),
        salt_(derive_session_value(master_key, salt_label)) {}

  void prefetch_key() const {
    const ByteSpan key = aead_.get_key_memory();
    prefetch_bytes(key.data(), key.size());
  }

  void seal_packet(uint32_t ssrc, uint64_t index, MutableByteSpan packet,
                   size_t header_size) const {
    aead_.seal_datagram(make_nonce(ssrc, index), packet, header_size);
  }

  /// Returns `packet` without its tag.
  [[nodiscard]] std::optional<MutableByteSpan> open_packet(uint32_t ssrc, uint64_t index,
                                                           MutableByteSpan packet,
                                                           size_t header_size) const {
    if (packet.size() < header_size + aead_tag_bytes) {
      return std::nullopt;
    }
    const MutableByteSpan plaintext = packet.first(packet.size() - aead_tag_bytes);
    return aead_.open_datagram(make_nonce(ssrc, index), packet, header_size,
                               plaintext.subspan(header_size))
               ? std::optional(plaintext)
               : std::nullopt;
  }

 private:
  /// RFC 7714, sections 8.1 and 9.1: two zero bytes, the source and the index, masked by the salt.
  [[nodiscard]] Aead::Nonce make_nonce(uint32_t ssrc, uint64_t index) const {
    Aead::Nonce nonce{};
    boost::endian::store_big_u32(nonce.data(), load_big_u32(salt_.data()) ^ ssrc >> 16);
    boost::endian::store_big_u64(
        &nonce[4], boost::endian::load_big_u64(&salt_[4]) ^ uint64_t{ssrc} << 48 ^ index);
    return nonce;
  }

  Aead aead_;
  Digest salt_;
};

class GcmSrtpSession final : public SrtpSession {
 public:
  explicit GcmSrtpSession(const SrtpKeys& keys)
      : outbound_rtp_(keys.local_key, KeyLabel::rtp_key, KeyLabel::rtp_salt),
        outbound_rtcp_(keys.local_key, KeyLabel::rtcp_key, KeyLabel::rtcp_salt),
        inbound_rtp_(keys.remote_key, KeyLabel::rtp_key, KeyLabel::rtp_salt),
        inbound_rtcp_(keys.remote_key, KeyLabel::rtcp_key, KeyLabel::rtcp_salt) {}

  [[nodiscard]] size_t get_rtp_tag_size() const override { return aead_tag_bytes; }

  void prefetch_rtp_key() const override { outbound_rtp_.prefetch_key(); }

  void protect_rtp(MutableByteSpan packet) override {
    const uint32_t ssrc = read_packet_ssrc(packet);
    const uint16_t sequence = load_big_u16(&packet[2]);
    auto source = std::ranges::find(local_sources_, ssrc, &LocalSource::ssrc);
    if (source == local_sources_.end()) {
      source = local_sources_.insert(source, {ssrc, sequence});
    }
    const int64_t index = unwrap_counter<16>(sequence, source->highest_index);
    source->highest_index = std::max(source->highest_index, index);
    outbound_rtp_.seal_packet(ssrc, index, packet, get_rtp_header_size(packet));
  }

  void protect_rtcp(Bytes& packet) override {
    // A key must not outlast its indexes; at 100 packets per second they last 8 months.
    if (rtcp_index_ + 1 == rtcp_encryption_flag) {
      packet.clear();
      return;
    }
    packet.insert(packet.begin() + rtcp_header_size, rtcp_trailer_size, 0);
    boost::endian::store_big_u32(&packet[rtcp_header_size], rtcp_encryption_flag | ++rtcp_index_);
    packet.resize(packet.size() + aead_tag_bytes);
    outbound_rtcp_.seal_packet(read_packet_ssrc(packet), rtcp_index_, packet,
                               rtcp_header_size + rtcp_trailer_size);
    const auto trailer = packet.begin() + rtcp_header_size;
    std::rotate(trailer, trailer + rtcp_trailer_size, packet.end());
  }

  std::optional<ByteSpan> unprotect_packet(MutableByteSpan packet) override {
    (is_rtcp_packet(packet) ? inbound_rtcp_ : inbound_rtp_).prefetch_key();
    const uint32_t ssrc = read_packet_ssrc(packet);
    if (packet.size() < rtp_header_size + aead_tag_bytes ||
        (!remote_sources_.contains(ssrc) && remote_sources_.size() == max_remote_source_count)) {
      return std::nullopt;
    }
    return is_rtcp_packet(packet) ? unprotect_rtcp(ssrc, packet) : unprotect_rtp(ssrc, packet);
  }

 private:
  struct LocalSource {
    uint32_t ssrc = 0;
    int64_t highest_index = 0;
  };

  /// Created by the source's first authentic packet.
  struct RemoteSource {
    SequenceWindow rtp_indexes{replay_window_bits};
    SequenceWindow rtcp_indexes{rtcp_replay_window_bits};
  };

  std::optional<ByteSpan> unprotect_rtp(uint32_t ssrc, MutableByteSpan packet) {
    const uint16_t sequence = load_big_u16(&packet[2]);
    const auto source = remote_sources_.find(ssrc);
    const auto end_index = static_cast<int64_t>(
        source == remote_sources_.end() ? 0 : source->second.rtp_indexes.get_end());
    // RFC 3711, appendix A; the rollover counter starts at 0.
    const int64_t estimate = unwrap_counter<16>(sequence, end_index);
    const uint64_t index = estimate < 0 ? sequence : estimate;
    const auto plaintext =
        inbound_rtp_.open_packet(ssrc, index, packet, get_rtp_header_size(packet));
    if (!plaintext || !remote_sources_[ssrc].rtp_indexes.insert_sequence(index)) {
      return std::nullopt;
    }
    return *plaintext;
  }

  std::optional<ByteSpan> unprotect_rtcp(uint32_t ssrc, MutableByteSpan packet) {
    const auto body = packet.begin() + rtcp_header_size;
    std::rotate(body, packet.end() - rtcp_trailer_size, packet.end());
    // WebRTC forbids unencrypted SRTCP, whose tag would not match here.
    const uint32_t index = load_big_u32(&*body) & ~rtcp_encryption_flag;
    const auto plaintext =
        inbound_rtcp_.open_packet(ssrc, index, packet, rtcp_header_size + rtcp_trailer_size);
    if (!plaintext || !remote_sources_[ssrc].rtcp_indexes.insert_sequence(index)) {
      return std::nullopt;
    }
    std::copy_backward(packet.begin(), body, body + rtcp_trailer_size);
    return plaintext->subspan(rtcp_trailer_size);
  }

  PacketCipher outbound_rtp_;
  absl::InlinedVector<LocalSource, 2> local_sources_;
  PacketCipher outbound_rtcp_;
  uint32_t rtcp_index_ = 0;
  PacketCipher inbound_rtp_;
  PacketCipher inbound_rtcp_;
  absl::flat_hash_map<uint32_t, RemoteSource> remote_sources_;
};

}  // namespace

std::unique_ptr<SrtpSession> create_gcm_srtp_session(const SrtpKeys& keys) {
  return std::make_unique<GcmSrtpSession>(keys);
}

}  // namespace zephyr
