# One replicated configuration

## Problem

Every node had its own topology file. Three mechanisms (cell agreement, the cell reports and the site id exchange, 1,483 lines)
inferred what the other nodes used. The entries on cells, regions and site ids in `bugs/` are cases of that inference, and
each fix added a state. Three stayed open:

- New nodes that were cut off from the older ones formed the default cell of their file, and two publishers held one name.
  From their side this is the same as a first boot, so no inference can fix it.
- A node that missed a reload never reached the added sites.
- A member's successor that restarted first left the cell without a quorum.

Adding a region also needed a stop of every relay.

## Options

Only the chosen ones were built. The others were rejected on paper, so they have no figures.

| Question | Option | Verdict |
| --- | --- | --- |
| Who decides | An external etcd | A second service and a second network between 90 sites, where only linked sites exchange packets. The simulator could not drive it. |
| | The highest version that any node floods | No compare-and-swap: two operators in a partition both succeed, and two cells can form. |
| | Raft among some nodes | A log, snapshots, elections and heartbeats for a few writes a day. Each value replaces the last whole, so there is nothing to replay. |
| | One Paxos instance for each version | Chosen. Version N names the voters of N+1, so voters change without joint consensus. |
| Voters | One cell | The loss of its region would block the change that removes that region. |
| | A function of the topology | Nodes that a change adds have not started, and could be a majority. |
| | Up to five live nodes, chosen at each commit | Chosen. |
| A voter's lost disk | Trust the disk | An old disk lets two majorities decide differently. |
| | A new version after each restart | Needs no recovery, but every rolling restart would make all nodes reload. |
| | Recover as a registrar does | Chosen. It is a request with ballot 0. A phase lasts 1.5 s and a voter is silent for 2 s, so a forgotten promise is never counted late. |
| Names of an added region | Hash over all cells again | Moves a share of every running stream. |
| | Only the founding cells are hash targets, and no cell is deleted | Chosen. Only `REGION.*` moves. The cost is that unprefixed names never spread to later regions. |
| First boot | A majority of the file's nodes | Four new nodes would outvote three old ones. |
| | A flag on the first start | It stays in a unit file, and the next empty disk founds again. |
| | The deployment id is the digest of the first topology | Chosen. A file with added nodes cannot match it. A file without it needs every node, which new nodes can never get. |
| A stale file | Require a `version` key | The documented edit and reload would fail from the second edit on. |
| | Each node remembers the last version that its file matched | Chosen; the key overrides it. |

## Comparison with etcd

From its [runtime reconfiguration guide](https://etcd.io/docs/latest/op-guide/runtime-configuration), its
[membership tutorial](https://etcd.io/docs/v3.6/tutorials/how-to-deal-with-membership/) and
[Talos's use of learners](https://github.com/siderolabs/talos/commit/eefe1c21c); etcd was not run.

| | etcd | Zephyr |
| --- | --- | --- |
| New or existing cluster | `--initial-cluster-state` and a token, chosen by the operator at each first start | Follows from the file's digest |
| Member changes | One at a time, each a command | One at a time, planned from the target by the first live voter |
| A newcomer | Can be a learner, which counts in no quorum until it has caught up | Counts at once, and votes only after its recovery. The next step waits for it. |
| Without a majority | No reconfiguration; the cluster has to restart from that failure | No change, or `--force`; everything else runs on the stored copy |
| Removing one of two | Called unsafe | Allowed while both run, after the leases of the earlier quorum have expired |

etcd's learner is the better design for the newcomer. During the 2 s of its silence, a Zephyr cell of three tolerates no further
failure, and the second member of a cell costs a short lapse of the leases.

## What went wrong

- **A removal right after an addition.** {a}, {a, b}, {b} are three single steps, and a trace showed the last two 280 ms apart. A lease
  from `a` alone lasts up to 900 ms, so `b` could have accepted a takeover beside it. A removal now waits 2 s after the newcomer has recovered.
- **Removing nodes as soon as they had left their cell.** In a chain of three leaving sites, the middle one lost both neighbors while it was still
  a member, and the change never finished. All leaving nodes now stay until the last step.
- **Sending the document only in direct datagrams.** On hosts with several addresses behind a firewall, only the channels learn the source
  address that passes, and a first boot never finished. Each datagram now also goes through the overlay if that reaches the peer.
- **Proposing at once after a boot.** The view is empty then, so the checks for older releases and running nodes passed vacuously.
- **Dropping the refusal of contradicting site ids.** A data directory of another deployment with the same secret would have linked. Peers now
  compare deployment ids after each boot.
- **Removing one of an odd number** first made the members recover as after a boot, which paused the sessions for 3 s, because an entry of {a, c} is at no quorum of {a, b}.
  That confused two conditions. Voting needs only that the quorums intersect, which they do. Serving as a source of recovery, and the next step, need every entry at a quorum. So the members keep voting,
  and merge the entries of a quorum of the previous cell, the removed member included. Until then they answer no recovery, and do not advertise the new version, which the planner already waited for.
  Advertising them as unrecovered instead would have told every client that the cell has no quorum.

## A change after a restart of most voters

With five voters, let all restart and `c` stay down. The change waits for `c` unless it removes `c`, and no protocol can do better while it promises both of these: any majority commits, and a version has one content although a minority loses disk contents.
In history A, nothing was decided. In history B, `c`, `x` and `y` were cut off from all other nodes and committed version 2; then `x` and `y` were restored from earlier block snapshots. B is within both promises.
After the restart, every running node has the same disk and gets the same messages in both. A commit in A is therefore a second version 2 in B, where `c` returns with the first.
Counting any four of five voters would work in practice, and would lower the tolerated disk losses from two to one. We refuse, and the error names the voter and the remedy.

## A founder that loses its disk

A fault test grew a deployment from one site to four with `topology apply`, and replaced the first node's disk. Its file was still the one of
`zephyr init`, so it founded the deployment again: a second publisher got generation 1 after 2.2 s, and an acknowledged recording was listed as empty.
No partition was needed, because the node dropped the datagrams of peers that its file lacked, and they did not poll a dead node. With two
founding sites, the sole voter did the same while it was isolated. The wrong guess was that a digest of the file is safer than a flag: both outlive the disk.

| Option | Verdict |
| --- | --- |
| `zephyr init` puts a one-time token into the data directory | It runs on the operator's machine, and the documented installation copies only files for `/etc/zephyr`. A token from the package would return with each reinstalled host. |
| The relay rewrites its file, or deletes a token beside it | The unit lets it write only its data directory, and a reinstallation copies the original again. |
| A peer sends its address, and the node restarts to join through it | Needs a second path through the daemon and the simulator, and fails with per-node addresses. |
| Peers send the chunks to every peer that is down, without a request | Chosen. The receiver needs no address. It costs at most four datagrams in 200 ms, and also updates a restored backup. |
| The catalog's sole member recovers only once its node has a document | Chosen, after one of two further runs had listed the recording as empty before the chunks arrived. |
| Founding needs a second site | Chosen. One lost site can then found again only if the file has no other. |

Two cases remained, and no protocol can detect them from unchanged inputs. Let node A reach no peer after its boot.

1. A's file has only A's site, and that site's disks are empty. Its files, its disks and the packets that it receives equal those of the deployment's first boot,
   which must serve without any further input. So it serves in both runs. The same holds if a majority of the founders lose their disks and reach only each other.
2. A's disk is a backup from a version in which A alone was a quorum of a cell. Its inputs equal those of a restart at the time of the backup while its peers
   are down, which must serve too. This is the rollback of a quorum of [incarnations.md](incarnations.md), for a former cell.

Only an input that differs can separate the runs, so the product now makes one differ.

| Option | Verdict |
| --- | --- |
| An explicit founding command | Changes every first start. |
| A sole member waits for a peer at every boot | With two sites, a restart during the other's outage would need an operator. |
| Case 1: the cells do not change while a node has a file with which it can found alone | Chosen. The node advertises that, and the remedy is to make the change through its file. A lost disk then finds a file that needs other sites. |
| Case 2: the stored document ends with its own inode number and creation time | Chosen. Any copy of the file differs, also one written over the existing file. The node then stays provisional until a peer has been live for 1 s without a later version. A false positive costs only that wait. |
| The identity in a separate file, or that of the directory | `rsync` skips an unchanged file, and a restore keeps the directory. |

The proofs still cover an operator who restores the block device, or who installs the founding file again on an empty host, while the node reaches no peer
(`KnownIssueIsolatedBlockSnapshotOfAFormerSoleMemberWaits`). Both end when a peer's datagram arrives. Waiting for a peer at every boot would exclude the snapshot of a node that had peers, but release 0.3.1 documents that
only a changed cell waits at a restart, so the survivor of two sites must still start alone.

Release 0.5.0 gives that up: a sole member waits for a peer at every boot. The proofs then cover only a node whose disk and file know no peer (`KnownIssueIsolatedHostWithTheFileOfALoneRelayWaits`).

## Removing both holders

Two consecutive changes could each remove one holder of a segment before repair had copied it.

| Option | Verdict |
| --- | --- |
| A removed store stays until its segments have a third copy | Repair would need a draining state for stores, and a removal that leaves one region could never finish. |
| Refuse while any node counts single-region segments | It blocks the removal of a dead node, and of nodes that have no last copy. |
| Advertise whether the count is 0 | Each failure of a store would flood two advertisements from every other holder. |
| A flag that each version sets, and that the first count of 0 clears | Chosen, for the nodes that are removed. The catalog's count of unreachable segments stands for those that have stopped. |

A node advertises a version only once its storage thread has applied it, so the flag is never older than the version. The flag misses a copy that is lost to a failure
after the last change, and the count of unreachable segments follows a stop only after the failure has been detected and advertised.

## Removing a node that has clients

A removed node without a registrar left the topology in the first version, so its clients failed over as at a crash, and a publisher lost 17 to 51 frames.
Telling operators to drain the site first was no fix, and did not cover one node of a site. A node that the target lacks now drains by itself, and the planner keeps it until
a version has lasted for the lease timeout. Waiting until it has no clients would never end, since an FLV viewer cannot be told to move. The cost is one more version and 2 s.

## Figures

`configuration_spread scenarios/scale-1000.toml SEED`, simulated time, no streams, a document of 15.5 kB:

| Seed | First node has stored it | All 1,000 |
| --- | --- | --- |
| 1 | 260 ms | 700 ms |
| 2 | 240 ms | 810 ms |
| 3 | 390 ms | 820 ms |

The module has 2,280 lines, so the code grew; it also does the moves, the join and the checks that operators did by hand.
