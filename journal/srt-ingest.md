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
