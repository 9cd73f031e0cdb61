# Storage on its own thread

## Problem

`Storage` ran on the control thread, so every encoded segment, checksum and chunk stood in line with live
frames, leases and routing. `segment-log.md` had answered that with pacing: segments that ended together
were encoded at 400 MB/s. That is below what one node records, and it did nothing for repair or replay.

## Design

`StorageActor` wraps the unchanged `Storage`; `StorageClient` is the control part's side of two mailboxes.
`StoragePort` is a third user of `PacketForwarder`, beside the shards and the control part, so chunks
go between the actor and the shards directly.

| Synchronous call | Now |
| --- | --- |
| `start_recording` | A pure function of configuration and topology. Both sides evaluate it; the view is queued first. |
| `upload_segment` | The rejection is an event, ignored if the publisher has closed. So is an acknowledgement. |
| `has_pending_segments` | The actor returns the queue position that it has reached, behind its events. A stop waits for that position, also after it has abandoned segments, so that `segment.lost` is still sent. |
| `get_highest_generation` | An atomic, stored before the packets and events that confirm a segment leave. |
| Status, health | The actor's last state. `/metrics` passes through the storage thread as a task, and `/healthz` does not. |
| Metadata callbacks | They run on the control thread, which queues them for the actor. |
| Network view | A copy for each version; path delays follow the published routes. |

Only a message's first fragment names its service, and reference frames use the storage traffic class too.
So the port sets the top bit of its message ids, and the control part clears it. An old relay sets it at
random; each reassembler passes the other's messages on.

The encoding pacing is deleted. The pacing of chunks stays, because it also protects link buffers and shards.

## The overflow rule

Blocking the control thread would defeat the purpose, and dropping a frame loses part of a segment unless
the client is native. So a full queue sends the publisher to another edge, and keeps its admitted frames.

| Version | Result in the fault campaign, with a limit of 50 KB |
| --- | --- |
| An upload at a full queue closes its publisher | Livelock: the backlog that a client uploads after each reconnect filled each new edge, and the close discarded the acknowledgements. |
| Uploads, messages and replay requests are refused from half the limit | Seed 904 of 1,000 failed: a replay's own fetches reached that half. |
| Replay requests are refused only at the full limit | 1,000 seeds pass. |

## Collapse after a backlog

At 2.4 Gbit/s, about half of the runs ended with an acknowledgement p99 of 35-59 s, 3.5 GB of memory and hundreds
of dropped segments. The actor executed its whole queue in one iteration, and a call window advances once per
iteration. So a backlog lengthened the iteration, fewer bytes left, and each new segment needed fresh pages. The
kernel's page clearing was 53% of the thread's samples, at about the ingest rate, so the backlog stayed. Calls
timed out behind the thread itself and shrank the window, and one iteration's writes exceeded the disk queue.

- Frames, uploads and stops now wait in a second queue, of which an iteration executes 4 ms. Everything else
  overtakes them. A fixed encoding rate was not restored, because it also limits a thread that is fast.
- Messages are dropped by the bytes that the actor has not received, so a frame backlog drops no response.
- A segment beyond `max_pending_bytes` is retried while the disk is writable. At 64 MiB of those the second queue
  stops, and the overflow rule bounds the memory.

To force the transient, the storage thread got `SCHED_IDLE` beside a busy loop, from 4 s after the launch. All
runs had 8 cores of a machine with a load of 29-44.

| 2.4 Gbit/s | `ack_ms_p99` | Retries | Dropped segments | Peak memory, MB |
| --- | --- | --- | --- | --- |
| Before, starved for 3 s | No acknowledgement in 10 s | 986 | 50 | |
| After, starved for 3 s | 2,080, 2,342 | 0 | 0 | 1,494, 1,975 |
| After | 605, 838, 578, 595, 656, 777 | 0 | 0 | 742-1,013 |

Starved for 4.5 s, the queue reached `max_queued_bytes`, and all 800 publishers moved to the other node at once.
Storage recovered within 7 s and dropped nothing, but frames expired at the new edge, and the clients uploaded
only about 50 segments per second to a thread that was 5% busy. One run was stopped after 57 s. The other had an
`ack_ms_p99` of 35,709 and broke `deadline`, `stall` and `single_publisher`, with a saturated load generator.
Neither the upload rate nor these violations were traced.

## Measurements before the time slice

`benchmarks/storage/compare_recording.py`, old and new in turn, on 24 cores that other jobs shared (load
20 to 95). CPU times are sums over both relays, and include the final replay. The p99 includes the history
that a new viewer gets.

| `one-ingest-node.toml` | Live p99, ms | Control + backbone CPU, s | Storage CPU, s | Wake-ups, thousands | `ack_ms_p99` |
| --- | --- | --- | --- | --- | --- |
| 1.2 Gbit/s, before | 151, 42, 74 | 10.5, 15.5, 10.7 | | 120, 176, 123 | 733, 430, 400 |
| 1.2 Gbit/s, after | 24, 24, 21 | 7.2, 7.1, 7.7 | 4.7, 5.0, 4.7 | 67, 62, 55 | 1,054, 1,712, 954 |
| 2.4 Gbit/s, before | 310, 73, 211 | 15.1, 9.7, 14.3 | | 148, 125, 150 | 1,196, 641, 907 |
| 2.4 Gbit/s, after | 382, 65, 48 | 13.0, 7.2, 7.7 | 14.0, 4.5, 4.8 | 411, 48, 58 | 51,692, 622, 748 |
| 2.4 Gbit/s again, before | 450, 362, 51 | 16.0, 15.2, 13.9 | | 246, 182, 158 | 8,285, 1,565, 659 |
| 2.4 Gbit/s again, after | 415, 68, 42 | 11.5, 6.3, 7.1 | 7.2, 5.2, 5.0 | 324, 89, 51 | 1,525, 1,671, 1,196 |

- One further pair at 1.2 Gbit/s gave 100 ms before and 54 ms after.
- The control thread's own CPU time did not fall (7.2-7.6 s before, 7.1-7.7 s after, at 1.2 Gbit/s). It now
  keeps the shards, which it had to hand to backbone threads before.
- Acknowledgements at 1.2 Gbit/s are slower. A run that kept its metrics had no drop and no retry. The guess
  is the common stop, whose segments one thread now encodes before it sends any; that was not traced.
- The first run at 2.4 Gbit/s after the change failed: 86% on time, and `deadline`, `stall` and
  `single_publisher` were broken. Its details were not kept. In further runs at a load of about 80, two of three
  new runs and the one old run did not finish in 45 s, with frames that expired at ingest. The storage queue
  and the mailboxes dropped nothing in them. In the second series, two old runs and one new run broke `deadline`
  and `stall`, so both versions fail at this rate on the shared machine. The section above has the likely cause.
- `steady` with 80 streams, half of them recorded, shows no difference within the noise: a p99 of 284-346 ms
  before and 299-338 ms after. Two new runs and one old run, of six each, broke `deadline` and `stall` while the relays
  waited 120-170 s for a CPU.
- Idle, the thread wakes once or twice a second, for the timers that woke the control thread before, and uses
  0.01% of a core. A whole relay had 125-142 wake-ups per second before, and 134-139 after.

With the storage thread stopped through `ptrace`, the relay answered `/healthz`, and aborted after 5.07 s.
ThreadSanitizer reported nothing in the race workloads and the shutdown and replication tests.
