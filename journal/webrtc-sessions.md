# WHIP and WHEP sessions

## One UDP port for many workers

A session must live on one worker, since subscriptions and publications do. We considered, without
measuring them:

| Option | Why not |
| --- | --- |
| A port per worker | A firewall rule that depends on the core count. |
| `SO_REUSEPORT` | The kernel picks the worker by address, so most datagrams still need a handoff; and a second relay could bind the port unnoticed. |
| A connected socket per peer | A descriptor for each checked address, and the first check still needs the shared socket. |

One worker reads and hands datagrams on; all workers send. A viewer sends about two datagrams a second, so
this serves viewers well. Every WHIP packet of an edge passes the one reader, which will be the first limit
for an ingest-heavy edge; we did not measure where.

## Saying why a stream cannot be played

B-frames, HEVC and AV1 must be refused with a reason, but an edge without other viewers knows nothing of
a stream when the offer arrives. Answering at once leaves a black picture and no reason. So the edge
subscribes first and answers at the first keyframe. That keyframe is usually still within its deadline
after the handshake, and a new subscription then starts from it; otherwise the viewer waits for one more.

A composition offset is no proof of B-frames, since some encoders add a constant one. The check is a falling
presentation time within six frames.

## What real clients taught

- Feedback was first one compound RTCP packet, as RFC 3550 asks. ffmpeg's WHIP muxer drops a NACK unless it is
  the only packet in its datagram (`handle_nack_rtx` in `whip.c`), so each feedback packet now travels alone.
- The design study made the relay the DTLS client. The DTLS server chooses the SRTP profile, so the relay
  is the server unless the offer says `passive`, as ffmpeg's does. The browser test asserts AES-GCM.
- ffmpeg 9.0.2 logs "Failed to read response from DELETE". We guessed at the empty body and added one; the
  message stayed, and the session does end. We took the body out again.
- Browsers send a keyframe only on request, so the edge asks every 2 s for the sake of segments.

## Found in review

- The playout delay extension was first computed for each transmission. A retransmission would then have
  had other bytes under the same AES-GCM nonce. The value is now stored with the frame.
- A viewer could offer payload type 72, which with the marker bit reads as RTCP. Types 64 to 95 are refused.

## Last-mile loss

Chromium publishes about 600 kbit/s at 15 frames/s and plays it back through `zephyr emulate` with a 40 ms
round trip. One run of 10 s for each row, on a busy machine; the two frame counts are not read at the same
instant.

| Loss each way | Frames sent | Frames decoded | NACKs | Keyframe requests | Offer to first picture |
| --- | --- | --- | --- | --- | --- |
| 0% (no emulator) | 151 | 155 | 0 | 0 | 0.3 s |
| 2% | 151 | 152 | 29 | 0 | 0.7 s |
| 5% | 143 | 145 | 69 | 1 | 0.9 s |
| 10% | 153 | 151 | 142 | 3 | 1.4 s |

Retransmission alone sufficed, so we added neither RTX toward viewers nor FEC.

## Gaps

A gap does not say which track it hit. Continuing would show damaged pictures until the next keyframe;
we withhold video until then and skip one sequence number, so the browser counts a loss. The price is a
freeze even if only audio was lost.
