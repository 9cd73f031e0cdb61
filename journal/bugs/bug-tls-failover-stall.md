# A TLS viewer stalled for just over 1 s when its site failed

**Found by** independent testing of client histories.

**Symptom.** At a round trip of 100 ms, a silent site failure stalled a TLS viewer for 1.01 to 1.06 s, and a plain one for 0.83 s.

**Cause.** A client leaves a silent edge once a probe has shown that its access link works. With TLS, the probe counted only after the TCP
and TLS handshakes and the QUIC offer.

**Fix.** The TCP handshake counts, as it does without TLS. The same failovers take 0.88 to 0.94 s.

**Cost.** None. A new TLS connection still needs three round trips before its subscription, so a more distant viewer stalls for longer.

**Test.** `TlsProbeTest.ConfirmsAccessLinkBeforeTlsHandshakeEnds`.
