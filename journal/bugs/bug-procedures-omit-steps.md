# Four procedures of the manual omitted a step

Found by independent testing of operations, which followed `docs/guides/deployment.md` word for word.

| Procedure | What happened | Added step |
| --- | --- | --- |
| Rotate the token key, from the default key | Setting `auth.token_key_files` replaced the derived key, and revoked every token. | List the derived key first. |
| Add a node after a rotation | `zephyr init` gave the new node the revoked key. | Overwrite `token.key` in the deployment directory. |
| Replace two disks in turn | The first node was healthy before its refill; 19 of 100 segments remained after the second replacement. | Wait for `0 only in this region` on the other nodes. |
| Change the cluster secret | There was no procedure. A node-by-node restart is an outage, and tickets become invalid. | A full stop. |

Only the manual changed, so there is no regression test.
