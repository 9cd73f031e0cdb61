# Open backbone bugs

Each has an expected failure and a row in the README's known issues.

| Test | What is known |
| --- | --- |
| `KnownIssueLosesNoFrameIfTheDetoursAreBusy` | See [local repair](../local-repair.md). With 12 simulated streams, none of 160 kills of the hub of `transit-failure` lost a frame on links of 400 Mbit/s, and 121 did on links of 20. Replaying the retained packets without spare capacity made that 129, with a third more frames lost. |
| `replay_damages_live_on_degraded_link` | Found by independent testing. Live frames are lost in the first 2 s: storage starts at the configured rate, and the queue overflows within one round trip. A slow start for storage, by 15% of the capacity per two round trips with a backoff at a standing queue, cut the drops of a simulated 50 ms buffer by four fifths, but still overflowed it every second. On real relays, one run each, it lost 2.8% of the live frames against 0.5%, and with the smaller buffer none, but six fetches failed. |
| `KnownIssueLosesOnlyShedFramesWhenTheCapacityDrops` | See [overload control](../overload-control.md). Shedding at the first excess, without the second that rerouting gets, lost 3,500 to 9,800 other viewer-frames instead of 14,600 to 21,900; the limit is under 200. |
| `KnownIssueShedsBeforeInputExpiresWhenOtherProcessesTakeTheCpu` | Found in scenario runs on busy hosts. Since [relays batch under contention](bug-relays-on-busy-machine.md), `bursts` holds every promise beside eight busy loops on three cores, and beside `site-loss` on six. With a smaller `steady` as a third, the six cores do not suffice: 85 to 99.99% of the frames were on time, against 65 to 96% before, and the rest mostly expired or were shed. Some were reported late, with a load generator that was itself up to 470 ms late. `herd` was not repeated. Shedding at the first excess while a thread waits for a CPU still let input wait 500 ms. With three times its capacity, input that arrives after `t` waits `2t`, so the load must fall within 237 ms, of which the level's advertisement takes 150. That would shed streams at every scheduling delay of 60 ms, and shed streams break the promises too. |
