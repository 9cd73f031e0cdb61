#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/bytes.h"

struct srtp_ctx_t_;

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
  /// libsrtp allocates state for each source, so packets of further sources are dropped.
  static constexpr size_t max_remote_source_count = 8;

  explicit SrtpSession(const SrtpKeys& keys);

  [[nodiscard]] size_t get_rtp_tag_size() const { return rtp_tag_size_; }

  /// `packet` ends with room for the tag. A sequence number may repeat only with the same content.
  void protect_rtp(MutableByteSpan packet);
  void protect_rtcp(Bytes& packet);

  /// Returns the plaintext of an SRTP or SRTCP packet, unless it is forged or a replay.
  std::optional<ByteSpan> unprotect_packet(MutableByteSpan packet);

 private:
  struct ContextDeleter {
    void operator()(srtp_ctx_t_* context) const;
  };
  using Context = std::unique_ptr<srtp_ctx_t_, ContextDeleter>;

  Context outbound_;
  Context inbound_;
  size_t rtp_tag_size_;
  std::vector<uint32_t> remote_sources_;
};

}  // namespace zephyr
