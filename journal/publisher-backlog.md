# An RTMP publisher's backlog after a pause

## Problem

The audit paused an edge for 4.8 s while its RTMP publisher stayed connected. The first 3.7 s of frames expired
correctly. The rest reached seven viewers up to 1.25 s after they were sent. From the byte count we inferred that the
receive window had filled, so those frames waited at the encoder and got recent kernel timestamps. RTMP carries no
clock reading that would show this.

## Options

| Option | Verdict |
| --- | --- |
| Call it uplink delay, which the deadline excludes | Rejected: the edge caused it. |
| Date everything read within 250 ms of a pause at its start | Not built. A real uplink needs seconds to clear a backlog. |
| Always date frames by decode time | Not built. An encoder with a slow clock or a timestamp step would lose every later frame. |
| Date by decode time after a pause, until the sender is within 100 ms | Chosen. |

An encoder that stops its clock while it is blocked never catches up, so the rule ends after the pause's own length.
Such an encoder's viewers lose that much more video; it is still recorded.
