#include "forwarding/packet_forwarder.h"

// The functions of `PacketForwarder` that move packets to, along and from a code across paths.
namespace zephyr {

void PacketForwarder::request_coding(RouteSpan subtree, const CodedSegment& segment,
                                     const Packet& packet, TimePoint now) {
  const std::optional<NodeId> decoder =
      find_preferred_node(subtree[segment.decoder_index].site, packet);
  const std::optional<NodeId> next_node = select_next_node(subtree.front().site, packet);
  const std::optional<Hop> hop = next_node ? select_hop(*next_node, packet) : std::nullopt;
  if (!decoder || !hop) {
    forward_subtree(subtree, {}, packet, now);
    return;
  }
  // Traffic that needs several lanes is encoded by as many shards.
  context_.outbox.post_to_lane(
      {*decoder, hop->lane.index},
      CodingRequest{{subtree.begin(), subtree.end()}, segment, *decoder, packet});
}

void PacketForwarder::forward_coded_source(NodeId previous_hop, const RouteTree& route,
                                           const CodeTag& tag, const Packet& packet,
                                           TimePoint now) {
  if (tag.decoder == local_node_) {
    context_.outbox.post_to_stream(static_cast<StreamId>(tag.code_id),
                                   CodedSource{tag, route, packet});
  } else if (tag.decoder.site == local_node_.site || route.front().is_destination) {
    forward_route(route, {}, packet, previous_hop, now);
  } else {
    visit_children(route, [&](RouteSpan child) { forward_subtree(child, {}, packet, now, &tag); });
  }
}

}  // namespace zephyr
