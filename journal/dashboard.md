# The dashboard, and cutting links from it

## Problem

Any node must serve a map, and in the demo a click must cut a link. Relays do not know the emulator,
the admin port was read-only, and on loopback it has no token: a write there is open to every page in
the operator's browser.

## Options for the cut

These were compared on paper; only the last was built.

| Option | Why not, or why |
| --- | --- |
| The relay drops the link itself | It would know of the failure, so the demo would not show detection or local repair. |
| `zephyr up` serves its own HTTP port | A second server with its own CORS rules, and a page that talks to two origins. |
| The relay passes two event types to the fault socket of `zephyr up` | Chosen. It is the path of `zephyr fault`, and the core still learns of the failure only by measurement. |

`admin.fault_directory` is off by default, and in a plain `zephyr up` too: the fault socket is open to
its owner only, and the admin port to every local user. `--demo` turns it on. A fault blocks until
`zephyr up` answers, so it has its own thread and cannot delay `/healthz`.

## Other pages in the same browser

A cross-site POST carries `Origin`, so a foreign one is refused. DNS rebinding defeats that check, since
the attacker's page is then same-origin; without a token the `Host` must therefore be `localhost` or an
IP address. This also closed a read of `/v1/network` that had been possible before. `frame-ancestors
'none'` stops clickjacking. The player is an `iframe` from the edge's origin, so it cannot read the token.

## What looked wrong in screenshots

- Every link showed 0.0 Mbit/s while a 1.3 Mbit/s stream crossed it. The first guess was the 30 s refresh
  of advertisements, but it was still 0.0 after 50 s. The cause is a dead band of 5% of spare capacity,
  20 Mbit/s in the demo. Flooding finer figures for a display would cost every deployment, so the page
  shows utilization in whole percent.
- Labels at a link's midpoint collided where `bkk`-`mad` crosses `fra`-`sin`; at 36% they collided on
  the links that fan out of `gru`. They are at 64%, which is only a heuristic: above 24 links, labels
  appear on hover.

The coastlines are one 26 KB SVG path, so the page needs no tile server and no map library.
