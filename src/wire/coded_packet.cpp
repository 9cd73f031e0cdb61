#include "wire/coded_packet.h"

namespace zephyr {
namespace {

constexpr size_t max_parity_header_bytes = 32;

}  // namespace

SharedBytes build_parity_body(const BodyPrefix& prefix, const ParityWindow& window,
                              uint32_t deadline_stamp, ByteSpan symbol) {
  Bytes body;
  body.reserve(max_parity_header_bytes + symbol.size());
  ByteWriter writer(body);
  write_body_prefix(writer, prefix);
  writer.write_varint(window.first_sequence);
  writer.write_uint<1>(window.source_count);
  writer.write_uint<2>(window.seed);
  writer.write_uint<4>(deadline_stamp);
  writer.write_bytes(symbol);
  return SharedBytes(std::move(body));
}

std::optional<ParityBody> parse_parity_body(const SharedBytes& body) {
  ByteReader reader(body.get_span());
  read_body_prefix(reader);
  ParityBody parity{.window = {reader.read_varint(), static_cast<uint8_t>(reader.read_uint<1>()),
                               static_cast<uint16_t>(reader.read_uint<2>())},
                    .deadline_stamp = static_cast<uint32_t>(reader.read_uint<4>())};
  if (!reader.is_valid() || parity.window.first_sequence > UINT64_MAX - UINT8_MAX) {
    return std::nullopt;
  }
  parity.symbol = body.get_slice(body.size() - reader.get_remaining().size());
  return parity;
}

void build_source_head(uint32_t deadline_stamp, RouteSpan route, Bytes& head) {
  head.clear();
  ByteWriter writer(head);
  writer.write_uint<4>(deadline_stamp);
  write_route(writer, route);
}

std::optional<SourceSymbol> parse_source_symbol(const SharedBytes& symbol) {
  ByteReader reader(symbol.get_span());
  SourceSymbol source{static_cast<uint32_t>(reader.read_uint<4>()), read_route(reader)};
  if (!reader.is_valid()) {
    return std::nullopt;
  }
  source.body = symbol.get_slice(symbol.size() - reader.get_remaining().size());
  return source;
}

}  // namespace zephyr
