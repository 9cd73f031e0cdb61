#pragma once

#include "base/digest.h"
#include "base/error.h"
#include "base/stream_name.h"

namespace zephyr {

/// The part of an epoch that stays the same across the reconnects of one start.
struct Ticket {
  uint64_t generation = 0;
  uint64_t start_nonce = 0;
};

/// Format: version byte, generation and start nonce (8 bytes each), then the HMAC-SHA256 of those
/// bytes followed by the stream name.
Bytes encode_ticket(const Ticket& ticket, const StreamName& name, const Digest& key);

Result<Ticket> verify_ticket(ByteSpan bytes, const StreamName& name, const Digest& key);

}  // namespace zephyr
