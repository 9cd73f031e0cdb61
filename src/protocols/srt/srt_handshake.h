#pragma once

#include <expected>
#include <string>

#include "base/time.h"
#include "protocols/srt/srt_packet.h"

namespace zephyr {

/// The unacknowledged packets that a caller may have in flight, and that the relay buffers.
inline constexpr uint32_t srt_flow_window_packets = 1 << 16;

/// The values of libsrt's `srt_getrejectreason`.
enum class SrtRejectCode : uint32_t {
  unsupported_version = 8,
  wrong_passphrase = 10,
  encryption_mismatch = 11,
  file_mode = 13,
  unsupported_filter = 14,
  bad_request = 1400,
  unauthorized = 1401,
  unavailable = 1402,
  forbidden = 1403,
  filter_too_large = 1406,
  superseded = 1409,
};

struct SrtRejection {
  SrtRejectCode code{};
  std::string reason;
};

inline std::unexpected<SrtRejection> reject_srt_caller(SrtRejectCode code, std::string reason) {
  return std::unexpected(SrtRejection{code, std::move(reason)});
}

/// A caller's handshake (draft-sharabayko-srt, section 4.3.1). The induction fetches a cookie, and
/// the conclusion returns it with the connection's parameters.
struct SrtHandshake {
  bool is_conclusion = false;
  uint16_t encryption_field = 0;
  uint32_t initial_sequence = 0;
  uint32_t max_packet_bytes = 0;
  SrtSocketId caller_id{};
  uint32_t cookie = 0;

  /// The remaining fields come from the extensions of a conclusion.
  bool has_srt_extension = false;
  bool uses_file_mode = false;
  /// What the caller asks for as a sender, and what it applies as a receiver.
  Duration send_latency{};
  Duration receive_latency{};
  std::string stream_id;
  /// Such as `fec,cols:10,rows:5`.
  std::string filter_config;
  Bytes key_material;
};

/// `body` belongs to a handshake packet. Empty if it is malformed or neither a caller's induction
/// nor a conclusion.
std::optional<SrtHandshake> parse_srt_handshake(ByteSpan body);

/// These return the body of the reply to `request`. `caller_host` has 4 or 16 bytes.
Bytes create_srt_induction_reply(const SrtHandshake& request, ByteSpan caller_host,
                                 uint32_t cookie);
Bytes create_srt_rejection(const SrtHandshake& request, ByteSpan caller_host, SrtRejectCode code);
Bytes create_srt_acceptance(const SrtHandshake& request, ByteSpan caller_host, SrtSocketId local_id,
                            Duration latency);

}  // namespace zephyr
