# Paths by the target time, and a trunk that fails

## The cost of loss

The cost was `8 * (loss - 1%) * round trip`, the wait for retransmissions. With parity for the [target time](target-time.md), light loss should cost less. We tried
`round trip * (loss / 10%)^p`, with a return margin of 7 ms instead of 4 ms + 3%. Simulated random meshes; pairs of sites over 350 ms at p99.9, and path changes:

| Cost | One stream, 1,134 pairs | 60 streams, 1,782 pairs |
| --- | --- | --- |
| Before | 189; 90 | 11; 228 |
| p = 3 | 202; 59 | 24; 11 |
| p = 1.5, chosen | 175; 100 | Not run |
| p = 1 | 202; 123 | Not run |

Wrong guess: that loss under 3% is free. On a thin channel parity is weak, and p = 3 also delayed the keyframes from `cgk` to `gru` by 4 to 9 ms. The gain of
p = 1.5 is small and may be noise; `steady` met both targets with the old cost too. The cost is additive, so it ignores whether a path leaves time for a
retransmission. `KeyframePacer` delays only requests, never frames, so it is not part of a keyframe's latency.

## A trunk that fails after heavy loss

`benchmarks/trunk_failure_variants.py` draws the alternates' capacities, the nearest at 20 to 48% of the load, a loss of 15 to 45% for 2 to 6 s, and a failure 9 to 18 s later.
In the simulator it **did not reproduce** the second with 5% lost: the worst was 0.2%, at a twentieth of the load. We suspect CPU time, which
the simulator lacks. On real relays a variant needs about 13 cores, and collapsed on eight during its ramp, so it has not been measured there.

The stall at the failure is within 400 ms in 15 of 16 runs. That at the start of the loss is not: the frames of the first 300 ms arrive after 380 to 450 ms. Some lose their
retransmission before the estimate has risen, and the bypass then replays a round trip of traffic into nearly full alternates (inferred, not traced). Without the bypass, or with half of it, the stall
is longer, up to 600 and 670 ms.
