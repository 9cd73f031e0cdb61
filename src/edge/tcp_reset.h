#pragma once

namespace zephyr {

/// Makes the first router discard every further segment of `descriptor`, an accepted socket, until
/// `reset_tcp_connection`. The connection, and so a NAT's mapping, stays established. Returns false
/// if the peer's handshake has passed no router, and so no NAT either.
[[nodiscard]] bool try_mute_tcp_connection(int descriptor);

/// Resets the connection of `descriptor`, an accepted non-blocking socket with `SO_REUSEPORT`, and
/// discards its unacknowledged bytes.
///
/// An outage loses the reset too, and a peer that only reads would wait forever. So the socket then
/// connects from the same port to the same peer: the kernel repeats its SYN, and answers the peer's
/// acknowledgement of the old connection with another reset (RFC 9293, section 3.5.1). The socket
/// reports an error once the peer has closed its end. Returns false if that attempt cannot start.
[[nodiscard]] bool reset_tcp_connection(int descriptor);

/// Restarts the connection attempt of `reset_tcp_connection`, which sends a SYN at once, regardless
/// of the kernel's backoff. Returns false if the attempt cannot start.
[[nodiscard]] bool repeat_tcp_reset(int descriptor);

}  // namespace zephyr
