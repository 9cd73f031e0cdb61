# What outlives a token

## Problem

A token was checked again at every failover and for every replayed segment, so its expiry ended broadcasts and
replays at a random moment. Long lifetimes would hide that, and make every leaked URL long-lived.

## Publishers

| Option | Verdict |
| --- | --- |
| The ticket alone resumes | Rejected: removing a key would not stop a publisher, and an ended broadcast could restart forever. |
| An expired token and a ticket, unless the broadcast has ended | Our first plan. A client could collect tickets while its token is valid, and use one after another later. |
| A grant, as for viewers | Needs a new client. |
| An expired token and the ticket of the *running* broadcast | Chosen. Released clients already send both, and only the registrars know what is running. |

The costs: a publisher that is offline for longer than the orphan timeout needs a new token, one registrar that never saw
the broadcast refuses the claim, and a registrar of the previous release ignores the flag.

## Viewers and replays

No registrar knows viewers, so the edge signs a grant. It uses the key that signed the token: every edge that accepts the token
then accepts the grant, also during a rotation, and removing the key revokes both. A viewer's grant is short and renewed over its
connection, so it is worth no more than the connection. A replay's grant names its newest generation, because live viewers
learn the ids of later segments from the epoch.

A fractional `exp` stays valid: RFC 7519 allows it, and `time.time() + 60` is common. Values from 1e11 on are milliseconds.
