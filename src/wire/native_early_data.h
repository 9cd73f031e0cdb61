#pragma once

#include "base/bytes.h"

namespace zephyr {

/// The subscriptions that an unproven address can open with one datagram.
inline constexpr size_t max_early_subscription_count = 4;

/// Returns the size of the longest prefix of whole native `messages` that is harmless if it is
/// replayed: hellos, pings and up to `max_early_subscription_count` subscriptions. A replayed claim
/// could supersede its original.
size_t measure_replay_safe_prefix(ByteSpan messages);

}  // namespace zephyr
