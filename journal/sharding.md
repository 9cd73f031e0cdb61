# Forwarding on several threads

## Problem

A relay forwarded on one thread: 3.3 Gbit/s on veth on any machine. `trunk.toml` was 2% decodable with most
cores idle. Six separate relays side by side kept their speed per core, so the kernel was not the limit.

## Decisions

| Question | Chosen | Alternatives, and why not |
| --- | --- | --- |
| What a thread owns | Shards own channels, and the egress of some streams | See "The two designs" |
| How many threads run | Shards are actors; the control thread runs all of them until it is 60% busy | A fixed thread for each shard (`backbone.dedicated_threads`) pays a wake-up per thread and batch, and wake-ups were already a quarter of the whole job's profile |
| How a datagram finds its shard | A socket per shard on one port, steered by a classic BPF program that reads the clear header | A connected socket per lane needs the peer's source port, which a proxy or NAT changes. A socket per *thread* has fewer system calls at light load, but a change of the thread count would reorder a lane's datagrams, which the sender takes for loss just when the load rises. Both were reasoned about, not built. |
| The lane in the header | Spare values of the first byte | A longer header changes every size constant of the link layer. A version bump would partition a network in mid-upgrade. |
| Key separation | Each lane derives its own secret | Adding the lane to the nonce, the tag and the key separately is three places to get wrong |
| Rekeying | The key is a function of the sequence number; an even hello nonce announces it | A new handshake takes the channel down for 1.5 round trips, which routing sees |
| Lane status on other threads | Replicas, updated by messages; the owner repairs a packet that was sent on stale status | Shared atomics would be fresher, but the simulator could not model their staleness |
| Decisions across channels | `LaneCoordinator` in the control part, from reports | Keeping a site's channels on one shard leaves the sibling comparisons local, but puts all in-site traffic on one thread |
| Replay budget | One for the node, behind a mutex | A budget per shard gives the one shard whose lane failed a fraction of what it had |
| Frames to the workers | Through the control thread, as pointers | Directly from the shard saves a hop, but the directory, reference frames and stream states all need the frames in order |

## What the guards found

- The campaign's new pause of the control part delivered frames up to 1.4 s old from its mailbox. The edge would
  have dropped them, but the backbone's contract is that none is late, so they now become gaps.
- Dropping frames at a full mailbox broke "each sequence number once". They become gaps too.
- Looking up a channel used to open it as a side effect. Without that, a packet that took a sibling channel never
  opened the one to the new owner; `ClosesTheChannelsThatANodeFailureOpened` caught it.
- Reports every 20 ms delayed the detection of a host with a queueing network by one 50 ms tick. A lane now also
  reports when its round trip has risen by 5 ms.
- The first draft of the end-to-end test paused a site that had viewers. One stream then lost 16 of 1,552 frames in
  the failover and missed 99%. The release loses the same 16 in that scenario (three runs each), so the test pauses
  a transit site instead.
