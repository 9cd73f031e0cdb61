# The independent audit

## Problem

The testbed's checker and the client library were written with the product. If they share a wrong
assumption with the relay, every scenario passes. The audit was written independently of the product, and
took no code from `src/testbed` or `src/client`. The promises that it checks are the five main ones,
the two session rules of `docs/internals/sessions.md`, "each sequence number once, as a frame or a gap"
(`docs/internals/native-protocol.md`), rising FLV timestamps and `onGap` (`docs/guides/clients.md`), and complete
listings (`docs/internals/storage.md`).

## Decisions

| Question | Options | Choice and reason |
| --- | --- | --- |
| Clock error | Synchronize the client machines and state a bound; or keep each stream on one machine | One process per stream. The error is zero, each stream's record is checked alone, and no record leaves its machine (about 500 MB each). The cost: every client is 2 ms from every edge, so the last mile is not audited. |
| Who reports identity | Trust `(epoch, sequence)`; or put the session and index in the payload | Both, checked against each other. FLV has no sequence numbers, and a relay that numbered frames wrongly would pass the first. |
| The native deadline | Judge what the edge sends; or what a client presents | What a client presents after the documented 490 ms check on the edge's ingest time, measured from the true send time. That tests the ingest time's honesty across hops. FLV is judged as sent. |
| RTMP acceptance | `Publish.Start`; or the first frame at any viewer | The first frame. It is a later time, so the rule is weaker by one path delay, but it needs no knowledge of when the edge claims. |
| Fault times | Log them on each machine; or derive them from the seed | The seed. Each machine notes when the round starts, within 1 s of the others, and the checker widens each fault by that. |
| A stale disk | Copy the directory; or hard-link the segment logs | Links, taken while the relay is down. A copy of 1 GB would have lasted longer than the fault. |
| A VM's own network stalls | Judge such a case by eye; or measure it | A probe connects to a closed port of each relay's machine. The kernel answers even if the relay hangs, so the probe cannot excuse the product. |
| Delay and loss on one machine | netem; the testbed's emulator; or a UDP proxy | A proxy of 100 lines. The kernel had no netem, and the emulator is not independent. It found violations 6 and 7; loopback alone found none. |
| The library's publisher | One audit session per attempt; or one per `zephyr publish` process | Per process. The command logs no epoch, and a frame in its pipe can go to either attempt. Its exit status 0 promises every frame, so the final replay must hold every frame. The audit follows each acceptance with a keyframe, as the library requires; ffmpeg in a pipe would not. |
| SRT | ffmpeg; or libsrt with an own MPEG-TS multiplexer | The multiplexer, since ffmpeg gives no send time per frame. |
| Memory | The audit's samples; or a separate run | A separate run without faults, because the audit restarts every relay each 10 minutes. Its limits were set before the first run. |

## Wrong guesses

- The first publisher closed its connection as soon as its edge was silent, as a good client does.
  The count of frames sent after a takeover was 0, so the exclusivity rule could not have failed.
  Now a failed session keeps sending for 10 s, and the report prints that count.
- The tests of the checker found two bugs in it: a falling timestamp hid a reordering, and an old
  session's last frame can arrive after the new acceptance, which made a switch look like a stall.
- Two facts needed for backfill were not in the documents: the stream id (the first 8 bytes of the
  name's SHA-256) and the segment's duration (the span plus one mean frame interval).
- "Other nodes' viewers stall for 600 ms": the checker had missed that the publisher's own edge died
  just before the viewer's last frame. With that corrected, the case did not occur.
- A partition's failed side was taken to be the one with fewer nodes. With a site of five nodes that
  blamed the product for 2.8 s stalls of cut-off RTMP publishers. Now sites are counted.
- The first soak run would have passed with a hung relay, whose memory is flat. It now checks health.

## The first two violations

Three runs had 8 relays and 36 video-only streams; the last two lasted 30 and 10 minutes and checked
12.7 million frames and 28,552 segments. The first, of 11 minutes on
`c7e428d` (topology seed 31, fault seed 311), checked 3.4 million frames and 7,637 segments. No run
found a violation of order, exclusivity or durability. Both findings were about keyframes: frames
kept flowing, but the viewer could not use them.

| | RTMP's first keyframe expired | A keyframe request was lost |
| --- | --- | --- |
| Promise | Follow a reconnect within 2 s | No stall over 1 s |
| Seen | 4 of 151 RTMP sessions, 11 viewers, 2.14 to 2.53 s | 3 viewers in 24 minutes: 1.001, 1.05 and 1.77 s |
| Record | `Publish.Start`, a keyframe, about 400 ms without acceptance, then gaps until the next keyframe 2 s later | The viewer's edge is killed; it resumes elsewhere within 160 ms with a gap of 1 or 2 frames and requests a keyframe; the publisher gets no request |
| Cause | The claim began at the first media, so the keyframe aged while the claim waited for round trips or a dead edge's lease | From reading the code, not from a trace: a request was sent once, to a directory parent that had just died, and the report to the new parent omitted it |
| Fix | `09a0f4a`: a ping is the client's round trip, and `Publish.Start` follows the acceptance | `5e2a46d`: repeat a recent request to a new parent |
| Afterwards | 0 of 603 RTMP sessions; slowest reconnect 0.94 s | None in 16 minutes with over 40 kills |

The second result is weak evidence by itself: the old code had 3 cases in about 40 kills. The
regression test in `tests/directory` is the stronger one. The audit's viewer requests a keyframe once
per gap; a client that repeated its request would have hidden this bug, and it was left as it is.

## With audio, TLS and sites of several nodes

20 minutes on `3670fb9`: 12 relay VMs in 7 sites (topology seed 61, fault seeds 611 and 612), 126
faults, 112 streams, 43.4 million frames, 99.96% on time with a healthy path. All 47,919 acknowledged
segments were replayed with a site down. A replay with a region down was stopped after 110 s,
incomplete and without a failure. Order and exclusivity held. Findings 1 to 5 are from that run, and
6 and 7 from later runs on one machine. Every cause was read from the record and the code; none was
traced inside a relay.

| | Promise | Seen | Cause | Fix |
| --- | --- | --- | --- | --- |
| 1 | "Delivery begins at a keyframe" | 71 gaps before a viewer's first frame | A joining node reports the frames from before its join as lost | Partial: `26b2513`. A late join still begins with a gap, now documented. |
| 2 | `single_publisher` | One viewer followed a reconnect after 2.62 s | Audio frame 1 overtook keyframe 0 at a node that had just joined, which then refused the keyframe | `6d090dd` |
| 3, 4 | `stall` | 1.10 and 1.42 s after a site paused; in the second, its two nodes paused 0.45 s apart | The keyframe request took about 500 ms, behind the directory's report budgets | `242ac9e`, `c8bdf16`, `6eff90e` |
| 5 | `stall` | 1.05 s for the library after its edge paused | The next site got the stream only after 805 ms | The same |
| 6 | `stall` | 1.05 s after a site of five nodes was partitioned | A regression of `395f435`: slower probes delayed the detection of isolation to 680 ms | `7f40a25`: 320 to 470 ms on the same schedule |
| 7 | `deadline` | 232 deliveries up to 1.25 s after the send, when an RTMP publisher's edge resumed after 4.8 s | The receive window was full, so the last frames waited at the sender and got new kernel timestamps | `fc4e0e8` |

The checker reported three more groups, which changed the audit and not the product:

- Four library viewers stalled for 1.08 to 1.21 s when a site of three nodes became silent. The audit
  had shuffled all nodes into their edge list, so they probably tried the same site again, at 400 ms
  per node. The list then got one node per site; it is shuffled again now that the library probes edges.
- In one second, 181 frames were late and five viewers stalled for 1.03 s, all on one client machine
  and all with an RTMP or FLV end. Two of the four client machines lost contact with the same relay
  then. An outage of the VM network is the guess; the probe was added to decide such cases.
- Two streams were under 99% on time in a local run whose clients got 10% of a core for minutes. The
  report now prints the clients' lag.

## An inconclusive run

18 minutes on `7f40a25` and `5060955`: 14 relay VMs, 110 faults, 37 million frames, no violation of
order, exclusivity, deadline or stall. Two mistakes in ending it left durability undecided. The
records were deleted with the machines, so neither explanation was confirmed.

- 29 `lost_segment` reports are all on the one client machine whose replay was killed at its limit of
  130 s; the other three needed 123 to 127 s. No listing omitted a segment, and no fetch failed.
- 22 `corrupt_frame` reports are one segment each of 22 streams. The clients were killed without
  flushing their records, so these are probably last segments whose send events are missing. No
  segment with a recorded digest, which includes every acknowledged one, differed from it.

The probe also counted each power loss as a second fault, so the stall rule skipped them. Since then:

- a record ends with a mark, and the checker rejects one without it;
- the probe discounts power losses;
- the final replay runs eight fetches per stream, not four, and took 64 s for 43,376 segments;
- `check` writes about 100 KB of evidence per flagged stream.

Neither report has recurred in 75,922 confirmed segments on VMs.

## With SRT and the library's publisher

Two VM runs (16 minutes on `c56131e`, 8 on `0fa33a3`) and 15 local ones (98 minutes) preceded the last.
Six of the local runs switched publishers every 3.5 to 7 s. The second VM run was clean.

| | Promise | Seen | Cause | Fix |
| --- | --- | --- | --- | --- |
| 8 | `deadline` | Seven viewers missed a video frame without a gap, after an SRT publisher's edge was cut off | The relay skips video after an unrepaired packet, and gave those frames no sequence number | `cb2c4d4`, for WHIP too |
| 9 | `single_publisher` | 2.2 to 2.3 s to follow a takeover, in three local runs | The viewer's edge fails at the takeover, so it misses the first keyframe of a publisher that takes no requests | Partial: audio follows at once (`6aec9cf`). Sending the undecodable video would satisfy the rule and show no picture, so the limit is documented and the rule kept. |
| 10 | `stall`, `deadline` | Four stalls of 1.2 to 1.6 s; 30 frames 501 to 549 ms after their send | One VM had about 17 network stalls of 0.15 to 1.3 s, which the probe saw. The stalled stream and 24 of the frames were published there. | None in the product. The audit's client kept only four clock samples, which let an uplink queue into its ingest times; it now keeps the tightest bound. |

Two stalls of 1.18 s were the checker's error. An SRT publisher's own edge had stopped, which falls
under the 2 s rule, but its session had ended 41 ms before the viewers' last frame and was not found.

After finding 10, subtracting the probe's measured delay from a frame's age was proposed, since the
promise counts from ingest. An independent review refused it: it passes frames that the present rule fails.
Violations carry the probe's delays as a note.

## The run that confirmed finding 9

31.7 minutes on `339e856`: 11 relay VMs (topology seed 163), 191 faults, 54 streams, 29.9 million
frames. Three of 20,017 viewer reconnects took 2.4 s. The checker reported no violation, and that was wrong. It
subtracted the sum of all lags of the clients' process from a duration over its bound, and one client
VM lost 18% of its time to its host. A second check without the subtraction flagged 65 deliveries and
three viewers of one reconnect.

The reconnect was finding 9 again. Its gap reports show that the viewers waited about 2.4 s for the
second keyframe. 25 short lags added up to 0.73 s, but none of them delayed that keyframe, which
follows a fixed schedule. Now only the two longest lags count, one for each end, which gives 2.2 s;
and every duration that needs the subtraction is listed with its evidence. On the 15 local records
the new rule found one more case of finding 9 and nothing else.

Ten of the 65 deliveries pass the new rule too. The other 55 were on the starved VM, whose second
evidence exceeded the limit of a fetch; it was released before that was noticed. Read the result of
a fetch before releasing a machine.

Before the run, 30 s of probes and CPU load screened the machines, and two relay VMs with 4 and 6%
steal were replaced. The client VM showed 5% and was kept, which was a mistake.

All 39 stalls over the 400 ms target had one relay at an end, whose machine took up to 113 ms to
answer the probe in that second. Twelve of the 14 gaps at restarts are one SRT reconnect whose first
keyframe expired.

## Directed runs

Random switches met finding 9 once in 30 minutes, too rarely to judge a fix. Three workloads were tried
on the unfixed code, all on streams without audio:

| Workload | Reconnects over 2 s |
| --- | --- |
| `--directed`: a switch from 0.6 s before to 0.2 s after each fault; links of 70 to 130 ms between regions | 0 of 1,612. Viewers changed edges before the keyframe expired. |
| The same with only pauses and site partitions, 0.15 to 0.55 s after the switch; links of 140 to 170 ms | 13 of 2,143: 10 native viewers, 3 `zephyr watch -o` |
| `missed_keyframe.py`: the viewers' only edge pauses until the keyframe has expired | All five kinds of viewer |

The second workload changes constants in `schedule.py`, `broadcaster.py` and `link_proxy.py`.

| | Promise | Seen | Cause | Fix |
| --- | --- | --- | --- | --- |
| 9 | `single_publisher` | Above | Above | Partial: `e0de62f`. In four runs of the second workload, 9,571 reconnects: none over 2 s for native viewers with decode-only frames (199 chains verified), 15 for `zephyr watch -o`, 13 for native viewers without them, 1 for HTTP-FLV. |
| 11 | `stall` | 1.04 and 1.09 s in the second workload, at or just beyond the assumed 170 ms to a quorum | A publisher's site that could send but not receive asked for longer leases as its links failed, so the next claim took 0.87 and 0.96 s | `087fb07`: at most 0.53 and 0.69 s with the same seeds |
| 12 | `deadline` | 2 and 9 last frames unreported, in 188 broadcasts that ended at a fault | The viewer changed edges as the broadcast ended | `7f8be8e`: none in 296 |

- The guess that finding 9 needs a failure of the viewer's own edge was wrong. The HTTP-FLV viewer's
  edge was healthy, and a transit site paused at about the time that the keyframe passed it.
- The workload's native viewers now set `accepts_decode_only_frames`, as the browser does. Earlier runs'
  viewers did not, and such a viewer remains only in the directed runs. `zephyr watch -o`, RTMP and
  HTTP-FLV stay in every run under the unchanged rule, so a random run can still fail.
- The checker had accepted any new epoch that starts at 0, and so could not see finding 12. A frame
  that any viewer received was ingested, which gives the new rule its expected frames. Applied to
  takeovers on `d747c2c`, it flagged 31 of 3,502: 1 or 2 frames still in flight, or 9 to 16 that a
  partitioned edge had delivered only locally. The promise excludes those sessions.
- Three runs reported crashes, lost segments and stalls of 7 s, or did not start. An interrupted audit
  had survived in each output directory, so two clusters shared their disks and pid files; the logs had
  over 450 refusals of a locked directory or a bound port. Alone, the same seeds showed none of it.

## The last run

`docs/guarantees.md` has its figures. It was the only VM run on `914dbee`, and its seeds were chosen
before their schedules were generated. It is weaker than the previous run in two ways: it had 36 streams
instead of 54, to fit relays of 2 cores, and no replay with a region down. That it did not meet finding 9
says little: the directed runs suggest a chance of a few percent per run.

One relay VM was replaced beforehand for 2% steal, after which all were under 0.4%. Under the real
load they had 2 to 7%, and one had 16%, so a screening with pure CPU load predicts little. The probe
saw no unscheduled outage, and no client process lagged for more than 3.7 s in all.

The six frames that needed the lag subtraction reached two viewers while all clients started at once.

## Memory

One hour on `3670fb9`, with 19,068 stream names and 153,000 served clients. Descriptors, threads and
disk use were flat. The heap was not, and two of six relays exceeded the limit:

| Cells in which the relay is a registrar | Heap in the second and the last quarter, MiB |
| --- | --- |
| 0 | 25.9, 27.3 (27.3 in the third) |
| 1 | 27.5, 29.9; 26.9, 28.8 |
| 2 | 27.5, 30.2; 28.8, 33.0 |
| 3 | 28.3, 33.5 |

The first guess was a leak, since the relay without a registrar grew too. heaptrack, over 971 names,
found none. What remained was the epoch of each name, which exclusivity needs forever; its extent
index entry, which lasted two hours whatever the retention (shortened by `e604ab0`); the open log
file's summary; and buffers at their largest size. heaptrack needs a binary without mimalloc, and it
deadlocks in `dlclose` unless NSS's modules, which libsrtp uses, are preloaded.

On `339e856` all six relays stayed within the limit. The one without a registrar had quarter medians
of 34.8, 35.6, 37.2 and 38.0 MiB: 2.4 MiB from the second to the last, against 1.0 on `7f40a25`. That
is traced in [heap-growth.md](heap-growth.md).

## Not done

- The library's own handling of decode-only frames under the checker: `zephyr watch -o` declines them.
- WebRTC, HLS and the browser under the checker; clock drift; a slow last mile; load near a relay's
  capacity.
