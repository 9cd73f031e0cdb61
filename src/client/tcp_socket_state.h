#pragma once

#include <cstdint>

#include "base/time.h"

/// The kernel's state of a connected TCP socket. Each function tolerates a closed `descriptor`.
namespace zephyr {

/// The written bytes that the peer has not acknowledged, cumulatively or selectively.
uint64_t count_undelivered_bytes(int descriptor);

/// See `ByteStream::is_repairing_loss`. Requires that the socket has no readable bytes.
bool is_tcp_repairing_loss(int descriptor, Duration max_silence);

/// Returns the media congestion control to its initial state, if the socket can select it.
void restart_tcp_congestion_control(int descriptor);

}  // namespace zephyr
