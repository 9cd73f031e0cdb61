# A stale base delay blocks a link (open)

**Found by** independent testing of the link's clock offset.

**Symptom.** A relay restarts during a one-way queue of 600 ms, the link then has 300 ms in both directions, and the relay restarts again. No frame arrives.

**Cause.** From the code: new sessions inherit the link's earlier base delay, so the whole excess of the round trip counts against a frame.
Since hellos carry the asymmetry, that no longer ends after 10 minutes. We kept that change, because late frames passed as timely without it. No fix has been tried.

**Test.** `stale_base_delay_blocks_link`, expected to fail.
