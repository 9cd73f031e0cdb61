# SRT ingest

## Problem

An SRT publisher must get the same session and deadline rules as an RTMP one. libsrt hides the socket,
runs its own threads, and lets the caller send as soon as the handshake ends.

The relay first used libsrt, and the next sections describe that design. [Its own receiver](#a-receiver-without-a-delivery-schedule) has replaced it.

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

## A receiver without a delivery schedule

With libsrt the deadline started after the receive buffer, so a frame could play 900 ms after it reached the edge; an audit counted 143 such deliveries.
Dating frames by their arrival needs a buffer that fits the deadline.

`experiments/libsrt_listener_modes.py` measures what libsrt 1.5.1 can do: 2,000 packets over a round trip of 100 ms, one run of each case.

| libsrt listener | Caller | Median wait | Longest wait | Verdict |
| --- | --- | --- | --- | --- |
| Latency of 120 ms | Default, 2% loss | 123 ms | 129 ms | Fits, but an earlier series lost 28% of the video at this latency and loss. |
| | Asks for 2,000 ms | 2,002 ms | 2,025 ms | Every frame would expire. The larger latency wins, and the manual advised raising it. |
| `SRTO_TSBPDMODE` off | Default, 2% loss | 10 ms | 275 ms | Works, with all 2,000 packets. |
| | Default, an outage of 2 s | 6 ms | 1,325 ms | Works. Only the sender ends the wait for a packet. |
| | `fec` with `arq:never`, the outage | 1,010 ms | 3,997 ms | Stalls. With 2% loss, the longest wait was 3,990 ms too. |

We had written that early release was impossible with libsrt, which was wrong: with the schedule off it serves default callers. That design lost on four other points.
Parity-only callers stall. gosrt's callers refuse a listener without the TSBPD flags (read in its source, not run). `srctime` is derived from the sender's clock, so the override of `recvmsg` had to stay.
And libsrt cannot delay its handshake: without 400 ms that no deadline counted, the first keyframe of plain ffmpeg would expire beyond a round trip of about 220 ms to the quorum (computed).
Rewriting timestamps so that only the packet behind a hole waits was rejected on paper: it cannot be released early once the hole is filled.

**Chosen:** a sans-I/O receiver, on one socket per worker. It answers the handshake after the ticket, so the first data packet is the round trip that a claim needs, and the polling of the sender's progress is gone.
The cookie carries its time, which lets a slow claim precede the answer. No state exists before a valid cookie, and no key is derived before a valid token.
It also removes a thread per caller, a mutex per packet and the override of `recvmsg`. The price is about 700 more lines of protocol code, whose cryptography is OpenSSL's.

The tests of `test_srt.py` and `test_srt_callers.py` passed with callers of libsrt 1.5.1 and 1.5.7. No other implementation was run.

Video frames of 1,200 at a viewer at the ingest site, at one 175 ms away, and in the recording (`benchmarks/srt_uplink_loss.py`; seeds 1 to 3, alternating, on a busy machine):

| Round trip, loss | Viewer | libsrt, 400 ms outside the deadline | Receiver, 400 ms | Receiver, 250 ms |
| --- | --- | --- | --- | --- |
| 50 ms, 0% | Both | 1199 1199 1199 | 1200 1200 1200 | 1200 1200 1200 |
| 50 ms, 1% | Near | 1199 1199 1199 | 1200 1200 1200 | 1200 1200 1200 |
| | Far | 1139 1139 1139 | 1140 1140 1140 | 1140 1140 1140 |
| 100 ms, 2% | Near | 1199 1199 1199 | 1200 1200 1200 | 1197 1163 1200 |
| | Far | 1199 1199 1199 | 1200 1163 1200 | 1197 1163 1200 |
| 100 ms, 5% | Near | 1199 1199 1199 | 1143 1200 1200 | 922 944 1062 |
| | Far | 1199 1199 1199 | 1022 1138 1098 | 922 944 1062 |
| 200 ms, 2% | Near | 949 1143 1014 | 915 1147 1042 | 769 960 885 |
| | Far | 949 1143 1014 | 644 911 851 | 769 960 885 |

The recording equals the near viewer, give or take one frame. The far viewer of the second uplink missed its first group of pictures in every run of every variant; we did not trace that.
With libsrt, each far frame was about 600 ms old, and so late. The honest deadline costs the far viewer up to 15% at 5% loss, and up to 32% on the longest uplink.
250 ms is better only for that last viewer, and loses up to 22% more of the recording, so the default stayed 400 ms at first.

Dating a video frame by its last packet, and not by the start of the next one, would expire all video below about 3 frames per second. A frame that ends with stuffing is therefore
complete after 100 ms without a video packet. One frame in 184 has no stuffing, and still waits.

WHIP had the same kind of error, found by reading: a frame that waited for an earlier frame's retransmission was dated by the newest packet of any track, up to 300 ms too late.

## Recording what is too late for viewers

At 400 ms the receiver abandoned packets that libsrt keeps for 1 s, so it recorded less than 0.3.1. The default wait is now 1 s. Frames of 1,200 at the near viewer, the far viewer and in the recording; seeds 1 to 3, alternating, on a busy machine:

| Round trip, loss | 1,000 ms | 400 ms |
| --- | --- | --- |
| 100 ms, 5% | 1200/951/1200, 1200/1036/1200, 1200/1158/1200 | 1147/1061/1147, 1200/1174/1200, 1200/1174/1200 |
| 200 ms, 2% | 1200/871/1200, 1170/814/1200, 1095/831/1200 | 1093/952/1093, 1090/812/1090, 1065/941/1065 |

The other three uplinks were equal. Every recording is complete, and the near viewer loses nothing by it. The far viewer got up to 12% fewer frames, which we did not trace.
A second demuxer for the recording could keep both, but needs a second timeline and segmenter, and was not built.

**No quorum.** A caller gave up after 3 s while the handshake waited for the ticket. The relay now answers after 2.5 s, and the frames wait for the claim. Answering at once would expire the first keyframe at a relay that is starting.
