# One publisher per stream: a max-register with leases

## Problem

A phone reconnects at a new edge while its old edge still looks alive. Exactly one session may be
accepted, viewers must follow within 2 s, and a registrar may come back with an old or empty disk.

## Options

The first three were rejected on paper, not built.

| Option | Why not |
| --- | --- |
| Raft per cell | An election timeout of ten round trips is 2.5 s here, and Raft trusts its disk. |
| CASPaxos per stream | One more round, and two reconnects duel. We need no agreement on a sequence: the highest epoch simply wins. |
| Fencing at the receivers, no leases | A cut-off edge keeps serving its own viewers from the old session. |
| **Quorum max-register, votes backed by leases** | Chosen: a claim is one round trip and one sync; two with a live old holder. |

Leases are per edge and registrar. Per stream, a cell with 62,500 streams would handle 625,000
heartbeats a second at each member; per pair it handles ten for each edge that has a publisher.

## What the first design missed

**Reading a quorum is not enough for a ticket.** The design issued `highest generation + 1` after a
read. Two starts that read before either claims get the same generation, and the random nonce
decides, so an abandoned start can beat a later one. A ticket now reserves its generation at a quorum.
That is still one round trip when the first answers agree, and two when requests that reached only a
minority have left the counters uneven (`ReservesTheGenerationOfATicketAtAQuorum`).

**Votes need a grant, not only a boot id.** A registrar forgets an edge 5 s after its lease. If the
edge then returns, the same boot would renew a lease for votes that it no longer tracks. Each
period in which a registrar remembers an edge therefore has a number, and a new one voids the votes.

**Someone has to end a dead publisher's stream.** One registrar cannot tell a dead edge from its own
partition, so ENDED takes a quorum that has seen no holder for 10 s.

**Membership change.** A step adds or replaces one member, and the new member goes through the same
silence and recovery as a rebooted one, so a replacement is no worse than a lost disk. Every message
carries the membership, so a node with an old topology file follows. Joint consensus would allow
larger steps; nobody needs them.

## Evidence

A regression test proves nothing until it has been seen to fail. `tests/session/check_mutations.py`
patches each shortcut into a copy of the sources: the nine from the model check, no drift allowance,
and no ticket reservation. All 11 are detected, each by the test named for it.

Random schedules (`random_fault_test.cpp`: 5% loss, 10% duplicates, delays up to 3 s, clocks 4.6%
apart, stale disks, a replaced member) check after every simulated millisecond that no superseded
session holds a lease. The whole stack is covered in [fault-campaign.md](fault-campaign.md).

## A publisher that leaves during a lease lapse

An end-to-end test on two starved cores recorded four streams without their last 0.1 to 2 s. Pausing the ingest
site across the end of a broadcast reproduced it: 93 of 150 frames were recorded, and the other 57 counted as
unleased. Held frames were admitted only by a later frame, so a close discarded them. None had been acknowledged,
but an RTMP publisher cannot send them again. The close now waits up to 2 s for the leases, and all 150 are
recorded. A takeover in that time still discards them.
