// The priority by which a full channel sheds packets, and the watermarks for the shed ones.

#include "forwarding/link_shedding.h"

#include <cmath>

#include "forwarding/packet_forwarder.h"
#include "site/priority_histogram.h"
#include "wire/media_packet.h"

namespace zephyr {
namespace {

constexpr double ranks_per_doubling = 8;

}  // namespace

AudienceRank rank_audience(uint32_t audience) {
  const double rank = std::round(ranks_per_doubling * std::log2(std::max(audience, 1U)));
  return static_cast<AudienceRank>(static_cast<uint8_t>(std::min<double>(rank, UINT8_MAX)));
}

float compute_shed_priority(const Packet& packet) {
  if (!packet.audience_rank) {
    return max_shed_priority;
  }
  return static_cast<float>(std::to_underlying(*packet.audience_rank) / ranks_per_doubling +
                            compute_shed_priority(packet.get_stream(), 1));
}

void PacketForwarder::announce_shed_packets(const Hop& hop, std::span<const OutgoingPacket> packets,
                                            TimePoint now) {
  std::optional<std::pair<StreamId, FrameSequence>> last_frame;
  for (const OutgoingPacket& pending : packets) {
    const auto [header, packet] = parse_pending_packet(pending);
    const std::optional<FrameFragment> fragment = packet.prefix.type == BodyType::frame_fragment
                                                      ? parse_frame_fragment(packet.body)
                                                      : std::nullopt;
    if (!fragment || header.mode != ForwardingMode::route) {
      continue;
    }
    // The fragments of a frame are shed in succession.
    if (const std::pair frame(packet.get_stream(), fragment->sequence);
        std::exchange(last_frame, frame) == frame) {
      continue;
    }
    const BodyPrefix prefix{.type = BodyType::watermark,
                            .source = packet.prefix.source,
                            .flow_id = packet.prefix.flow_id};
    const Watermark watermark{
        .epoch = fragment->epoch,
        .first_skipped = fragment->sequence,
        .end = fragment->sequence + 1,
        .skip_reason = GapReason::overload,
        .silence = std::max(now - (packet.deadline - relay_frame_deadline), Duration::zero())};
    send_subtree(hop, header.route, header.excluded_links,
                 {TrafficClass::control, now + relay_frame_deadline, prefix,
                  build_watermark_body(prefix, watermark)},
                 now);
  }
}

}  // namespace zephyr
