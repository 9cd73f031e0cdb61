#include "wire/overlay_packet.h"

#include <cassert>

#include "base/arithmetic.h"
#include "base/slab.h"

namespace zephyr {
namespace {

constexpr uint64_t audience_rank_flag = 0x80;
constexpr uint64_t prefers_parity_flag = 0x80;
/// Two varints below `max_fragment_count`.
constexpr size_t max_position_bytes = 6;

void write_first_byte(ByteWriter& writer, ForwardingMode mode, size_t excluded_link_count) {
  writer.write_uint<1>(overlay_version << 4 | std::to_underlying(mode) << 2 | excluded_link_count);
}

SiteId read_site(ByteReader& reader) {
  return static_cast<SiteId>(reader.read_uint<1>());
}

}  // namespace

void write_route_header(ByteWriter& writer, RouteSpan route, const ExcludedLinks& excluded_links) {
  assert(excluded_links.size() <= max_detour_count);
  write_first_byte(writer, ForwardingMode::route, excluded_links.size());
  for (const DirectedLink& link : excluded_links) {
    writer.write_uint<1>(std::to_underlying(link.from));
    writer.write_uint<1>(std::to_underlying(link.to));
  }
  write_route(writer, route);
}

void write_coded_route_header(ByteWriter& writer, RouteSpan route, const CodeTag& tag) {
  write_first_byte(writer, ForwardingMode::coded_route, 0);
  write_route(writer, route);
  writer.write_uint<2>(pack_node_id(tag.decoder));
  writer.write_uint<8>(tag.code_id);
  writer.write_varint(tag.sequence);
  writer.write_uint<4>(tag.deadline_stamp);
}

void write_site_owner_header(ByteWriter& writer) {
  write_first_byte(writer, ForwardingMode::site_owner, 0);
}

void write_nodes_header(ByteWriter& writer, std::span<const NodeIndex> nodes) {
  write_first_byte(writer, ForwardingMode::nodes, 0);
  writer.write_length_prefixed(nodes);
}

void write_relay_header(ByteWriter& writer, NodeIndex node) {
  write_first_byte(writer, ForwardingMode::nodes, 1);
  writer.write_length_prefixed(ByteSpan(&node, 1));
}

void insert_audience_rank(Bytes& header, AudienceRank rank) {
  header.front() |= audience_rank_flag;
  header.insert(header.begin() + 1, std::to_underlying(rank));
}

OverlayHeader read_overlay_header(ByteReader& reader) {
  const uint64_t first_byte = reader.read_uint<1>();
  const uint64_t excluded_link_count = first_byte & 3;
  OverlayHeader header{.mode = static_cast<ForwardingMode>(first_byte >> 2 & 3)};
  if ((first_byte & audience_rank_flag) != 0) {
    header.audience_rank = static_cast<AudienceRank>(reader.read_uint<1>());
  }
  if ((first_byte & ~audience_rank_flag) >> 4 != overlay_version ||
      excluded_link_count > max_detour_count) {
    reader.invalidate();
  } else if (header.mode == ForwardingMode::route) {
    for (uint64_t index = 0; index < excluded_link_count; ++index) {
      header.excluded_links.push_back({read_site(reader), read_site(reader)});
    }
    header.route = read_route(reader);
  } else if (header.mode == ForwardingMode::coded_route) {
    header.mode = ForwardingMode::route;
    header.route = read_route(reader);
    header.code_tag = {unpack_node_id(reader.read_uint<2>()), reader.read_uint<8>(),
                       reader.read_varint(), static_cast<uint32_t>(reader.read_uint<4>())};
  } else if (header.mode == ForwardingMode::nodes) {
    const ByteSpan nodes = reader.read_length_prefixed();
    header.nodes.assign(nodes.begin(), nodes.end());
    header.is_relayed = excluded_link_count > 0;
    if (nodes.size() > max_nodes_per_site) {
      reader.invalidate();
    }
  }
  return header;
}

void write_body_prefix(ByteWriter& writer, const BodyPrefix& prefix) {
  writer.write_uint<1>(std::to_underlying(prefix.type) |
                       (prefix.prefers_parity ? prefers_parity_flag : 0));
  writer.write_uint<2>(pack_node_id(prefix.source));
  writer.write_uint<8>(prefix.flow_id);
  if (prefix.has_destination()) {
    writer.write_uint<2>(pack_node_id(prefix.destination));
  }
}

BodyPrefix read_body_prefix(ByteReader& reader) {
  const uint64_t first_byte = reader.read_uint<1>();
  BodyPrefix prefix{.type = static_cast<BodyType>(first_byte & ~prefers_parity_flag),
                    .prefers_parity = (first_byte & prefers_parity_flag) != 0,
                    .source = unpack_node_id(reader.read_uint<2>()),
                    .flow_id = reader.read_uint<8>()};
  if (prefix.type > BodyType::parity) {
    reader.invalidate();
  } else if (prefix.has_destination()) {
    prefix.destination = unpack_node_id(reader.read_uint<2>());
  }
  return prefix;
}

BodyList build_fragment_bodies(ByteSpan body_head, ByteSpan content_head, ByteSpan content_tail,
                               size_t max_fragment_bytes) {
  const size_t content_size = content_head.size() + content_tail.size();
  const size_t count = std::max<size_t>(1, divide_rounding_up(content_size, max_fragment_bytes));
  assert(count <= max_fragment_count);
  const size_t fragment_size = divide_rounding_up(content_size, count);

  const auto buffer =
      allocate_fragment_buffer(content_size + count * (body_head.size() + max_position_bytes));
  uint8_t* end = buffer.get();
  Bytes position;
  position.reserve(max_position_bytes);
  BodyList bodies;
  for (size_t index = 0; index < count; ++index) {
    position.clear();
    ByteWriter writer(position);
    writer.write_varint(count);
    writer.write_varint(index);
    const ByteSpan head = take_front(content_head, fragment_size);
    const ByteSpan tail = take_front(content_tail, fragment_size - head.size());
    const uint8_t* const begin = end;
    for (const ByteSpan part : {body_head, ByteSpan(position), head, tail}) {
      end = std::copy_n(part.data(), part.size(), end);
    }
    bodies.emplace_back(buffer, ByteSpan(begin, end));
  }
  return bodies;
}

Fragment read_fragment(ByteReader& reader, const SharedBytes& body) {
  const uint64_t count = reader.read_varint();
  const uint64_t index = reader.read_varint();
  if (index >= count || count > max_fragment_count) {
    reader.invalidate();
  }
  return {.index = static_cast<uint32_t>(index),
          .count = static_cast<uint32_t>(count),
          .data = body.get_slice(body.size() - reader.get_remaining().size())};
}

}  // namespace zephyr
