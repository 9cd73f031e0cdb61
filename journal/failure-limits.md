# Failures at peak: each target, and what limits it

A **physical** limit follows from the speed of light, a link's rate, or two cases that no node can tell apart. Any other miss could be removed, and its row says by what.

## Targets

| Measure | Target | Result | What stands in the way | Physical |
| --- | --- | --- | --- | --- |
| A site with 1,200 phones per worker dies or hangs | Every promise; 600 ms; 1 s behind `4g` | **Missed** for a hang: 683, 828 and 881 ms, with every promise held. With `4g`: 626, 648 and **1,004**, which broke `stall`. **Met** for a kill: 541, one seed. | [Below](#where-a-failovers-time-goes) | No |
| New and resumed sessions per second and core | 2,000; 10,000 | **Missed**: 1,300 to 1,530 new. **Met**: 12,700 to 13,500 resumed. Not measured again since. | [The QUIC handshake](session-resumption.md#results): 490 to 580 us even without its signature and key exchange | No |
| A link at 80% load loses half its capacity | No loss of other streams after 300 ms | **Met** at 20 ms one way: 214 ms. **Missed** at 78 and 125 ms: 302 to 466 ms. Simulated, three seeds. | [The sender learns of it](link-budget.md#limits) after a buffer, a round trip and 50 ms. | Yes, beyond a round trip of about 200 ms |
| A trunk with 20,000 streams fails, and the detours are 75% full | No frame lost | **Met** in the simulator at a fifth of the load, three seeds. **Missed** on real relays on a shared machine: 7,300 and 19,500 viewer-frames, two runs. | [Probably the sources' CPU time](link-budget.md#limits) while they reroute; not profiled | No |
| Three times a hub's capacity | 90% of the peak goodput; 99.9% decodable | **Met** for a starved transit node, at 2.4 times its peak, three runs. **Missed** for six relays on one CPU: a median of 94% decodable. | [Each node sheds by its own delay](overload-control.md#not-solved), although the CPU is common. | No |
| Three times an edge's capacity | The same | **Met in two of three runs**; the third had 93.5% decodable. | [Viewers that wait for a stream look cheap](predicted-admission.md#not-solved), and eviction overshoots. | No |
| 360 relays on 32 cores, paused for 1 s | 99% on time before, and within 2 s | **Met** before the pause, on Zen 5. **Missed** after it: 6 to 7 s, two runs. | [27 cores are busy without a fault](view-updates.md#changes), and the recovery costs seven times the usual rate. The simulator needs 0.5 s, or [3 s behind a saturated network](control-plane-growth.md#under-saturation). The real run was not repeated after those changes. | No |
| An RTMP takeover with 2 s keyframes and one fault | Native and browser viewers follow within 2 s by default | **Met** by the player and by library programs that take decode-only frames: [0.75 to 0.9 s](reference-frames.md#results). Other programs take 2.02 s. | The library cannot decode a frame for its application. | For those, yes |

[join-time.md](join-time.md#each-target) has the targets of joins.

## Where a failover's time goes

`benchmarks/edge_failover.py` hangs a site with 4,800 phones. They move to one edge with four workers, which has none of their 200 streams. The times, on a shared machine, are from the viewers'
histories, in ms. The limit takes the 180 ms of silence that a client must allow (100 between writes, one lost keepalive and 30 of lateness), one round trip to the next
edge, and that edge's round trip of 170 ms to the publishers. It assumes no CPU time.

| Leg; three runs whose relays waited at most 5 s for a core | Limit | 50% | 90% | Last |
| --- | --- | --- | --- | --- |
| Last frame to the subscription: silence, then a resumed session as the probe | 180 | 228-236 | 256-269 | 300-331 |
| A stream's first subscription to its first frame | 170 | 190-201 | 209-226 | 235-266 |
| Any subscription to its first frame; most find the stream on its way | 0-170 | 71-97 | 170-177 | 235-266 |
| **Stall** | 350 for a stream's only viewer | 318-335 | 372-392 | 486-528 |

| Leg; 400 phones behind `4g` on an idle edge, one run | Limit | 50% | 90% | Last |
| --- | --- | --- | --- | --- |
| Last frame to the subscription | 180 | 278 | 284 | 518 |
| Subscription to the first frame | 230 | 283 | 317 | 334 |
| **Stall** | 410 | 562 | 596 | 790 |

The last viewers are the only ones of their streams, and were late in the burst. From 50 to 300 ms after the fault the four workers compute throughout, 175 us for each viewer, and so do the twelve threads of the load
generator, at 420 us each. Behind `4g`, the last ones had their final frame up to 160 ms before the fault.

| Part of a worker's time in the burst, % | Kernel | Zephyr | OpenSSL | libc |
| --- | --- | --- | --- | --- |
| Before | 35 | 24 | 14 | 15, of which 10 in OpenSSL's lock |
| With one HMAC context per thread | 38 | 27 | 13 | 6 |

That was the largest single cost, and is too small to show in the stall: 486 and 1,125 ms before, 524 and 825 after, in alternating runs on a shared machine. **On that machine the stall follows the CPU time that it leaves.**

| Relays' wait for a core in the run, s | Longest stalls, ms | `deadline` broke |
| --- | --- | --- |
| 3 to 10 | 486; 524; 528; 586; 639 | Never |
| 13, with `4g` | 929 | No |
| 19 to 42; one with `4g` | 825; 845; 1,125; 2,923; 2,985 | Always |

In the last two, the starved edge began to shed streams 1 s after the fault, when the burst was over, and for 3 s.

The figures under [Targets](#targets) are from the final code on a VM that ran nothing else, seeds 1 to 3. There the wait for a picture after a hang was 326 to 364 ms at the median and 401 to 492 at the 90%, so the miss is
the last tenth. Its longest stalls are **above** those here and the [651 to 761 ms](session-resumption.md#with-the-write-interval-and-no-eviction-during-the-burst) of an earlier build on such a VM. The two builds did not alternate there, and its histories were not kept, so we
know neither whether that is a regression nor which leg it is.

| Not built | Reason |
| --- | --- |
| The subscription in the probe's first datagram | It would save a round trip and a second wait in the worker's queue, about 100 ms. But every radio stall would then watch the stream elsewhere, and request a keyframe for all its viewers. And if a site of several nodes fails, the first probe goes to a dead one. |
| A shorter silence on a path without loss | It saves 50 ms, and makes an edge that is 30 ms late lose all its clients at once. |
| Taking the stream from the next edge's transit | It saves the 170 ms only where the next edge is the failed one's hub. |

### Why `deadline` broke

No frame was late and none unreported in these 11 runs or in the 14 [before](session-resumption.md#the-hang). All 136 violations are the rule of 99%, nearly all for a single stream. A view in
this scenario has about 500 frames, so it may lose five. A frame survives a stall of about 350 ms, and each further 67 ms cost one: a stream breaks the rule if its viewers stall for over about 680 ms on average. The report of the run that broke `deadline` on a
quiet machine is lost, so its kind is an inference; the benchmark now prints it. The final seven runs there held `deadline`.

## Known issues

| Issue | Measured limit, and what stands in the way | Physical |
| --- | --- | --- |
| Other processes take a relay's CPU time | At three times its capacity, the load would have to fall within 237 ms, and the advertisement takes 150 ([entry](bugs/bug-open-backbone-issues.md)). Without CPU time some streams break either way. | Yes for some streams; no for the 2 to 5 s in which all are damaged |
| A starved storage thread moves publishers | After 4.5 s at 2.4 Gbit/s its queue is full. [Skipping frames](bugs/bug-starved-storage-thread-moves-publishers.md) shortened the recording unreported; a committed gap is not built. | No |
| A replay damages live video on a degraded link | 120 to 130 viewer-frames, once. [A slower start](link-budget.md#limits) would cost every healthy link ten round trips. | No |
| Loss in bursts of 20 ms on a long hop | 92 to 96% decodable with one path. [A retransmission has at most 20 ms to spare](long-bursts.md#what-remains), and parity would need more of the link. | Partly |
| A two-way queue beyond the deadline | Clients move after 2 to 4 s. [A queue on all links looks the same](bugs/bug-queueing-node-keeps-its-clients.md) until advertisements arrive. Clients could compare edges instead. | No |
| A new channel that starts during a queue expires timely frames | [Delays of 20 and 600 ms give the samples of 600 and 20](bugs/bug-stale-base-delay-blocks-link.md). | Yes, without synchronized clocks |
| Viewers that fail over together overload the best path | 1.1 to 1.6 times the capacity, and a stall of 1.5 s in one of three runs. [Ingest nodes of different sites do not count each other](bugs/bug-viewer-failover-overloads-best-path.md); credits from the link's owner are not built. | No |
| They exceed the bound on reports to the home site | 48 reports for 32 sites. [A site cannot know in time that others resume too](bugs/bug-resumed-viewers-bypass-report-limit.md), and the stall bound has priority. | Yes, for both bounds together |
| A transit failure loses frames if the detours are busy | [121 of 160 simulated failures](bugs/bug-open-backbone-issues.md) on full links, none with spare capacity. Capacity for failover is not reserved. | On full links, yes |
| A publisher's next edge is far from its registrars | 1,054 ms: [500 ms of detection, 332 to the quorum and 173 to the viewer](open-session-bugs.md). | The 505 ms, yes; the detection, no |
| A slow claim costs FLV viewers a group of pictures in a drain | Beyond 500 ms, [the held keyframe expires](bugs/bug-distant-handover-loses-pictures.md). Sending to both edges until the acceptance is not built. | No |
| RTMP, HTTP-FLV and WHEP viewers wait for a keyframe after a lost one | Up to one keyframe interval. [Their players present decode-only frames](flv-decode-only-frames.md). | Yes, without transcoding |
| They get late frames after an outage of their downlink | [Written bytes cannot be recalled](deadline-limits.md#bytes-in-a-tcp-connection). | Yes for queued bytes; no for lost ones |
| One late frame withholds the video until a keyframe | **Removed** for viewers that [catch up](catch-up.md): the longest freeze after a stall of 400 ms fell from 2,591 to 856 ms. | |
| A viewer with a round trip of 600 ms gets no frame | [It cannot tell that path from a queue of 600 ms](bugs/bug-distant-viewer-gets-no-frame.md), behind which every frame is late. | Yes, without synchronized clocks |
| Weak 4G on another continent | 91 to 97% with the catch-up, against 64 to 84% without; 98.5 to 99.97% with renditions. Three seeds. [Keyframes over 94 to 116 KB cannot arrive in time](last-mile-transport.md#the-bound-at-gru-behind-weak-4g). | For those keyframes and the frames behind them, yes |
| A client stays on UDP whose bytes are limited | It looks like a slow link. [Trying TCP](bugs/bug-rate-limited-udp-stalls-viewer.md) left 24 to 76% decodable on a link that was only lossy; a comparison of both is not built. | No |
| A control thread waits for a core | **Removed** beside four busy loops: a stall of 150 to 163 ms instead of 3.7 to 4.9 s. With ten it is 3 to 9 s, since [the shards get threads only by CPU time](inline-workers.md#a-control-thread-that-waits-for-a-core). | No |
| A join just after its site has left the stream | **Removed**: [within 400 ms instead of 1,050](lingers.md#a-return-that-waits-for-the-report-budget), in a unit test. | |
| Admission refuses viewers that fit | [2,400 of 2,400 instead of 2,358](predicted-admission.md#measuring-while-the-worker-fills), in one run each. | No |
| A slow RTMP backlog behind a proxy is played late | [Under 10% of spare capacity](deadline-limits.md#before-the-edge) it looks like a live source. | Yes |
| Rooms wait 1.5 s, and swipes broke `deadline` | See [join-time.md](join-time.md#where-a-swipes-time-goes). | No |
