#pragma once

#include "forwarding/packet.h"

namespace zephyr {

AudienceRank rank_audience(uint32_t audience);

/// The `OutgoingPacket::shed_priority` of `packet`. Up to the resolution of its rank, it equals the
/// priority by which the ingest node sheds the stream.
float compute_shed_priority(const Packet& packet);

}  // namespace zephyr
