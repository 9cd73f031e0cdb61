# A lost first keyframe

## Problem

The [audit](audit.md)'s finding 9. A fault at a takeover costs a viewer the new session's first keyframe. RTMP, SRT and
`zephyr publish` take no keyframe requests, so the viewer follows after one keyframe interval: 2.2 to 2.4 s against a
bound of 2 s. Every frame that could start its decoder is by then older than 500 ms and must not be presented.

## Options

| Option | Result |
| --- | --- |
| Deliver the undecodable frames | Not built. It meets `reconnect_ms` and shows no picture. |
| Make a keyframe at the ingest node | Not built. It needs a transcoder. |
| Replay the history through the media path | Not built. Packets carry their deadline and the orderer has reported the gap, so both would need an exception. |
| Keep every stream's group of pictures at its ingest node | Not built. It would also repair later gaps and start joins faster, but it holds about 750 KB per stream, and every loss under overload would ask for that much more traffic. |
| Keep it for a session's first 3 s, and fetch it on demand | **Chosen.** A running stream pays two lookups in empty tables per frame. |
| The same frames over FLV | [Rejected](flv-decode-only-frames.md): players present them. |

The node's core does the fetch, not the worker. It appends the live frames that arrive meanwhile, so its workers get one
complete list and share one transfer. A gap among those live frames moves the end of the request. The reply is one
deterministic byte string for a given end, so a repeated request fills in the fragments that the first one lost.

## Results

| Case | Before | After |
| --- | --- | --- |
| Real relays; the viewer's edge pauses during an RTMP takeover | 2.01 s | 0.89 s |
| Real relays; takeovers while the viewers' site is cut off; longest reconnect, three seeds | 1,798 to 2,333 ms | 747 to 760 ms |
| Simulated; 3 Mbit/s over two hops, 200 ms round trip, 2% loss each; subscription to complete list | | 700 to 750 ms |

In the second case the longest picture freeze hardly changed: 1,920 to 1,992 ms before and 1,746 to 1,964 ms after. The
untraced guess is that those viewers got the keyframe and then a gap, which this design does not repair. Nor does it help a
viewer that returns after the session's first 3 s.

## Wrong guesses

- The directory was to name the ingest node, but a node's entry has no location. The source of the packets does.
- A resume position seemed enough to tell who needs the frames. A viewer that got only a gap or audio of the new session
  resumes inside it, so `Subscribe` also has `lacks_first_keyframe`.
- The decode-only frames first ended at the oldest unexpired frame, which could be 462 ms old and expire behind them. A review
  found that, and that the testbed's checker let them raise `decodable_ratio`, whose definition needs predecessors on time.
