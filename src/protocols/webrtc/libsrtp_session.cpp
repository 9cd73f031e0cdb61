#include <absl/container/flat_hash_set.h>
#include <srtp2/srtp.h>

#include "base/error.h"
#include "protocols/webrtc/rtp_packet.h"
#include "protocols/webrtc/srtp_session.h"

namespace zephyr {
namespace {

constexpr size_t rtcp_index_size = 4;

using Context = std::unique_ptr<srtp_ctx_t, decltype(&srtp_dealloc)>;

Context create_context(bool uses_gcm, Bytes key, srtp_ssrc_type_t direction) {
  static const srtp_err_status_t initialization_status = srtp_init();
  const srtp_profile_t profile =
      uses_gcm ? srtp_profile_aead_aes_128_gcm : srtp_profile_aes128_cm_sha1_80;
  srtp_policy_t policy{.ssrc = {.type = direction},
                       .key = key.data(),
                       .window_size = 1 << SrtpSession::replay_window_bits,
                       .allow_repeat_tx = 1};
  srtp_crypto_policy_set_from_profile_for_rtp(&policy.rtp, profile);
  srtp_crypto_policy_set_from_profile_for_rtcp(&policy.rtcp, profile);
  srtp_t context = nullptr;
  const srtp_err_status_t status = initialization_status == srtp_err_status_ok
                                       ? srtp_create(&context, &policy)
                                       : initialization_status;
  if (status != srtp_err_status_ok) {
    throw_error("cannot create an SRTP session: libsrtp status {}", static_cast<int>(status));
  }
  return {context, srtp_dealloc};
}

class LibsrtpSession final : public SrtpSession {
 public:
  explicit LibsrtpSession(const SrtpKeys& keys)
      : outbound_(create_context(keys.uses_gcm, keys.local_key, ssrc_any_outbound)),
        inbound_(create_context(keys.uses_gcm, keys.remote_key, ssrc_any_inbound)) {
    srtp_get_protect_trailer_length(outbound_.get(), 0, 0, &rtp_tag_size_);
  }

  [[nodiscard]] size_t get_rtp_tag_size() const override { return rtp_tag_size_; }

  void protect_rtp(MutableByteSpan packet) override {
    auto size = static_cast<int>(packet.size() - rtp_tag_size_);
    if (srtp_protect(outbound_.get(), packet.data(), &size) != srtp_err_status_ok) {
      // The datagram is already queued, and must not leave as plaintext.
      std::ranges::fill(packet, 0);
    }
  }

  void protect_rtcp(Bytes& packet) override {
    auto size = static_cast<int>(packet.size());
    packet.resize(packet.size() + SRTP_MAX_TRAILER_LEN + rtcp_index_size);
    const srtp_err_status_t status = srtp_protect_rtcp(outbound_.get(), packet.data(), &size);
    packet.resize(status == srtp_err_status_ok ? size : 0);
  }

  std::optional<ByteSpan> unprotect_packet(MutableByteSpan packet) override {
    const uint32_t ssrc = read_packet_ssrc(packet);
    if (!remote_sources_.contains(ssrc) && remote_sources_.size() == max_remote_source_count) {
      return std::nullopt;
    }
    auto size = static_cast<int>(packet.size());
    const auto unprotect = is_rtcp_packet(packet) ? srtp_unprotect_rtcp : srtp_unprotect;
    if (unprotect(inbound_.get(), packet.data(), &size) != srtp_err_status_ok) {
      return std::nullopt;
    }
    remote_sources_.insert(ssrc);
    return packet.first(size);
  }

 private:
  Context outbound_;
  Context inbound_;
  uint32_t rtp_tag_size_ = 0;
  absl::flat_hash_set<uint32_t> remote_sources_;
};

}  // namespace

std::unique_ptr<SrtpSession> create_libsrtp_session(const SrtpKeys& keys) {
  return std::make_unique<LibsrtpSession>(keys);
}

}  // namespace zephyr
