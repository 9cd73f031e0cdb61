#pragma once

#include <memory>
#include <optional>

#include "base/bytes.h"

namespace zephyr {

/// What a DTLS handshake exports (RFC 5764, section 4.2).
struct SrtpKeys {
  /// AEAD_AES_128_GCM; otherwise AES128_CM_HMAC_SHA1_80.
  bool uses_gcm = false;
  /// Each is a master key followed by its salt.
  Bytes local_key;
  Bytes remote_key;
};

/// Encrypts and authenticates the RTP and RTCP packets of one peer, in place.
class SrtpSession {
 public:
  /// Each source has its own state, so packets of further sources are dropped.
  static constexpr size_t max_remote_source_count = 8;
  /// The window covers the packets of the largest frame, so that any of them can be retransmitted.
  static constexpr int replay_window_bits = 13;

  virtual ~SrtpSession() = default;

  [[nodiscard]] virtual size_t get_rtp_tag_size() const = 0;

  /// Starts loading the key of `protect_rtp`.
  virtual void prefetch_rtp_key() const {}

  /// `packet` ends with room for the tag. Its sequence number is within 2^15 of its source's
  /// highest, and repeats only with the same bytes.
  virtual void protect_rtp(MutableByteSpan packet) = 0;
  virtual void protect_rtcp(Bytes& packet) = 0;

  /// Returns the plaintext of an SRTP or SRTCP packet, unless it is forged or a replay.
  virtual std::optional<ByteSpan> unprotect_packet(MutableByteSpan packet) = 0;
};

/// Supports both profiles. Debian's libsrtp works through NSS, which costs as much as the rest of
/// a viewer; see journal/webrtc-encryption.md.
std::unique_ptr<SrtpSession> create_libsrtp_session(const SrtpKeys& keys);

/// AEAD_AES_128_GCM (RFC 7714), which browsers use, on the backbone's cipher.
std::unique_ptr<SrtpSession> create_gcm_srtp_session(const SrtpKeys& keys);

inline std::unique_ptr<SrtpSession> create_srtp_session(const SrtpKeys& keys) {
  return keys.uses_gcm ? create_gcm_srtp_session(keys) : create_libsrtp_session(keys);
}

}  // namespace zephyr
