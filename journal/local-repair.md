# Repair around failures

## Problem

Link state reaches the sources 200 to 400 ms after a failure. Everything sent until then is lost unless
the node before the failure acts, and `max_freeze_ms` counts to the next scheduled keyframe, so a single
lost frame fails it.

## Detour and replay

After 60 ms without acknowledgement progress the upstream node detours new packets and replays the
unacknowledged ones. The channel keeps them too, so a false suspicion costs duplicates and no frame. An
earlier interface let the channel abandon replayed packets; nothing used it, and it was removed.

`overlay_simulation` on `transit-failure`, with only its two link failures, seeds 1 to 3:

| Variant | Viewer-frames lost | Longest stall, ms |
| --- | --- | --- |
| `--no-local-repair` (source repair stays on) | 1,408, 2,154, 1,351 | 793-800 |
| With local repair | 0, 0, 0 | 285-386 |

## Frames that die inside a site

Link failures then lost nothing, but killing the hub of `transit-failure` still did. A packet trace in the
simulator showed the pattern: the hub had acknowledged a packet, lost it on its 78 ms link, and died in
the 165 ms before the retransmission. The egress node's request to the source cannot help: the failure is
known at a frame age of 270 ms, and the round trip on the detour takes 250 ms. A second pattern was a
last-chance retransmission that was sent to the hub just before its death.

| Option | Verdict |
| --- | --- |
| Request a frame from the source as soon as a later one arrives | Rejected on paper: every ordinary loss resends a frame end to end, 30% more traffic on `steady`. |
| Light parity on long links | Built; no measurable gain. See [loss-recovery.md](loss-recovery.md). |
| The upstream node retains acknowledged packets and replays them around the site | Chosen. No traffic until a failure. |
| A last-chance retransmission also takes a second path | Chosen where that costs at most 3%, and after long bursts. |

`overlay_simulation` on `transit-failure`, with only the site failure, seeds 1 to 40:

| Variant | Frames lost, per egress site | Runs with a loss |
| --- | --- | --- |
| Before | 202 | 38 |
| Second path only | 146 | 36 |
| Retained replay only | 50 | 26 |
| Both | 19 | 11 |

Over 99% of the retained packets have arrived, so they travel at storage priority. The first version
replayed them along the usual detour, which may lead back into the dead site, and to every site beyond it.
It now avoids the site and drops the subtrees whose link is too short to have been waiting: with a
loss in 5 of 10 runs before the pruning and 4 of 16 after it. The remaining losses are useful packets
that wait 40 to 70 ms behind the rest of the replay on a 400 Mbit/s detour.

A first batch of 16 seeds suggested that the second path gained nothing, and it was nearly removed. That
batch ran with the light parity on, and was too small.

## The remaining losses at a site failure

One real run in three still lost a frame and froze for 1,237 ms. The keyframe after the gap was not slow:
`max_freeze_ms` counts to the next *scheduled* keyframe, so the only remedy is to lose nothing.

Whole runs gave too few samples. We forked a warmed-up simulation every 230 ms, killed the hub in the
child, and printed every transmission of each lost frame. The traces showed four causes:

1. The hub had lost the packet on its 78 ms link. The useful copy then waited 50 to 180 ms behind the
   rest of the replay.
2. The hub had lost it on a short link. The retained copy, at storage priority, waited 40 to 140 ms behind
   the replay of unacknowledged packets, which had later deadlines.
3. The packet had reached the hub as a retransmission, but its retention ran from its first transmission.
4. The packet was offered to a second path in the iteration in which its channel became suspect. The offer
   was dropped because "it is replayed anyway", and the replay skipped it as already offered.

| Variant | Kills that lost a frame |
| --- | --- |
| Before | 16 of 48 |
| Light parity for transit packets on long links; replay newest first (1) | 4 of 128 |
| And retention restarts at a retransmission; offers do not block the replay (3, 4) | 6 of 160 |
| And the newest 60 ms are replayed as media (2); chosen | 0 of 160; with new seeds 0 of 96, and later 2 of 160 |
| The chosen variant, oldest first | 1 of 160 |
| The chosen variant without the parity | 77 of 160 |

Causes 3 and 4 are rare at a kill; pauses of a node went from 2 of 128 to 0 of 160. The parity adds 0.4% to
all link traffic. It is off under stress and on links over 70% full, where a site failure still loses frames.
The last two losses, both of one seed, were unacknowledged packets whose detour came too late; one had waited
over 100 ms for its first link.

We had rejected light parity above for having no gain. By its sizing rule, that experiment can hardly have sent
any: it allowed three parity symbols per expected loss, 1.5 per block at 0.3% loss, and sent none if a
block needed more. We had not looked at the parity counter.

## Found on the way

A graft kept forwarding to a child that the packet's own route already named, so new subscriptions
crossed their last link twice for some seconds. The graft now skips those children.
