#include "protocols/srt/srt_handshake.h"

#include <utility>

#include "base/byte_codec.h"

namespace zephyr {
namespace {

constexpr size_t word_bytes = 4;
constexpr size_t host_field_bytes = 16;
constexpr uint32_t handshake_version = 5;
/// Every caller's induction has this version, which distinguishes it from a listener's reply.
constexpr uint32_t induction_request_version = 4;
constexpr uint32_t induction_type = 1;
constexpr uint32_t conclusion_type = 0xffff'ffff;
constexpr uint32_t first_rejection_type = 1000;
/// In the extension field of an induction's reply, this announces `handshake_version`.
constexpr uint16_t induction_magic = 0x4a17;
/// The bits of a conclusion's extension field.
constexpr uint16_t srt_extension_flag = 1;
constexpr uint16_t key_extension_flag = 2;
constexpr uint16_t config_extension_flag = 4;

constexpr uint32_t srt_version = 0x01'05'00;
/// TSBPDSND, TSBPDRCV, CRYPT, TLPKTDROP, PERIODICNAK, REXMITFLG and PACKET_FILTER.
constexpr uint32_t live_mode_flags = 0xbf;
constexpr uint32_t stream_mode_flag = 0x40;

enum class ExtensionType : uint8_t {
  srt_request = 1,
  srt_response = 2,
  key_request = 3,
  key_response = 4,
  stream_id = 5,
  congestion_control = 6,
  filter = 7,
};

/// Converts text or a host address to or from the wire, where each word has its bytes reversed.
/// Pads the result with zeros to `size` bytes, which is a multiple of `word_bytes`.
Bytes reverse_words(ByteSpan bytes, size_t size) {
  Bytes result(size);
  for (size_t index = 0; index < bytes.size(); ++index) {
    result[index ^ (word_bytes - 1)] = bytes[index];
  }
  return result;
}

std::string parse_text(ByteSpan extension) {
  const Bytes text = reverse_words(extension, extension.size());
  return {text.begin(), std::ranges::find(text, 0)};
}

void parse_extension(uint64_t type, ByteSpan content, SrtHandshake& handshake) {
  if (type == std::to_underlying(ExtensionType::srt_request)) {
    ByteReader reader(content);
    reader.read_uint<4>();
    handshake.uses_file_mode |= (reader.read_uint<4>() & stream_mode_flag) != 0;
    handshake.receive_latency = std::chrono::milliseconds(reader.read_uint<2>());
    handshake.send_latency = std::chrono::milliseconds(reader.read_uint<2>());
    handshake.has_srt_extension = reader.is_valid();
  } else if (type == std::to_underlying(ExtensionType::key_request)) {
    handshake.key_material = to_bytes(content);
  } else if (type == std::to_underlying(ExtensionType::stream_id)) {
    handshake.stream_id = parse_text(content);
  } else if (type == std::to_underlying(ExtensionType::congestion_control)) {
    handshake.uses_file_mode |= parse_text(content) != "live";
  } else if (type == std::to_underlying(ExtensionType::filter)) {
    handshake.filter_config = parse_text(content);
  }
}

/// The fields in which replies differ.
struct ReplyFields {
  uint16_t encryption_field = 0;
  uint16_t extension_field = 0;
  uint32_t type = 0;
  SrtSocketId socket_id{};
  uint32_t cookie = 0;
};

Bytes create_reply(const SrtHandshake& request, ByteSpan caller_host, const ReplyFields& fields) {
  Bytes body;
  ByteWriter writer(body);
  writer.write_uint<4>(handshake_version);
  writer.write_uint<2>(fields.encryption_field);
  writer.write_uint<2>(fields.extension_field);
  writer.write_uint<4>(request.initial_sequence);
  writer.write_uint<4>(std::min<size_t>(request.max_packet_bytes, max_srt_packet_bytes));
  writer.write_uint<4>(srt_flow_window_packets);
  writer.write_uint<4>(fields.type);
  writer.write_uint<4>(std::to_underlying(fields.socket_id));
  writer.write_uint<4>(fields.cookie);
  writer.write_bytes(reverse_words(caller_host, host_field_bytes));
  return body;
}

void append_extension(Bytes& body, ExtensionType type, ByteSpan content) {
  ByteWriter writer(body);
  writer.write_uint<2>(std::to_underlying(type));
  writer.write_uint<2>(content.size() / word_bytes);
  writer.write_bytes(content);
}

}  // namespace

std::optional<SrtHandshake> parse_srt_handshake(ByteSpan body) {
  ByteReader reader(body);
  SrtHandshake handshake;
  const uint64_t version = reader.read_uint<4>();
  handshake.encryption_field = reader.read_uint<2>();
  reader.read_uint<2>();  // The extension field only summarizes the extensions.
  handshake.initial_sequence = reader.read_uint<4>() & srt_sequence_mask;
  handshake.max_packet_bytes = reader.read_uint<4>();
  reader.read_uint<4>();  // The flow window limits only data toward the caller.
  const uint64_t type = reader.read_uint<4>();
  handshake.is_conclusion = type == conclusion_type;
  handshake.caller_id = static_cast<SrtSocketId>(reader.read_uint<4>());
  handshake.cookie = reader.read_uint<4>();
  reader.read_bytes(host_field_bytes);
  while (handshake.is_conclusion && !reader.get_remaining().empty()) {
    const uint64_t extension_type = reader.read_uint<2>();
    const ByteSpan content = reader.read_bytes(reader.read_uint<2>() * word_bytes);
    parse_extension(extension_type, content, handshake);
  }
  const bool is_induction = type == induction_type && version == induction_request_version;
  if (!reader.is_valid() || (!is_induction && !handshake.is_conclusion)) {
    return std::nullopt;
  }
  return handshake;
}

Bytes create_srt_induction_reply(const SrtHandshake& request, ByteSpan caller_host,
                                 uint32_t cookie) {
  return create_reply(request, caller_host,
                      {.extension_field = induction_magic,
                       .type = induction_type,
                       .socket_id = request.caller_id,
                       .cookie = cookie});
}

Bytes create_srt_rejection(const SrtHandshake& request, ByteSpan caller_host, SrtRejectCode code) {
  return create_reply(request, caller_host,
                      {.type = first_rejection_type + std::to_underlying(code),
                       .socket_id = request.caller_id,
                       .cookie = request.cookie});
}

Bytes create_srt_acceptance(const SrtHandshake& request, ByteSpan caller_host, SrtSocketId local_id,
                            Duration latency) {
  const auto extension_field = static_cast<uint16_t>(
      srt_extension_flag | (request.key_material.empty() ? 0 : key_extension_flag) |
      (request.filter_config.empty() ? 0 : config_extension_flag));
  Bytes body = create_reply(
      request, caller_host,
      {request.encryption_field, extension_field, conclusion_type, local_id, request.cookie});
  Bytes parameters;
  ByteWriter writer(parameters);
  writer.write_uint<4>(srt_version);
  writer.write_uint<4>(live_mode_flags);
  writer.write_uint<2>(std::min<int64_t>(latency / 1ms, UINT16_MAX));
  writer.write_uint<2>(request.receive_latency / 1ms);
  append_extension(body, ExtensionType::srt_response, parameters);
  if (!request.key_material.empty()) {
    append_extension(body, ExtensionType::key_response, request.key_material);
  }
  if (const std::string& config = request.filter_config; !config.empty()) {
    const size_t padded_size = (config.size() + word_bytes - 1) / word_bytes * word_bytes;
    append_extension(body, ExtensionType::filter, reverse_words(to_byte_span(config), padded_size));
  }
  return body;
}

}  // namespace zephyr
