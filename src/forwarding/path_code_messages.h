#pragma once

#include "forwarding/packet.h"

// What a forwarder passes to the encoder or the decoder of a code across paths.
namespace zephyr {

/// The part of a route that a code across paths replaces: from the local site to the decoder's.
struct CodedSegment {
  /// The position of the decoder's site in the route.
  size_t decoder_index = 0;
  /// The link of the segment whose bursts call for the code.
  DirectedLink bursty_link;
  /// A packet must reach the decoder this long before its deadline.
  Duration lead_time{};
};

struct CodingRequest {
  /// Rooted at a linked site.
  RouteTree subtree;
  CodedSegment segment;
  NodeId decoder;
  Packet packet;
};

struct CodedSource {
  CodeTag tag;
  /// Rooted at the local site.
  RouteTree route;
  Packet packet;
};

struct CodedParity {
  Packet packet;
};

}  // namespace zephyr
