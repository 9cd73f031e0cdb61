# SRT ingest

## Problem

An SRT publisher must get the same session and deadline rules as an RTMP one. libsrt hides the socket,
runs its own threads, and lets the caller send as soon as the handshake ends.

## Decisions

**Ingest time.** The kernel's timestamp is not available. Stamping at the read would make the backlog of a
paused relay look fresh. `SRT_MSGCTRL::srctime` is the time at which libsrt was due to release the packet,
so it keeps the age. Reading libsrt 1.5.1 showed two traps: `srctime` is 0 once the connection is broken
(we keep the previous time), and a socket that breaks while it is not in the poller raises no event when
it is added again (a check each second reads it). After a 2 s pause of the ingest site, a viewer gets a gap
of over 1.3 s, not late frames (`test_srt.py`).

**The round trip before the claim.** RTMP and WHIP clients wait for a reply; SRT clients do not. Holding the
handshake until the ticket is read would block libsrt's one receive thread for every publisher, so we did
not build it. The claim instead waits for a packet released one receive latency plus one round trip after
the ticket. The cost: with a far registrar quorum the first keyframe can expire, and the first viewers wait
for the second. It is still recorded.

**Demuxer.** The design named libavformat. Its demuxer pulls from a blocking reader and probes first, which
means a second thread per publisher and no ingest time per frame. We wrote a push parser of about 400
lines; its tests take their input from libavformat's muxer and from ffmpeg. We did not end a video packet
early at a stuffed transport packet, which would save one frame interval: the format allows stuffing
anywhere, and a wrong guess corrupts a frame.

**Uplink loss.** After a packet that SRT cannot repair, video is skipped to the next keyframe. We first numbered
only the published frames, taking frames that never entered the backbone to be outside the promises. An audit
cut a publisher's edge off for 2.6 s: intact frames were then skipped, and no viewer got a gap. The loss and
each skipped frame now use up a sequence number, over WHIP too. Lost WHIP audio does not: it is never
retransmitted, so it is frequent, and each gap would stop video until a keyframe. The gap travels with the
next published frame, so a stream without audio reports it only at that keyframe.

**Which libsrt.** The machine had the OpenSSL build's headers, but Debian's libavformat loads the GnuTLS
build. Two builds in one process export the same symbols, so we link the GnuTLS one.

**Idle cost.** libsrt's receive thread polls: 0.35% of a core on an idle relay (one 10 s sample of
`/proc/PID/task/*/schedstat`), beside 0.66% for the core thread. `srt.listen = ""` removes it.

## The default latency

At 120 ms, a phone's uplink (100 ms round trip, 2% loss) lost a third of its video: one retransmission barely fits, and
each unrepaired packet costs the rest of a group of pictures. Video frames of 1,500 that `zephyr watch` received, from ffmpeg
at 2 Mbit/s with a 2 s keyframe interval through `zephyr emulate`; three seeds, on a busy machine:

| Round trip, loss, jitter | 120 ms | 250 ms | 350 ms | 400 ms | 500 ms |
| --- | --- | --- | --- | --- | --- |
| 50 ms, 1%, 5 ms | 1481 1500 1412 | 1500 1500 1500 | 1500 1500 1500 | 1500 1500 1500 | 1500 1500 1500 |
| 100 ms, 2%, 0 | 1322 1076 1339 | 1500 1444 1500 | 1499 1500 1482 | 1500 1500 1500 | 1500 1500 1500 |
| 100 ms, 2% in bursts of 3, 10 ms | 1209 995 1149 | 1416 1407 1417 | 1500 1448 1499 | 1458 1500 1500 | 1500 1467 1500 |
| 100 ms, 5%, 10 ms | 365 149 131 | 1206 1006 1161 | 1470 1494 1401 | 1435 1483 1499 | 1500 1498 1499 |
| 150 ms, 2%, 10 ms | 147 130 155 | 1381 1404 1237 | 1447 1364 1394 | 1482 1472 1416 | 1500 1500 1498 |
| 200 ms, 2%, 10 ms | 165 161 144 | 1310 1311 1233 | 1292 1397 1336 | 1299 1464 1413 | 1432 1498 1409 |

500 ms is better on the worst uplinks. We chose 400 ms: the deadline starts at the release, so no value makes frames expire,
but 400 ms is the largest at which the buffer, a 50 ms path and the PES packet's frame interval still add up to less than
500 ms at the ingest site. A caller can raise the latency and cannot lower it. The cost is 280 ms more delay on clean uplinks.

A first series showed 1,450 almost everywhere. Its publisher started 0.5 s after the relay booted, and the viewer missed the first
group of pictures; with 4 s it did not.

## The last frames

We had written that libsrt discards its buffer at a shutdown. It does not: `receiveMessage` on a broken socket returns each
message once it is due, and a lost connection until then. We took that error for the end. The worker now polls a broken socket every 5 ms
while `SRTO_RCVDATA` is positive. The last video PES packet has no length; it is complete if its last transport packet is
stuffed, or the last message is shorter than the others. Stuffing also completes a frame after 300 ms of audio without video. Otherwise
the last frame before a 12 s pause would arrive 12 s late.

A restarted encoder repeats the continuity counter once in 16 restarts, and we dropped the start of its keyframe as a duplicate.
A duplicate must now repeat the payload.

ffmpeg still lost its last 15 audio frames. A proxy showed that in two of three runs its last 376 bytes never left the sender, which closes without
lingering; the relay read every byte that did. The cut PES packet held 15 frames, so we now keep the complete ones.
