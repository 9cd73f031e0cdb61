# Where a new session learns its destinations

## Problem

The first run of `publisher-switch.toml` broke `deadline` for 12 streams: 4,900 frames were missed,
all in the second in which `cgk` is cut off while 300 publishers move to `bkk`.

**Wrong guesses:** a burst of 300 keyframes on links that had been idle, or the loaded machine (the
harness was saturated in that run). A copy of the scenario with only that event passed with no missed
frame. The difference was that in the full scenario the failing streams had already moved to `sin`.

The simulator showed it in one run (`takeover_test.cpp`). The old holder at `sin` is alive, so the
takeover is accepted after 36 ms. But the root of a third of the streams was `cgk`, and only the root
knew the watching sites. The new ingest node had no destinations for 550 ms, and history replay
recovers only the frames that can still arrive: remote viewers lost the first 6 to 8 frames in the
simulator and about 17 on real relays.

Why 550 ms when a link is declared down after 200 ms? A site is dead only when its *last* link is
down. For `cgk` that is the 97 ms link to `lax`, which notices at 480 ms, and the news then has to
cross the Pacific again.

## Options

| Option | Missed frames at the partition | Promises |
| --- | --- | --- |
| Root only; lease margin 500 ms | 4,900 | `deadline` broken for 12 streams |
| Registrars ask the old ingest node to hand its sites over; margin 300 ms | 226 | Broken for 1 stream; `reconnect_ms.max` 1,300 |
| **A standby registrar keeps a copy of the root's report**; margin 300 ms | 0, 0, 0 (three seeds) | Held; `reconnect_ms.max` 709 to 725 |

The handover cost nothing in steady state and passed the first regression test. It failed once the
lease was shortened ([session-leases.md](session-leases.md)): when root and ingest node die together,
the long lease had been hiding the slow root failover. The takeover was now accepted at 300 ms with
nobody left to ask.

The standby is the next-ranked live registrar outside the sites of the root and the ingest node. It
sees every claim anyway, so it needs no trigger message, and the code is three lines shorter than the
handover. It costs one more watch per root report, every 3 to 6 s for a quiet stream, at a site that
is neither of the two that `home_directory_messages` counts.

Not built:

- Declaring a site dead when its nearest links are down. One-way and single-link failures would then
  move roots needlessly.
- Letting the old ingest node stay a watcher of the new one. After a switch from A to B and back, the
  two entries keep each other alive forever. The standby's handover is sent once and withdrawn after 2 s.
