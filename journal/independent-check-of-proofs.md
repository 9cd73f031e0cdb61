# Independent check of the impossibility proofs

A known issue that loses data or gives a wrong answer may stay only if no design can fix it. This check, which is independent of the code's development, read each such row of `baa362be` and its argument.
An argument by two indistinguishable executions holds only if

1. the component's inputs are equal in both, also those that it could ask for,
2. the rest of the system cannot avoid the bad execution, and
3. a promise demands the same action in the good one. A preference for availability is no promise.

The check was on paper; none of the remedies was built or measured for it. Rows that were being fixed at the time are left out.

## Proofs that hold

| Row | Remark |
| --- | --- |
| [A constant asymmetry, and delays that trade during a reboot](deadline-limits.md#clock-offset) | The readings are equal in both tables. A second path could bound the offset, but a site may have one link. It relies on the stated assumption that wall clocks step freely. |
| [Bytes written to an RTMP or HTTP-FLV player](deadline-limits.md#bytes-in-a-tcp-connection) | Holds for a queue and a suspended player, so the row cannot go. For lost segments the entry cites `stall`, which does not cover a viewer's downlink. The valid reason is that a missing acknowledgement does not tell a lost frame from a timely one. |
| [A snapshot of a one-node deployment; a reinstalled founding file](configuration.md#a-founder-that-loses-its-disk) | The node knows no peer to wait for, and a lone relay must start by itself. |
| [An undeclared rollback of every reachable node](incarnations.md#what-cannot-be-detected) | Refusing all tickets at each cold start would stop the superseded publisher, but generations could still repeat. |
| [A playlist at an edge of 0.3.1; a damaged value of 0.2.0](committed-positions.md#what-cannot-be-decided) | Released code and data cannot be changed. |
| [A jump of an encoder that is behind; a jump in B-frames](publisher-timeline.md#what-cannot-be-decided) | The second holds from 500 ms of reordering. From 250 ms it is a stated choice between a wrong timestamp and the path's share of the deadline. |
| [WHIP frames after the last packet](publisher-timeline.md#what-cannot-be-decided) | They were never ingested, so no promise covers them. |
| [A rotated replay is stretched](video-orientation.md) | The recording is right, and the players ignore the new matrix. The check agreed that only transcoding would avoid it, wrongly: Chromium's case has since been fixed without it. |

## Arguments with a hole

| Row | Hole | Remedy |
| --- | --- | --- |
| [A superseded publisher continues after a reset](incarnations.md#continuing-the-newest-broadcast) | Condition 3. It proves that continuing in A implies continuing in B, but no promise demands continuing with the same epoch. | Keep the ticket only if no log is lost. Otherwise refuse it, or issue the entry's own replacement ticket, which keeps the order and was rejected for making two recordings. |
| A reset ends broadcasts, and their unacknowledged segments are not uploaded | The same argument covers the live session, not the upload. | Store the uploads of a void ticket as a recovered recording, or under the replacement ticket. |
| [One of two sites misses its replacement](committed-positions.md#what-cannot-be-decided) | Condition 2. The cut-off site cannot decide, but the bad execution needs a change that the other site commits without `--force`. | Remove one of two members only once it has stored the version that removes it, or with `--force`, which declares that it never runs again. The proof covers the rest. |
| [A snapshot of a former sole member that had peers](configuration.md#a-founder-that-loses-its-disk) | Condition 3. A restart while every peer is down is a second fault, and the catalog already waits there. | Treat every boot as the boot of a copy: wait for one peer or `zephyr recover`. That also deletes the inode check. |
| With two sites, the playlist lacks the last acknowledged segments if the registrar fails | No proof: the fix was rejected for three round trips. One failure hides acknowledged segments from HLS, with status 200. | With two members, acknowledge once the position is committed, or commit the next position together with its entry. |
| A playlist at an upgraded edge changes during an upgrade | Without an upgraded majority, appending only and serving at all conflict, which holds. A segment that only 0.3.1 stores have is no such case. | Serve the committed prefix until repair has committed that segment. |
| [A slow RTMP backlog in whole frames](deadline-limits.md#before-the-edge) | Condition 1. A ping's reply waits in the proxy's queue in B, and not in A; ffmpeg answers pings. It holds for encoders that do not. The frames are timely by their arrival, so the promise `deadline` is kept. | Ping during a suspected backlog, and date frames by the reply's delay. |
| [A WHIP audio pause within a video pause](publisher-timeline.md#what-cannot-be-decided) | Condition 1. The `abs-send-time` extension tells a pause from a queue, and the edge does not negotiate it. It holds for senders without it. | Negotiate it, and measure the pause on the sender's clock. |

## No proof

| Row | Remedy |
| --- | --- |
| `viewer_count` includes prefetches and previews, although the API calls it live viewers. Its delay is documented, and no wrong answer. | Count only viewers that play. |
| Beyond 3,000 runs, a stream's positions are not committed, so its playlist can change. `docs/internals/catalog.md` states it, and the known issues do not. | Refuse such a listing without the partial option, or store the runs in pages. |

The other rows cost time, refuse a request or report a gap, or are defects of other programs.

## After the answers

| Row | Answer | Verdict |
| --- | --- | --- |
| The superseded publisher; the snapshot of a former sole member | Release 0.3.1 documents that tickets survive a restart without their disk, and that only a changed cell waits at a boot. | Both hold now. Those statements are in its `docs/internals/sessions.md`, so two promises conflict, and the rarer execution gets the wrong answer. |
| One of two sites misses its replacement | The change waits until both sites have stored its announcement, unless it is forced. | Holds. A first answer only refused the change while a site was absent, which left the time before that is detected. |
| The slow RTMP backlog | A ping to an encoder that has just finished makes its host reset the connection, which destroys the queued end of the recording. | Holds: the edge cannot tell that encoder from B, so the ping is no input that it can safely ask for. |
| Two sites' playlist, segments at 0.3.1 stores, the WHIP pause, `viewer_count`, 3,000 runs | Fixed, or refused without the partial option | |

The uploads of a void ticket have no answer. Those segments were never acknowledged, and their publisher is told.
