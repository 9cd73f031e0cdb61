#include "protocols/webrtc/sdp.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <bitset>
#include <charconv>

namespace zephyr {
namespace {

constexpr size_t max_section_count = 16;
/// Bounds the searches among a section's attributes; browsers offer about 150.
constexpr size_t max_line_count = 1000;
constexpr int max_payload_type = 127;
/// Each costs a search among the attributes. Further layers of `a=simulcast` are ignored.
constexpr size_t max_offered_layer_count = 16;
/// The one-byte header form (RFC 8285).
constexpr int max_extension_id = 14;
constexpr std::string_view transport_sequence_uri =
    "http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01";
constexpr std::string_view playout_delay_uri =
    "http://www.webrtc.org/experiments/rtp-hdrext/playout-delay";
constexpr std::string_view send_time_uri =
    "http://www.webrtc.org/experiments/rtp-hdrext/abs-send-time";
constexpr std::string_view video_orientation_uri = "urn:3gpp:video-orientation";
constexpr std::string_view layer_id_uri = "urn:ietf:params:rtp-hdrext:sdes:rtp-stream-id";
constexpr std::string_view repaired_layer_id_uri =
    "urn:ietf:params:rtp-hdrext:sdes:repaired-rtp-stream-id";
constexpr std::string_view parity_encoding = "flexfec-03/90000";

constexpr std::array<std::string_view, 4> directions{"sendrecv", "sendonly", "recvonly",
                                                     "inactive"};

using Words = std::vector<std::string>;

/// The session level or one media section.
struct SdpBlock {
  Words media_line;
  /// The `a=` lines without that prefix.
  std::vector<std::string> attributes;

  /// Returns the rest of the first attribute that starts with `prefix`.
  [[nodiscard]] std::optional<std::string> find_attribute(const std::string& prefix) const {
    for (const std::string& attribute : attributes) {
      if (absl::StartsWithIgnoreCase(attribute, prefix)) {
        return attribute.substr(prefix.size());
      }
    }
    return std::nullopt;
  }

  /// Returns the direction attribute, such as `recvonly`.
  [[nodiscard]] std::optional<std::string> find_direction() const {
    const auto direction = std::ranges::find_first_of(attributes, directions);
    return direction != attributes.end() ? std::optional(*direction) : std::nullopt;
  }
};

/// The direction of the media in the offer of `role`.
std::string_view get_offer_direction(PeerRole role) {
  return role == PeerRole::publisher ? "sendonly" : "recvonly";
}

std::string_view get_answer_direction(PeerRole role) {
  return role == PeerRole::publisher ? "recvonly" : "sendonly";
}

bool permits_media(std::string_view direction, PeerRole role) {
  return direction == "sendrecv" || direction == get_offer_direction(role);
}

/// Returns the `name=value` parameters of an `a=fmtp` value, in lower case.
absl::flat_hash_set<std::string> split_parameters(const std::string& parameters) {
  return absl::StrSplit(absl::AsciiStrToLower(parameters), absl::ByAnyChar("; "),
                        absl::SkipEmpty());
}

/// Reads `extmap:ID[/DIRECTION] URI [ATTRIBUTES]` (RFC 8285). The id is 0 if `role` cannot use
/// `uri`.
HeaderExtension find_extension(const SdpBlock& session, const SdpBlock& section,
                               std::string_view uri, PeerRole role) {
  for (const SdpBlock* block : {&section, &session}) {
    for (const std::string& attribute : block->attributes) {
      const Words words = absl::StrSplit(attribute, ' ');
      if (words.size() < 2 || words[1] != uri) {
        continue;
      }
      const Words fields = absl::StrSplit(words[0], absl::ByAnyChar(":/"));
      const std::string direction = fields.size() > 2 ? fields[2] : "sendrecv";
      if (int id = 0; fields.size() >= 2 && fields[0] == "extmap" &&
                      absl::SimpleAtoi(fields[1], &id) && id >= 1 && id <= max_extension_id &&
                      permits_media(direction, role)) {
        return {static_cast<uint8_t>(id), direction != "sendrecv"};
      }
    }
  }
  return {};
}

Result<std::vector<SdpBlock>> split_blocks(std::string_view text) {
  Words lines = absl::StrSplit(std::string(text), absl::ByAnyChar("\r\n"), absl::SkipWhitespace());
  for (std::string& line : lines) {
    absl::RemoveExtraAsciiWhitespace(&line);
  }
  if (lines.empty() || lines.front() != "v=0") {
    return make_error("the body is not an SDP offer: it must start with v=0");
  }
  std::vector<SdpBlock> blocks(1);
  for (const std::string& line : lines) {
    if (line.starts_with("a=")) {
      blocks.back().attributes.push_back(line.substr(2));
    } else if (line.starts_with("m=")) {
      blocks.push_back({absl::StrSplit(line.substr(2), ' ', absl::SkipEmpty())});
      if (blocks.back().media_line.size() < 4) {
        return make_error("an m= line must have a media type, a port, a protocol and a format");
      }
    }
  }
  if (lines.size() > max_line_count || blocks.size() - 1 > max_section_count) {
    return make_error("the offer has {} lines and {} media sections; the limits are {} and {}",
                      lines.size(), blocks.size() - 1, max_line_count, max_section_count);
  }
  return blocks;
}

/// With the marker bit, types 64 to 95 would read as RTCP (RFC 5761, section 4).
bool is_usable_payload_type(int type) {
  return (type >= 0 && type < 64) || (type > 95 && type <= max_payload_type);
}

/// The section's formats whose `a=rtpmap` value starts with `encoding`, in the offer's order and
/// without repetitions.
std::vector<RtpFormat> list_formats(const SdpBlock& section, std::string_view encoding) {
  std::vector<RtpFormat> formats;
  const Words& line = section.media_line;
  std::bitset<max_payload_type + 1> listed_types;
  for (const std::string& word :
       std::span(line).subspan(3).first(std::min<size_t>(line.size() - 3, max_payload_type + 1))) {
    if (int type = 0; absl::SimpleAtoi(word, &type) && is_usable_payload_type(type) &&
                      !listed_types[type] &&
                      section.find_attribute(fmt::format("rtpmap:{} {}", type, encoding))) {
      listed_types.set(type);
      formats.push_back({static_cast<uint8_t>(type),
                         section.find_attribute(fmt::format("fmtp:{} ", type)).value_or("")});
    }
  }
  return formats;
}

/// Reads `simulcast:send ID[,ALTERNATIVE];~PAUSED_ID`, and accepts the first three layers.
SimulcastFormat read_simulcast(const SdpBlock& session, const SdpBlock& section) {
  SimulcastFormat format{
      .layer_id = find_extension(session, section, layer_id_uri, PeerRole::publisher),
      .repaired_layer_id =
          find_extension(session, section, repaired_layer_id_uri, PeerRole::publisher)};
  const std::string list = section.find_attribute("simulcast:send ").value_or("");
  const Words layers = absl::StrSplit(list.substr(0, list.find(' ')), ';');
  for (const std::string& layer :
       std::span(layers).first(std::min(layers.size(), max_offered_layer_count))) {
    const std::string id = layer.substr(0, layer.find(',')).substr(layer.starts_with('~') ? 1 : 0);
    if (format.layer_ids.size() < max_rendition_count &&
        section.find_attribute(fmt::format("rid:{} send", id))) {
      format.layer_ids.push_back(id);
    }
  }
  return format.layer_id.id != 0 && format.layer_ids.size() > 1 ? format : SimulcastFormat{};
}

std::vector<RtpFormat> list_usable_formats(const SdpBlock& session, const SdpBlock& section,
                                           Track track, PeerRole role) {
  std::vector<RtpFormat> formats =
      list_formats(section, track == Track::video ? "H264/90000" : "opus/48000");
  std::erase_if(formats, [&](const RtpFormat& format) {
    return track == Track::video &&
           !split_parameters(format.parameters).contains("packetization-mode=1");
  });
  if (role == PeerRole::publisher && !formats.empty()) {
    formats.resize(1);
    if (track == Track::video) {
      formats[0].simulcast = read_simulcast(session, section);
    }
  }
  const bool is_viewer_video = role == PeerRole::viewer && track == Track::video;
  RtpFormat common{.transport_sequence =
                       find_extension(session, section, transport_sequence_uri, role)};
  if (track == Track::video) {
    common.video_orientation = find_extension(session, section, video_orientation_uri, role);
  } else if (role == PeerRole::publisher) {
    common.send_time = find_extension(session, section, send_time_uri, role);
  }
  if (is_viewer_video) {
    common.playout_delay = find_extension(session, section, playout_delay_uri, role);
    if (const std::vector<RtpFormat> parity = list_formats(section, parity_encoding);
        !parity.empty()) {
      common.parity_payload_type = parity.front().payload_type;
    }
  }
  const std::vector<RtpFormat> retransmission_formats =
      role == PeerRole::publisher || is_viewer_video ? list_formats(section, "rtx/")
                                                     : std::vector<RtpFormat>();
  for (RtpFormat& format : formats) {
    // A viewer that offers the extension without the feedback sends no reports.
    if (role == PeerRole::publisher ||
        section.find_attribute(fmt::format("rtcp-fb:{} transport-cc", format.payload_type))) {
      format.transport_sequence = common.transport_sequence;
    }
    format.video_orientation = common.video_orientation;
    format.send_time = common.send_time;
    format.playout_delay = common.playout_delay;
    format.parity_payload_type = common.parity_payload_type;
  }
  for (const RtpFormat& retransmission : retransmission_formats) {
    const auto parameters = split_parameters(retransmission.parameters);
    for (RtpFormat& format : formats) {
      if (parameters.contains(fmt::format("apt={}", format.payload_type))) {
        format.retransmission_payload_type = retransmission.payload_type;
      }
    }
  }
  return formats;
}

/// Parses `AB:CD:...`.
std::optional<Digest> parse_fingerprint(std::string_view text) {
  Digest digest{};
  if (text.size() != 3 * digest.size() - 1) {
    return std::nullopt;
  }
  for (size_t index = 0; index < digest.size(); ++index) {
    const char* digits = text.data() + 3 * index;
    if (std::from_chars(digits, digits + 2, digest[index], 16).ptr != digits + 2) {
      return std::nullopt;
    }
  }
  return digest;
}

Result<void> read_transport(const SdpBlock& session, const SdpBlock& section, SdpOffer& offer) {
  const auto find_attribute = [&](const std::string& prefix) {
    return section.find_attribute(prefix).value_or(session.find_attribute(prefix).value_or(""));
  };
  const auto fingerprint = parse_fingerprint(find_attribute("fingerprint:sha-256 "));
  if (!fingerprint) {
    return make_error("the offer must have a valid a=fingerprint:sha-256 line");
  }
  if (offer.formats[0] && offer.formats[1] && !session.find_attribute("group:BUNDLE")) {
    return make_error("the offer must bundle audio and video with a=group:BUNDLE");
  }
  offer.fingerprint = *fingerprint;
  offer.is_dtls_passive = find_attribute("setup:") == "passive";
  return {};
}

std::string format_extension(HeaderExtension extension, std::string_view uri, PeerRole role) {
  return extension.id == 0
             ? ""
             : fmt::format(
                   "a=extmap:{}{} {}\r\n", extension.id,
                   extension.has_direction ? fmt::format("/{}", get_answer_direction(role)) : "",
                   uri);
}

std::string format_sources(Track track, const RtpFormat& format) {
  std::string groups;
  std::string sources =
      fmt::format("a=ssrc:{} cname:{}\r\n", get_local_ssrc(track), local_canonical_name);
  for (const auto& [type, semantics, ssrc] :
       {std::tuple(format.retransmission_payload_type, "FID", local_retransmission_ssrc),
        std::tuple(format.parity_payload_type, "FEC-FR", local_parity_ssrc)}) {
    if (type) {
      groups += fmt::format("a=ssrc-group:{} {} {}\r\n", semantics, get_local_ssrc(track), ssrc);
      sources += fmt::format("a=ssrc:{} cname:{}\r\n", ssrc, local_canonical_name);
    }
  }
  return groups + sources;
}

std::string format_payload_types(const RtpFormat& format) {
  std::string text = std::to_string(format.payload_type);
  for (const auto& type : {format.retransmission_payload_type, format.parity_payload_type}) {
    text += type ? fmt::format(" {}", *type) : "";
  }
  return text;
}

std::string format_media_attributes(Track track, const RtpFormat& format, PeerRole role) {
  const int type = format.payload_type;
  std::string text = fmt::format("a=rtpmap:{} {}\r\n", type,
                                 track == Track::video ? "H264/90000" : "opus/48000/2");
  if (!format.parameters.empty()) {
    text += fmt::format("a=fmtp:{} {}\r\n", type, format.parameters);
  }
  if (track == Track::video) {
    text += fmt::format("a=rtcp-fb:{0} nack\r\na=rtcp-fb:{0} nack pli\r\n", type);
  }
  if (format.transport_sequence.id != 0) {
    text += fmt::format("a=rtcp-fb:{} transport-cc\r\n", type);
  }
  text += format_extension(format.transport_sequence, transport_sequence_uri, role);
  text += format_extension(format.video_orientation, video_orientation_uri, role);
  text += format_extension(format.send_time, send_time_uri, role);
  text += format_extension(format.playout_delay, playout_delay_uri, role);
  if (const SimulcastFormat& simulcast = format.simulcast; !simulcast.layer_ids.empty()) {
    text += format_extension(simulcast.layer_id, layer_id_uri, role);
    text += format_extension(simulcast.repaired_layer_id, repaired_layer_id_uri, role);
    for (const std::string& id : simulcast.layer_ids) {
      text += fmt::format("a=rid:{} recv\r\n", id);
    }
    text += fmt::format("a=simulcast:recv {}\r\n", fmt::join(simulcast.layer_ids, ";"));
  }
  if (format.parity_payload_type) {
    text += fmt::format("a=rtpmap:{0} {1}\r\na=fmtp:{0} repair-window={2}\r\n",
                        *format.parity_payload_type, parity_encoding, frame_deadline.count());
  }
  if (format.retransmission_payload_type) {
    text += fmt::format("a=rtpmap:{0} rtx/{1}\r\na=fmtp:{0} apt={2}\r\n",
                        *format.retransmission_payload_type,
                        track == Track::video ? "90000" : "48000", type);
  }
  if (role == PeerRole::publisher) {
    return text + "a=recvonly\r\n";
  }
  return text + fmt::format("a=sendonly\r\na=msid:{} {}\r\n{}", local_canonical_name,
                            get_track_name(track), format_sources(track, format));
}

std::string format_transport_attributes(const SdpOffer& offer, const LocalTransport& transport) {
  // As the DTLS server, the relay chooses the SRTP profile, and so gets AES-GCM from browsers.
  std::string text = fmt::format(
      "a=ice-ufrag:{}\r\na=ice-pwd:{}\r\na=fingerprint:sha-256 {:02X}\r\na=setup:{}\r\n"
      "a=rtcp-mux\r\na=rtcp-rsize\r\n",
      transport.ice_username, transport.ice_password, fmt::join(transport.fingerprint, ":"),
      offer.is_dtls_passive ? "active" : "passive");
  for (size_t index = 0; index < transport.candidates.size(); ++index) {
    // RFC 8445, section 5.1.2.1: the host type, a falling local preference and component 1.
    const size_t priority = 126 << 24 | (UINT16_MAX - index) << 8 | 255;
    const HostPort& candidate = transport.candidates[index];
    text += fmt::format("a=candidate:{} 1 udp {} {} {} typ host\r\n", index + 1, priority,
                        candidate.host, candidate.port);
  }
  return text + "a=end-of-candidates\r\n";
}

}  // namespace

Result<SdpOffer> parse_sdp_offer(std::string_view text, PeerRole role) {
  const Result<std::vector<SdpBlock>> blocks = split_blocks(text);
  if (!blocks) {
    return std::unexpected(blocks.error());
  }
  SdpOffer offer{.role = role};
  const SdpBlock* first_accepted = nullptr;
  for (const SdpBlock& block : std::span(*blocks).subspan(1)) {
    const Words& line = block.media_line;
    SdpOffer::Section& section = offer.sections.emplace_back(
        line[0], line[2] + " " + line[3], block.find_attribute("mid:").value_or(""));
    const Track track = line[0] == "video" ? Track::video : Track::audio;
    std::optional<RtpFormat>& format = offer.formats[std::to_underlying(track)];
    const std::string direction =
        block.find_direction().value_or(blocks->front().find_direction().value_or("sendrecv"));
    const bool is_disabled = line[1] == "0" && !block.find_attribute("bundle-only");
    if ((line[0] != "video" && line[0] != "audio") || format || is_disabled ||
        !permits_media(direction, role)) {
      continue;
    }
    std::vector<RtpFormat> formats = list_usable_formats(blocks->front(), block, track, role);
    if (formats.empty()) {
      return make_error("the offer's {} section lacks {}; this server does not transcode", line[0],
                        track == Track::video ? "H.264 with packetization-mode=1" : "Opus");
    }
    format = formats.front();
    if (track == Track::video) {
      offer.video_formats = std::move(formats);
    }
    section.track = track;
    first_accepted = first_accepted != nullptr ? first_accepted : &block;
  }
  if (first_accepted == nullptr) {
    return make_error("the offer has no audio or video section that {} media",
                      role == PeerRole::publisher ? "sends" : "receives");
  }
  if (const Result<void> result = read_transport(blocks->front(), *first_accepted, offer);
      !result) {
    return std::unexpected(result.error());
  }
  return offer;
}

std::string create_sdp_answer(const SdpOffer& offer, const LocalTransport& transport) {
  std::string bundle;
  std::string sections;
  for (const SdpOffer::Section& section : offer.sections) {
    const std::string common_lines = fmt::format("c=IN IP4 0.0.0.0\r\na=mid:{}\r\n", section.mid);
    if (!section.track) {
      sections += fmt::format("m={} 0 {}\r\n{}", section.media_type, section.protocol_and_format,
                              common_lines);
      continue;
    }
    const RtpFormat& format = *offer.formats[std::to_underlying(*section.track)];
    bundle += " " + section.mid;
    sections += fmt::format("m={} 9 UDP/TLS/RTP/SAVPF {}\r\n{}{}{}", section.media_type,
                            format_payload_types(format), common_lines,
                            format_transport_attributes(offer, transport),
                            format_media_attributes(*section.track, format, offer.role));
  }
  return fmt::format(
      "v=0\r\no=- 1 1 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\na=ice-lite\r\na=group:BUNDLE{}\r\n{}",
      bundle, sections);
}

}  // namespace zephyr
