# End-to-end tests on two cores

`make test` must pass on two cores, but its end-to-end tests run up to twelve relays, an emulator,
ffmpeg and Chromium against a 500 ms deadline. The suite was run under `taskset` on a shared 32-core
AMD EPYC machine.

| Processor time | Runs | Result |
| --- | --- | --- |
| Two cores at raised priority | 2 | All passed, in about 10 minutes of test time |
| One core at raised priority | 1 | All passed |
| One core shared with three busy loops, as a user without privileges (all but the package and monitoring tests) | 1 | All passed |
| Two cores shared with scenario runs of the same priority, load average 50 to 135 | 1 | Three failures, below |

| Failure | Cause | Change |
| --- | --- | --- |
| The player never showed the end of a broadcast | A product bug. The directory's record can overtake the last frames, and each frame cleared the notice. Found by reading the code; the failure was not reproduced. | The notice stays until the stream's state changes. |
| The `steady` topology broke `deadline` and `stall` | Its relays got 1.0 s of processor time and waited 486 s, and the report said `harness_saturated`. | A saturated run that missed only time limits is repeated, three runs at most. Skipping it would hide a regression that itself saturates the harness, and the other promises do not depend on time. |
| Relays of the multi-machine test were not healthy at the start time, 12 s after launch | Probably the same starvation; the test's fixed ports could also have been in use. | The test searches for free ports. The start time stays. |

Thread counts came from `std::thread::hardware_concurrency`, which with glibc 2.36 returns 32 under
`taskset -c 0,1`. A relay in a two-core container would have started 31 workers. They now come from
the CPU affinity.
