#include "protocols/webrtc/stun.h"

#include <isa-l/crc.h>
#include <openssl/hmac.h>

#include <array>
#include <boost/endian/conversion.hpp>
#include <utility>

#include "base/byte_codec.h"
#include "base/digest.h"

namespace zephyr {
namespace {

constexpr uint16_t binding_request_type = 0x0001;
constexpr uint16_t binding_success_type = 0x0101;
constexpr uint32_t magic_cookie = 0x2112a442;
constexpr uint32_t fingerprint_mask = 0x5354554e;
constexpr size_t header_size = 20;
constexpr size_t cookie_offset = 4;
constexpr size_t transaction_id_size = 12;
constexpr size_t attribute_header_size = 4;

enum class AttributeType : uint16_t {
  username = 0x0006,
  message_integrity = 0x0008,
  xor_mapped_address = 0x0020,
  use_candidate = 0x0025,
  fingerprint = 0x8028,
};

using Signature = std::array<uint8_t, 20>;

size_t get_padding_size(size_t value_size) {
  return (4 - value_size % 4) % 4;
}

/// Sets the header's length as if one more attribute with `value_size` bytes were present.
void extend_message_length(Bytes& message, size_t value_size) {
  boost::endian::store_big_u16(&message[2],
                               message.size() - header_size + attribute_header_size + value_size);
}

Signature compute_signature(Bytes message, std::string_view password) {
  Signature signature{};
  extend_message_length(message, signature.size());
  HMAC(EVP_sha1(), password.data(), static_cast<int>(password.size()), message.data(),
       message.size(), signature.data(), nullptr);
  return signature;
}

Bytes create_header(uint16_t type, ByteSpan transaction_id) {
  Bytes message;
  ByteWriter writer(message);
  writer.write_uint<2>(type);
  writer.write_uint<2>(0);
  writer.write_uint<4>(magic_cookie);
  writer.write_bytes(transaction_id);
  return message;
}

void append_attribute(Bytes& message, AttributeType type, ByteSpan value) {
  ByteWriter writer(message);
  writer.write_uint<2>(std::to_underlying(type));
  writer.write_uint<2>(value.size());
  writer.write_bytes(value);
  message.resize(message.size() + get_padding_size(value.size()));
}

/// A dual-stack socket reports an IPv4 peer as `::ffff:ADDRESS`.
ByteSpan remove_ipv4_mapping(ByteSpan host) {
  constexpr std::array<uint8_t, 12> prefix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
  return to_string_view(host).starts_with(to_string_view(prefix)) ? host.subspan(prefix.size())
                                                                  : host;
}

Bytes sign_message(Bytes message, std::string_view password) {
  append_attribute(message, AttributeType::message_integrity, compute_signature(message, password));
  std::array<uint8_t, 4> checksum{};
  extend_message_length(message, checksum.size());
  boost::endian::store_big_u32(
      checksum.data(), crc32_gzip_refl(0, message.data(), message.size()) ^ fingerprint_mask);
  append_attribute(message, AttributeType::fingerprint, checksum);
  return message;
}

}  // namespace

bool BindingRequest::is_signed_with(std::string_view password) const {
  return is_equal_secret(compute_signature(to_bytes(signed_bytes), password), signature);
}

std::optional<BindingRequest> parse_binding_request(ByteSpan datagram) {
  ByteReader reader(datagram);
  if (reader.read_uint<2>() != binding_request_type ||
      reader.read_uint<2>() + header_size != datagram.size() ||
      reader.read_uint<4>() != magic_cookie) {
    return std::nullopt;
  }
  reader.read_bytes(transaction_id_size);
  BindingRequest request;
  while (!reader.get_remaining().empty()) {
    request.signed_bytes = datagram.first(datagram.size() - reader.get_remaining().size());
    const auto type = static_cast<AttributeType>(reader.read_uint<2>());
    const ByteSpan value = reader.read_bytes(reader.read_uint<2>());
    reader.read_bytes(get_padding_size(value.size()));
    if (type == AttributeType::username) {
      const std::string_view text = to_string_view(value);
      request.local_username = text.substr(0, text.find(':'));
    } else if (type == AttributeType::use_candidate) {
      request.is_nomination = true;
    } else if (type == AttributeType::message_integrity && value.size() == sizeof(Signature)) {
      request.signature = value;
      return request;
    }
  }
  return std::nullopt;
}

Bytes create_binding_request(std::string_view username, std::string_view password) {
  Bytes message = create_header(binding_request_type, generate_random_bytes(transaction_id_size));
  append_attribute(message, AttributeType::username, to_byte_span(username));
  append_attribute(message, AttributeType::use_candidate, {});
  return sign_message(std::move(message), password);
}

Bytes create_binding_response(const BindingRequest& request, const SocketAddress& source,
                              std::string_view password) {
  // The cookie and the transaction id mask the address.
  const ByteSpan mask = request.signed_bytes.first(header_size).subspan(cookie_offset);
  const ByteSpan host = remove_ipv4_mapping(source.get_host_bytes());
  Bytes value;
  ByteWriter writer(value);
  writer.write_uint<2>(host.size() == sizeof(in_addr) ? 1 : 2);
  writer.write_uint<2>(source.get_port() ^ magic_cookie >> 16);
  for (size_t index = 0; index < host.size(); ++index) {
    writer.write_uint<1>(host[index] ^ mask[index]);
  }
  Bytes message = create_header(binding_success_type, mask.last(transaction_id_size));
  append_attribute(message, AttributeType::xor_mapped_address, value);
  return sign_message(std::move(message), password);
}

}  // namespace zephyr
