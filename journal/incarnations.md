# Incarnations: lost and restored registrar disks

## Problem

After a cell had lost its entries, two guesses kept the order. The [generation floor](generation-floor.md) jumped to the wall clock, and a sole member asked
the reachable stores whether a ticket was superseded. Each had an expected failure: a generation fell while the clock was behind, and a superseded ticket
resumed when no reachable store had the later broadcast. Both reorder a replay. A cell of three with two stale disks made no check at all.

## Design

Two questions were mixed up: which generations are unused, and which tickets are still the newest.

- **Unused generations.** Every cold start opens the next incarnation, as a Raft election opens a term. That needs no detection, so it also covers a
  rollback that nobody notices, back to the previous cold start. The incarnation is the high part of the generation, so tickets, frames, segment ids and
  relays of 0.3.1 carry it unchanged, and it spreads as the existing floor.
- **Valid tickets.** They are valid if the intact disks intersect every quorum. Disk counters that other nodes have stored decide that. Otherwise one
  number per cell makes all earlier tickets void.
- A claim needs a first vote from a member that knows its reservation. That refuses the tickets of a deployment whose every disk was erased.

## Options

| Option | Result |
| --- | --- |
| Keep the search of the recordings, and resume a ticket that they show as the newest | Not built. Running broadcasts would survive the loss of a sole member's disk, but a later broadcast that was not recorded, or whose store is down, would be missed. |
| Raise the incarnation only at a detected loss | Not built. A lone relay that is restored from a backup would repeat generations, which the wall clock had prevented. |
| Always require the command | Not built. Replacing the disk of a sole member, or a damaged database on a lone relay, would need an operator although every node can be asked. |
| A default number for the command | Not built. Two recoveries that reach disjoint survivors would both choose 1. |
| A random disk id beside the counter | Not built. A witness that was down has the old id, and ids have no order, so an intact disk would look lost. The id is the node's, and each recovery adds 2^32 to the highest witnessed counter. |
| The counter in every renewal | Not built: 18 bytes in the most frequent message. Announcements go to 16 nodes per 100 ms instead, and stop when the cell is idle. |
| Only the members as witnesses | Useless for a sole member, and for a restore of the whole cell. |

The first version evaluated the counters only before the first vote. `ClosesSupersededSessionOfAnEdgePausedDuringARestore` failed: the only witness was
paused then. A sole member now withholds its announcement from a node, and serves none of its heartbeats, until the node has answered. Larger cells do not
use late answers, because a peer's counter of a later boot cannot be told from one that was rolled back.

A lone relay with a damaged database has no witness of its incarnation, so a second file beside the database holds the floor.

**Cost.** Each node commits its records once per second while a registrar is busy.

## Continuing the newest broadcast

The first version voided every ticket at a reset. That ended the cell's running broadcasts with their unacknowledged segments, where 0.3.1 had resumed them. With one or two sites, one disk is a quorum.

**What is impossible.** Take a sole member that stops answering P1's edge. In history A it has crashed. In history B it is cut off from all other nodes, waits out the lease, accepts P2 at its own edge, and then crashes.
It must accept P2, because B looks to it like the death of the others. With its disk gone, every other node and P1 have seen the same in both. Whatever lets P1 continue in A therefore lets a superseded P1 continue in B.
So the aim is that B needs the loss of every node that could have known of P2.

| Option | Verdict |
| --- | --- |
| Keep a session whose lease outlasted the last witnessed counter | It fails in a busy cell, where other names raise the counter. |
| The client requests an ordinary ticket | The last publisher to reconnect wins, which may be P1. |
| The same, only if the name has had no ticket since the reset | The first one wins, and P1 then blocks P2. |
| A replacement ticket between the void generations and the new ones | Keeps the order without stored state. But one broadcast becomes two recordings, and clients of 0.3.1 still end. |
| Search the recordings, as 0.3.1 did | Misses every P2 that was not recorded, or whose store is down. |
| Edges keep every name for good | Unbounded, and a bound by generation fails: generations are per name, so one name with many starts would void all others. |
| **Edges log what they have accepted for a bounded time, and a reset reads all logs** | Chosen. Only it was built. |

The edge that accepts a session is the one node outside the cell that always knows of it. Two durations make the bound safe without a clock. P1 counts as running for 15 minutes after its last lease, in memory only.
P2 was accepted after that lease, and its record stays for 30 minutes of uptime, on disk. So P2's record outlasts P1's running state.

- A member's own edge fails with the cell, which is half of all publishers with two sites. It copies its log to two other nodes. Without the copies, `ResumesTheBroadcastOfALostMembersOwnEdge` is refused,
  and `RefusesALapsedSessionThatWasSupersededAtALostMember` is history B without any partition of the member.
- A session stops counting as running only when a quorum has answered its release. Taking a release under a valid lease for that was a wrong guess: a client can leave an isolated edge before the lease ends.
- A member that keeps running through a reset learns of a surviving ticket from the claim, which repeats another member's answer. Sending it all survivors would be a burst of about 25 MB for 250,000 streams.
- Such a member used to revoke its votes for void tickets, which closed the survivors. Only a sole member does now; any other quorum has a member that has recovered since.
- The log is written after the acceptance, within 100 ms and one sync, so a claim takes no longer.

The [independent check](independent-check-of-proofs.md) asked why P1 must continue in A at all. Release 0.3.1 documents that it does ("Tickets from before the restart stay valid"), so refusing would break its users at every
disk replacement with two sites. A replacement ticket would change only the epoch's number: in B, P1's later frames would still reach viewers after P2's acceptance.

A lone relay that loses its disk still refuses every ticket. There, A and B differ only in what that disk held, without any partition, and we refuse.

### Why it was removed

Release 0.5.0 refuses every ticket at a reset, and has no acceptance logs. One publisher at a time is the product's promise, and resuming without the disk was only 0.3.1's behavior.

The remedy "keep the ticket only if no log is lost" keeps none. A lost quorum is itself a set of edges with lost logs, and it could have accepted P2 while it was cut off:
`RefusesATicketThatTheLostMembersSupersededDuringAPartition`. Copying a session to another node before its acceptance would close that, but then the survivor of two sites could accept nobody.

## The segments of a void ticket

A publisher whose ticket was refused ended with its backlog: everything since the outage began.

| Option | Verdict |
| --- | --- |
| Store them in the broadcast | The ticket may have been superseded, so they could be frames that must never be replayed. |
| The client starts a new broadcast with them | It would supersede the rightful publisher, and date old media as new. |
| A request that uploads without a claim | A stopped or superseded publisher could use it too. |
| **The refusal leaves the channel open for uploads to a recovered recording** | Chosen; only it was built. The registrars have then checked for a stop and a successor, and the client's backfill is reused. |

The upload delays `handle_finish`, so the state `recovering` tells an app at once to start its next broadcast. A claim with an expired token gets no upload: such a token proves only a running broadcast,
and any old ticket could otherwise push other recovered recordings out of their size limit.

## A newcomer and one lost disk

A simulation replaced `b` of {a, b, c} by `d`, rolled `a` back before `d` had recovered, and restarted all nodes. One lost disk is a minority, so the tickets stayed valid, but an entry of {a, b} was on no member.
A member without a counter now counts as lost if another one is, and a member erases its counter when it leaves. The cell then resets, and the running broadcasts survive as above.
Merging from removed members would avoid the reset, but only while they run, so this rule is needed in any case.

The price showed in seed 6 of `zephyr simulate --topology-changes`: a full disk delays the newcomer, one other disk is erased, and the reset refuses the ticket of a broadcast that does not survive it,
although the removed member still runs. That seed passed before this rule.

| Remedy | Verdict |
| --- | --- |
| Merge from the removed member | Not built. Every message would name the previous cell, and the cold start would have a third kind of peer. |
| Always add the successor first, and remove the member in the next step | Moving three members took over 12 s instead of 7, and with a dead member the sessions lapse until the successor votes. |
| **Only a cell of three whose members all vote grows first** | Chosen. With four members or more, a newcomer and one lost disk are no quorum, so direct replacements are safe there. It costs one more step for each change. |

That alone left 5 of 100 other seeds failing: the planner replaced a running member while another was recovering from its lost disk. It now waits for that one. Seeds 1 to 120 pass; before both rules, 11 of seeds 7 to 106 failed.
If the replaced member is down, a further lost disk is a second fault. The cold start [now asks that member](bugs/bug-cell-reset-although-the-replaced-member-had-its-entries.md) when it returns, which needed no change of the other messages after all.

## Names of an added region

They are the only names that change their cell. The survey used to hand over moved entries after a stop of every relay. `EntryImport` now runs the recovery's paged
transfer against each former home while it keeps voting. A member answers a page only once the leases on its names have ended, so no further protocol fences the old cell.

## What cannot be detected

Let history A end at a state S of all disks, with a ticket T the newest of its name. Let history B continue from S: T is superseded, and then every
node that has stored anything since is restored to S or is unreachable. After the boots, the reachable nodes have the same disks and get the same messages in A and B,
and a clock that may step tells nothing. A deterministic cell does the same in both. In A it must resume T without a command, because that is a restart with intact
disks. So it resumes T in B. For the same reason it opens the same incarnation in both, which repeats generations if B had a cold start after S. Only an input from outside,
the declaration, separates the two. A witness writes its record within 1 s, so a power loss of every witness within that time has the same effect on the last commits.

Release 0.5.0 makes two more inputs differ. A data directory whose stored configuration has another inode is a copy, and counts as a lost disk. A sole member waits for one other node's answer.
So does one with [a replaced commit count](bugs/bug-incremental-or-declared-restore-omitted-segments.md).
So does one whose files were [overwritten in place](bugs/bug-restore-in-place-went-unnoticed.md).
That leaves a rollback of the block devices of every node that answers. The kernel's boot id and the mount's id could prove that none has happened, but the service manager gives each start new mounts, and a volume can be replaced without a reboot. Refusing all tickets whenever every node has restarted would stop P1 there too. `experiments/void-tickets-after-every-full-restart.patch` does that in deployments of several nodes.
It is not applied, because it breaks a promise after an ordinary fault: that a native publisher's backlog is uploaded after a reconnect. With three relays killed and started during a broadcast of 225 frames,
the replay had 30 and the publisher was rejected, against 225 without the patch (one run each). Five session tests fail too, and with one node still down the reset would wait for the operator.

## A restore of only the metadata

The proof does not cover it: the later recording is still on a disk, and 0.3.1 found it. A review showed that the first version resumed a superseded ticket there.
The metadata store now counts its commits in the database and in a file outside `metadata/`, and reports a lower count as the same loss as damage. The floor's file has moved there too.
The file is written after the sync and is not synced itself, so it is a lower bound and a claim still costs one sync. A power loss can make it stale, which hides only
a backup from the last seconds before that.

| Option | Result |
| --- | --- |
| Compare with the highest recorded generation | Not built. It names no cell, another name may have a higher one, and a broadcast need not be recorded. |
| Move the existing `commit-count` file | Not built. A lower count there sets the database aside, which would discard the catalog that the operator has just restored. |
| Let a registrar witness itself in a second store | Not built. A witness writes once per second, so it would miss the last commits before a crash. |

## Tests

`ColdStartTest`, `CellResetTest`, `LostQuorumTest` (stale, empty and damaged disks on two and on three members), `SoleMemberTest`,
`RandomFaultTest.KeepsOneLeaseHolderAfterLostQuorums`, the simulator's `ReplacedRegistrarDiskTest`, and `tests/e2e/test_lost_quorum.py`.
`check_mutations.py` removes seven parts of this design and the import's wait for leases, and a test fails for each.
