# The publisher on a bad uplink

**Problem.** `bad-uplink.toml` (3.1 Mbit/s, 60 ms), before this work; percent decodable, and sessions:

| Dip from 4 to 1 Mbit/s | 2.8 Mbit/s | 300 ms stalls |
| --- | --- | --- |
| 16.5, 2; nothing for the 44 s after the dip | 0, and no audio | 96.5, 11 |

The publisher judged congestion by the bytes that the kernel had accepted, which hid the kernel's and the network's queues. It
dropped audio with the video, and its backfill filled the same queues. The guess that backfill causes the long outage was right:
without recording, the released publisher recovers from the dip (100%).

## A queue above the socket

TCP cannot recall bytes, so `TcpUplink` keeps frames in a queue and gives the socket one round trip plus 80 ms. The rate comes from
the kernel's acknowledged bytes, which needs nothing from an older edge. Priority is a matter of admission and not of order: audio
behind a keyframe is younger than the keyframe, so it is on time whenever the keyframe is.

| Step | Dip | 2.8 Mbit/s: video, audio |
| --- | --- | --- |
| Queue, deadlines, and eviction of queued video by a keyframe | Recovers, but loses a group of pictures at 10, 30 and 41 s | 45, 97.3 |
| Restart of BBR every 8 s; deadlines that end at the expected keyframe, in place of eviction | Nothing lost outside the dip | 79, 100 |

The two changes of the second row were measured together; the first column shows only the restart, as the uplink is not
overloaded outside the dip.

- **ProbeRTT.** The losses at multiples of 10 s were BBR's 200 ms with four packets in flight. At 80% load, that backlog lasts for a
  second, and the next keyframe is late. Selecting Reno and then BBR resets its timer. CUBIC has no such pause but fails at 1% loss.
- **Wrong guess:** that the restart is free. BBR then keeps the least round trip of the whole connection: after a step from 40 to
  260 ms, 34% was decodable. No restart while the round trip is raised, with samples of at least a round trip, gave 82%.
- **Eviction** alternated between full and empty groups of pictures: a keyframe that just fits leaves no time for its followers.
  Predicting the keyframe needs no access to the queue, so it works for QUIC too.
- **Selective acknowledgements** are counted in segments. Multiplied by the MSS they overstated the delivery of small audio segments,
  and gave round trips of 0 to 10 ms on a 100 ms path. They now count as their share of the unacknowledged bytes.
- **Keyframe requests** under overload gave 47% (QUIC) and 54% (TCP) of the video; at most one in 3 s gave 71% and 73%.
- **Not built:** uploading only the dropped frames of a segment. It would cut the backfill at 2.8 Mbit/s from 100% to about 25% of the
  source, but the edge would have to hold partial segments for minutes.

## Over QUIC

The transport drops by the deadlines that `SendPolicy` gives it. Its first result was far below TCP's:

| Step | 2.8 Mbit/s | After the dip, with recording |
| --- | --- | --- |
| As built for viewers | 8% | Never recovers |
| Under overload, parity only above a 2% risk; overflow is not random loss; a started frame may use the time up to its expiry | 69% | The estimate stays at 1.7 of 3.7 Mbit/s |
| A 200 ms sample beside the 40 ms one; probes during backfill | 64% | Recovers at the first or second keyframe |
| The parity limit from 75% load on; a sample's jitter term is at most its first packet's delay; probes at 3 times the estimate | See `docs/guides/client-library.md` | Before it, 3 of 9 dips cost a group of pictures more than 3 s later |

Near the deadline each frame got two or three parity packets even without loss, which lengthened the queue for the next frame. The
stuck estimate was a feedback loop too: a wrong rate causes prediction errors, those count as jitter, and the jitter is added to the
duration of each sample. `last_mile_simulation` showed no change for viewers beyond its noise, except that the bounded jitter term raised
its `4g-dip` rows by 4 to 9 points.

## A dead edge or a stalled radio

| Option | Assessment |
| --- | --- |
| A longer silence timeout | It must exceed the stalls, and a hung edge costs that much more. |
| The kernel's acknowledgement of the ping | Proves the radio for a paused process, but says nothing about a dead host. |
| Probe another edge once a ping is 40 ms overdue; fail over only after its reply (chosen) | The probe's handshake is the one that the failover needs, so it costs little time. |

The stalls then caused no new session, in place of 10 in a minute. `edge_failover_stall_ms` in `edge-pause` was 600, against the
568 recorded earlier.

With 3% loss, a twice-lost TCP segment still looked like a dead edge: 3 sessions in a run. A socket that has a hole in either direction,
and has recently heard from its peer, now postpones the verdict: 1 session in each of five runs.

## Checks

| Run | Result |
| --- | --- |
| `edge-pause`, `node-faults`, `publisher-switch` | Every promise held; `edge_failover_stall_ms` 600, 43 and 0 |
| `site-loss`, twice, both with a saturated harness | 513 and 591. The first run also had a stall of 1.8 s and broke `deadline`; the second held every promise. |
| `edge-pause` with a fifth of the clients, all on QUIC, twice | 538 and 609. `deadline` failed at `gru` with 99.0% and 98.1%; the cause was not found, and the same reduced scenario was not run on TCP. |
| Profiles that were not used in development | Dip of 5 to 1.4 Mbit/s with 0.7% loss: 100% on QUIC, 92-100% on TCP. 3 Mbit/s with 0.5% loss: 67-72% and 76-88%. |
| The bad uplinks on a host with a load average of 118 | Not a measurement, but QUIC fell further than TCP: 16-43% against 93% after the dip. |
