#include "protocols/webrtc/srtp_session.h"

#include <srtp2/srtp.h>

#include "base/byte_codec.h"
#include "base/error.h"
#include "protocols/webrtc/rtp_packet.h"

namespace zephyr {
namespace {

constexpr size_t gcm_tag_size = 16;
constexpr size_t hmac_tag_size = 10;
constexpr size_t rtcp_index_size = 4;
/// Covers the packets of the largest frame, so that any of them can be retransmitted.
constexpr unsigned long replay_window_size = 8192;

srtp_t create_context(bool uses_gcm, Bytes key, srtp_ssrc_type_t direction) {
  static const srtp_err_status_t initialization_status = srtp_init();
  const srtp_profile_t profile =
      uses_gcm ? srtp_profile_aead_aes_128_gcm : srtp_profile_aes128_cm_sha1_80;
  srtp_policy_t policy{.ssrc = {.type = direction},
                       .key = key.data(),
                       .window_size = replay_window_size,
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
  return context;
}

}  // namespace

void SrtpSession::ContextDeleter::operator()(srtp_ctx_t_* context) const {
  srtp_dealloc(context);
}

SrtpSession::SrtpSession(const SrtpKeys& keys)
    : outbound_(create_context(keys.uses_gcm, keys.local_key, ssrc_any_outbound)),
      inbound_(create_context(keys.uses_gcm, keys.remote_key, ssrc_any_inbound)),
      rtp_tag_size_(keys.uses_gcm ? gcm_tag_size : hmac_tag_size) {}

void SrtpSession::protect_rtp(MutableByteSpan packet) {
  auto size = static_cast<int>(packet.size() - rtp_tag_size_);
  if (srtp_protect(outbound_.get(), packet.data(), &size) != srtp_err_status_ok) {
    // The datagram is already queued, and must not leave as plaintext.
    std::ranges::fill(packet, 0);
  }
}

void SrtpSession::protect_rtcp(Bytes& packet) {
  auto size = static_cast<int>(packet.size());
  packet.resize(packet.size() + SRTP_MAX_TRAILER_LEN + rtcp_index_size);
  const srtp_err_status_t status = srtp_protect_rtcp(outbound_.get(), packet.data(), &size);
  packet.resize(status == srtp_err_status_ok ? size : 0);
}

std::optional<ByteSpan> SrtpSession::unprotect_packet(MutableByteSpan packet) {
  const bool is_rtcp = is_rtcp_packet(packet);
  ByteReader reader(packet);
  reader.read_bytes(is_rtcp ? 4 : 8);
  const auto source = static_cast<uint32_t>(reader.read_uint<4>());
  const bool is_known = std::ranges::count(remote_sources_, source) > 0;
  if (!reader.is_valid() || (!is_known && remote_sources_.size() == max_remote_source_count)) {
    return std::nullopt;
  }
  auto size = static_cast<int>(packet.size());
  if ((is_rtcp ? srtp_unprotect_rtcp : srtp_unprotect)(inbound_.get(), packet.data(), &size) !=
      srtp_err_status_ok) {
    return std::nullopt;
  }
  if (!is_known) {
    remote_sources_.push_back(source);
  }
  return packet.first(size);
}

}  // namespace zephyr
