# UDP probes kept a dead tunnel alive for 10 s

**Found by** independent testing of the client library.

**Symptom.** On a network that limits UDP, a change of address stopped viewers and publishers for over 10 s.

**Cause.** The tunnel died with the address, while the echoes of UDP probes counted as activity of the session.

**Fix.** An echo counts only if the session would use UDP. The silence then fails the connection as any other does.

**Cost.** The interruption is 0.45 to 1.3 s, against 0.4 s where UDP is blocked: the new session first tries UDP, and must find its limit again.

**Tests.** `tests/known_issues/clients/dead_tunnel_stalls_viewer.py`.
