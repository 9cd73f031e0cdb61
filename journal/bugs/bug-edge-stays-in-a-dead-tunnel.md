# The edge keeps sending through a dead tunnel

Found by independent testing of the edge. A QUIC client whose tunnel stopped passing packets when UDP returned, as at a change of
networks, got no frame for 10 s.

**Cause.** The client returns to UDP at the first echo and closes the tunnel. The edge left the tunnel only at that close, which never
arrived, and it kept answering the probes, so the client saw a live edge.

**Fix.** The edge sends on the path of the client's latest packet. A UDP packet counts only if it arrives a round trip after the
tunnel's last use, so that one sent before the change does not. The protocol is unchanged, and browsers and older clients gain too.

**Test.** `test_session_leaves_a_tunnel_whose_close_is_lost`.
