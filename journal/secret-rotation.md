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
