# An SRT caller's source times stopped its stream

Found by an independent review of the timestamp corrector, which had introduced both cases, and shown with a libsrt caller that sets `srctime`.

| Trigger | Frames of 600 | Cause | Fix |
| --- | --- | --- | --- |
| Data dated 5 s ahead, and a pause of 1.5 s | 52 | A keepalive has the connection's clock. Subtracting the data's correction took its timestamp below 0, which libsrt takes for an approaching wrap. | A control packet is dated at its arrival, and no packet before 0. |
| One packet dated 1.5 s ahead | 173 | It raised the correction, so all others looked late until two windows had passed. | A timestamp that steps back in sequence order gets its predecessor's delay. Retransmissions change no correction. |

Both now deliver 599. The review also found that a packet with message number 0 was dropped as parity without FEC; it now passes.

**Tests.** `FollowsSourceTimeThatStepsBack`, `DatesNoPacketBeforeTheHandshake`.
