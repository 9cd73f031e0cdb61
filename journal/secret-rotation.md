# Rotating the cluster secret

## Problem

Links, tickets, the configuration's datagrams and the default token key derive from one secret, so changing it meant stopping every relay.

## Options

None but the last was built.

| Option | Result |
| --- | --- |
| Spread the new secret in the configuration document | Whoever has the old secret could read it, which defeats a rotation after a leak. |
| Send each hello under both secrets, and agree on one | The two ends can choose differently when hellos cross. |
| Change the secret at a reload | Running sessions would keep keys of the old secret until their channels restart. |
| Accept two secrets, and key each direction with its sender's | Chosen. It needs no negotiation and no new field, and costs three rolling restarts. |

`test_secret_rotation.py` runs the three rounds under a native broadcast, whose recording must have every frame.

## Running replays

With public token keys, a replay's grant is signed with a key from the cluster secret, so the third round ends that replay. A secret is changed because it may have leaked, and its holder can sign exactly such a grant.

| Option | Verdict |
| --- | --- |
| Keep the old secret's grant key for the lifetime of a grant | Not built. Its holder could watch every recording for days after the rotation. |
| Put the viewer's token into each segment URL too | Not built. It helps only until the token expires, and adds up to 500 bytes to each entry. |
| A separate secret for grants | Not built. It is on the same hosts, and leaks with the other one. |

The guide therefore waits for the replays, as it does for the broadcasts.
