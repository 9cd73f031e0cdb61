# The last mile in the testbed

## Problem

Every figure had its viewers on loopback. A design study with a Python shaper showed that a viewer behind 4G on another continent
decoded 36-54% of frames, but that shaper served a handful of clients, outside the checker.

## Where the shaper sits

| Option | Verdict |
| --- | --- |
| A proxy, as for backbone links | It would end the client's TCP connection, so neither side's loss recovery would be real. |
| netem | Needs `tc` and a module, has no seed, and no stalls or address changes. Unit tests could not share its model. |
| One namespace, clients told apart by source address | Every transport would need a hook to bind its sockets. |
| A thread and a namespace for each client | Chosen. Any socket that the client library opens is shaped, and QUIC ran behind it without a change. |

The shaper runs on the client's own event loop. With `route_localnet`, 127.0.0.1 crosses the devices, so relays, `/v1/edges` and secure
contexts need no other address. `run` leaves the host's namespace first, because Chromium aborts requests when the host's addresses change.

It agrees with the study. Native viewers over TCP with BBR, decodable share at `bkk` and `gru` in 30 s: `wifi` 100 and 100%, `4g` 98 and 85%,
`weak-4g` 76 and 1%; the study had 98-100 and 94-98, 97 and 36-54, 64-79 and 0-2%. The backbone has gained its target time since, which probably explains `4g` at `gru`.

## Cost

150 QUIC viewers at 3 Mbit/s took 74 s of CPU for 15 s, relay included, or about 2% of a core for each client with its shaper. 300 saturated six cores.
We guessed at wake-ups, and let each thread run only every 2 ms: 84 s, no gain, so that is not in the code. The profile is flat; the largest
parts are the kernel's receive path under the TUN write (11%) and ngtcp2 with GnuTLS (11%).

## A second checker

The promises are judged on frames that a session sent, and excuse those of a superseded session. A publisher that drops frames, or
changes sites at each stall of its radio, then looks healthy. The figures of a profile therefore start from the captured frames and excuse none.

## Comparing with peers fairly

- SRT first showed 52% broken frames at `4g`. It holds every message until its latency has passed, so our margin of 25 ms, less its drift
  tracer's shift of about 20 ms, made keyframes late by a few milliseconds.
- Counting every complete SRT frame as on time erred the other way: frames arrived at 511-518 ms, and that extra time for repairs gave
  0.0-0.8%. With the drift tracer off it delivers at about 495 ms. Twelve SRT viewers fed message by message from Python
  then made keyframes late again (78-85% broken at `4g`); the source now writes with segmentation offload, which left 3% from single hiccups of the harness.
  SRT drops late messages by itself, so up to 250 ms of lateness now counts as on time, for SRT alone.
- Of its FEC layouts at `weak-4g` behind 180 ms, with every complete frame counted: none 34-45% broken, 10 by 1 10-18%, 5 by 1 13%, 10 by 5 0.0-0.8%. The last is the default.
- SRS and SRT received nothing while their UDP sockets were bound to all addresses: their replies left from the gateway's address.
- x264's rate depends on its thread count, which made the clip 2.9 or 3.2 Mbit/s by the cores of the run that encoded it. It now has one thread.

## The comparison's target

The aim was a tenth of the best peer's broken frames. At `4g`, and at `weak-4g` near the source, Zephyr's UDP viewers and the best peer both broke nothing or nearly nothing in
nine minutes of viewing, so no ratio is known. At `weak-4g` behind 180 ms it is missed against SRT with FEC (1.1%): native viewers broke 0.0 and 1.5%.

Before that they broke 2.1-4.9%. The keyframe was always on time, and the sender dropped a small frame 7 to 11 frames after it; that was a defect in its verdict on symbols that hold two messages.
Two runs at a load average of 120 on 32 cores gave 9% for native viewers, 24% for WHEP and 45% for WebTransport; the page leaves them out.
