# A stream is its name, not its id

**Problem.** Every table of the live path was keyed by the 64-bit id. A pair of names with one id takes about 2^32 digests to find, and a viewer of one, who needs no
token by default, could keep the other's viewers off a worker or send a node's watch to the wrong cell. Patches to single tables had failed
(bugs/bug-colliding-stream-name.md), because the next table merged the names again.

**Options.** Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Ids keyed per deployment | Every node must change its function at one instant: a relay of 0.3.1 derives ids from names, and the id selects the owner in each site. A deployment that upgrades node by node would stay unprotected until a full stop. Clients and stored segments need the old id anyway, so every name would have two. |
| Ids assigned at the claim | A viewer's site must pick its owner before the claim, and frames can overtake the record that names the id. Names with different home cells have no common arbiter. |
| 128-bit ids | No hop may change a packet's body, and a relay of 0.3.1 cannot parse a longer one. Frames from it would still have to be matched by their tag. |
| The id is a hash, and tables hold names | Chosen. No packet or stored byte changes, so any mix of releases works as before, and each upgraded node is right by itself. |

**Design.** `StreamMap` finds a value by its name, or by the id and the tag in a session's epoch, which frames, gaps, watermarks and records already carry. The workers, their
watch pacer, the fan-out and all five levels of the directory use it. A shard orders a second name in a second `MediaEgress`, which leaves the common path
as it was. What stays shared by id is harmless: the owner in a site, and its receivers, which are the union of the names'.

A test that also replayed both names then found two tables that we had missed: the recorder's and the storage actor's running sessions. One name's playlist got no
end while the other ran. They compare names too, for which a session lookup now carries an optional name.

**Limits.**

- An ingest node has one session per id, so it refuses a second name as `unavailable` while the first is published there. That takes a publish token for each name. It did not
  check this before, and dropped the frames of the lower epoch.
- While one node watches both names, their joins get no graft, and a fetch of reference frames may ask the wrong node. Both cost time only.
- A store reports its uncommitted segments by id. If both names have the same generation, one's can delay the end of the other's playlist until they are committed.

**Registrars.** They had one entry per id and refused the second name for good. The key is now the id and an index among the table's names with that id. The name itself as
the key of the holders, orphans, revocations and pending commits would have cost a string for each. The index is local, so messages did not change, and the first name of an id keeps its
stored key. A page of a recovery and a commit never end inside an id: a page is requested by id, and a split commit could store one name under two indexes.

**A longer tag.** With 16 bits, one session in 65,536 matched the other name. The 24 marker bits cannot simply join the tag, because registrars still have epochs of 0.3.0, whose
random connection ids must match every name. A shorter marker would misread those. So the marker moved into the start nonce, which keeps 40 random bits, and the tag has 40 bits: one
session in 10^12, of a name for which somebody has searched a collision. A relay of 0.3.1 takes such a session for untagged, so an edge issues these nonces only while it sees none.

**Tests.** `CollidingNamesTest` has eight placements with viewers that come and go at every node, while none, one and both names are published. It
checks each frame's origin and sequence, and each viewer's state. `test_one_worker_serves_both_names` uses real relays.
