#pragma once

#include <array>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/digest.h"
#include "base/error.h"
#include "base/frame.h"
#include "net/socket_address.h"

/// The offer and the answer of WHIP (RFC 9725) and WHEP: H.264 and Opus on one bundled transport.
namespace zephyr {

enum class PeerRole : uint8_t { publisher, viewer };

/// The relay's synchronization sources; each session has its own keys, so they need not differ.
constexpr uint32_t get_local_ssrc(Track track) {
  return track == Track::video ? 0x5a560001 : 0x5a410001;
}
inline constexpr uint32_t local_retransmission_ssrc = 0x5a560002;
inline constexpr uint32_t local_parity_ssrc = 0x5a560003;
inline constexpr std::string_view local_canonical_name = "zephyr";

struct HeaderExtension {
  /// 0 if the peer cannot use the extension.
  uint8_t id = 0;
  /// The offer limits the extension to the section's direction, so the answer must too.
  bool has_direction = false;
};

/// A publisher's simulcast layers (RFC 8853).
struct SimulcastFormat {
  /// Empty without simulcast; otherwise two or three.
  std::vector<std::string> layer_ids;
  /// These carry the layer id in media packets and in retransmissions (RFC 8852).
  HeaderExtension layer_id;
  HeaderExtension repaired_layer_id;
};

struct RtpFormat {
  uint8_t payload_type = 0;
  /// The offer's `a=fmtp` value.
  std::string parameters;
  /// RTX (RFC 4588).
  std::optional<uint8_t> retransmission_payload_type;
  /// The transport-wide sequence number.
  HeaderExtension transport_sequence;
  /// For a viewer's video only.
  HeaderExtension playout_delay;
  std::optional<uint8_t> parity_payload_type;
  /// For a publisher's video only.
  SimulcastFormat simulcast;
  /// For video only: the rotation of the pictures (3GPP TS 26.114).
  HeaderExtension video_orientation;
  /// For a publisher's audio only: `abs-send-time`.
  HeaderExtension send_time;
};

/// Indexed by `Track`; empty for a track that was not offered.
using RtpFormats = std::array<std::optional<RtpFormat>, 2>;

struct SdpOffer {
  struct Section {
    /// The media type, the protocol and the first format of the `m=` line.
    std::string media_type;
    std::string protocol_and_format;
    std::string mid;
    /// Empty if the answer rejects the section.
    std::optional<Track> track;
  };

  PeerRole role = PeerRole::viewer;
  /// SHA-256 of the peer's certificate.
  Digest fingerprint{};
  /// The peer does not offer to start the DTLS handshake.
  bool is_dtls_passive = false;
  std::vector<Section> sections;
  /// The first usable format of each track.
  RtpFormats formats;
  /// All usable formats of the video section, which differ in their H.264 profile.
  std::vector<RtpFormat> video_formats;
};

/// Accepts the first video section and the first audio section. Fails if one lacks its codec.
Result<SdpOffer> parse_sdp_offer(std::string_view text, PeerRole role);

struct LocalTransport {
  std::string ice_username;
  std::string ice_password;
  Digest fingerprint{};
  std::vector<HostPort> candidates;
};

std::string create_sdp_answer(const SdpOffer& offer, const LocalTransport& transport);

}  // namespace zephyr
