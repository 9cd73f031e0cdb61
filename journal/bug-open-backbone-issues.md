# Open backbone bugs

Each has an expected failure and a row in the README's known issues.

| Test | What is known |
| --- | --- |
| `KnownIssueMovesOneOfFewStreamsBeforeTheirLinkSheds` | Found by varying the simulator's seeds. Streams leave an overloaded link at random, and of few streams too few may do so in the second before it sheds. The simulated `gray-failures`, with 12 streams, still stalls for 1.3 and 1.5 s with 2 of 64 seeds. Moving two more streams on average took the runs with such a stall from 17 to 11 of 64 on tighter links, but shed as many frames and missed 12% more. |
| `KnownIssueLosesNoFrameIfTheDetoursAreBusy` | See [local repair](local-repair.md). With 12 simulated streams, none of 160 kills of the hub of `transit-failure` lost a frame on links of 400 Mbit/s, and 121 did on links of 20. Replaying the retained packets without spare capacity made that 129, with a third more frames lost. |
| `replay_damages_live_on_degraded_link` | Found by independent testing. Live frames are lost in the first 2 s: storage starts at the configured rate, and the queue overflows within one round trip. It needs a slow start for storage, which was not tried. |
| `KnownIssueLosesOnlyShedFramesWhenTheCapacityDrops` | See [overload control](overload-control.md). |
