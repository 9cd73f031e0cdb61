#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "base/byte_codec.h"
#include "wire/route.h"

/// The packets that channels carry: an overlay header, which each hop rewrites, and a body, which
/// no hop changes. docs/internals/forwarding.md gives the layout.
namespace zephyr {

inline constexpr uint8_t overlay_version = 1;

/// A packet takes at most this many detours, so local repair cannot loop.
inline constexpr size_t max_detour_count = 2;

using ExcludedLinks = absl::InlinedVector<DirectedLink, max_detour_count>;
using NodeList = absl::InlinedVector<NodeIndex, 16>;

enum class ForwardingMode : uint8_t {
  /// The receiver is the root of `route`.
  route,
  /// The receiver owns the stream and distributes the packet in its site.
  site_owner,
  /// The receiver takes the packet and passes it on to `nodes` in its site.
  nodes,
  /// Like `route`, for a source of a code across paths. Only for sites that support path coding.
  coded_route,
};

/// Accompanies a source of a code across paths from its encoder to its decoder.
struct CodeTag {
  NodeId decoder;
  uint64_t code_id = 0;
  uint64_t sequence = 0;
  /// The packet's deadline on the encoder's clock: the low 32 bits, in microseconds.
  uint32_t deadline_stamp = 0;

  bool operator==(const CodeTag&) const = default;
};

/// Eight times the binary logarithm of a stream's audience, by which a full link sheds it.
enum class AudienceRank : uint8_t {};

struct OverlayHeader {
  ForwardingMode mode = ForwardingMode::nodes;
  RouteTree route;
  /// The links that the packet was detoured around.
  ExcludedLinks excluded_links;
  NodeList nodes;
  /// In mode `nodes`: the receiver only passes the packet on, and through no further relay.
  bool is_relayed = false;
  /// Present if the mode on the wire was `coded_route`, for which `mode` is `route`.
  std::optional<CodeTag> code_tag;
  std::optional<AudienceRank> audience_rank;
};

void write_route_header(ByteWriter& writer, RouteSpan route, const ExcludedLinks& excluded_links);
void write_coded_route_header(ByteWriter& writer, RouteSpan route, const CodeTag& tag);
void write_site_owner_header(ByteWriter& writer);
void write_nodes_header(ByteWriter& writer, std::span<const NodeIndex> nodes);
/// Mode `nodes` with `is_relayed`.
void write_relay_header(ByteWriter& writer, NodeIndex node);

/// Extends a complete `header`. Release 0.3.1 cannot read the result.
void insert_audience_rank(Bytes& header, AudienceRank rank);
/// Invalidates `reader` for another version or a malformed header.
OverlayHeader read_overlay_header(ByteReader& reader);

enum class BodyType : uint8_t { frame_fragment, watermark, message_fragment, parity };

/// The start of every body: all that a transit node reads of it.
struct BodyPrefix {
  BodyType type = BodyType::frame_fragment;
  bool prefers_parity = false;
  NodeId source;
  /// A stream id, a message id or a code id.
  uint64_t flow_id = 0;
  /// Only if `has_destination`.
  NodeId destination;

  /// The packet is for one node, and belongs to no stream.
  [[nodiscard]] bool has_destination() const { return type >= BodyType::message_fragment; }
  bool operator==(const BodyPrefix&) const = default;
};

void write_body_prefix(ByteWriter& writer, const BodyPrefix& prefix);
BodyPrefix read_body_prefix(ByteReader& reader);

inline constexpr size_t max_fragment_count = 32'768;

/// One piece of a frame or a message.
struct Fragment {
  uint32_t index = 0;
  uint32_t count = 1;
  SharedBytes data;
};

using BodyList = absl::InlinedVector<SharedBytes, 2>;

/// Splits `content_head` followed by `content_tail` into nearly equal fragments of at most
/// `max_fragment_bytes`. Returns one body for each: `body_head`, the position and the data. All
/// share one allocation.
BodyList build_fragment_bodies(ByteSpan body_head, ByteSpan content_head, ByteSpan content_tail,
                               size_t max_fragment_bytes);

/// Reads a position and takes the rest as data. `reader` reads the end of `body`.
Fragment read_fragment(ByteReader& reader, const SharedBytes& body);

}  // namespace zephyr
