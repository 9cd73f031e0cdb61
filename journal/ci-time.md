# The time that CI takes

CI ran five stages in series, in 26 to 43 minutes on 32 cores, and timing tests had failed two of four runs.
The figures are CPU times on a shared 32-core VM, from single runs; other jobs ran beside most of them.

## Where the time went

| Part | Cost |
| --- | --- |
| Release build with tests, 821 units | 65 CPU-minutes; parsing was 64% in a sample of 12 units |
| Each earlier release | 22, 29 and 41 CPU-minutes |
| clang-tidy 19 | 13 s for each unit in that sample, about 180 CPU-minutes in all |
| Unit tests | 6 CPU-minutes |
| End-to-end tests | 3,874 s of test time but 29 CPU-minutes; 8.3 minutes with 8 workers |
| Timing tests; known-issue scripts | 2.1 and 1.1 minutes, one after the other |

## Options

| Option | By itself | Decision |
| --- | --- | --- |
| Precompiled headers (standard library, Abseil, spdlog, Protobuf, Asio, GoogleMock) | With the sanitizer flags, 12 units of `routing`: 40 s to 31 s, plus 8 s for the header. 12 of `edge_tests`: 134 s to 136 s, plus 14 s. At `-O2`, 12 mixed units: 58 s to 55 s. | Rejected. We had expected 40%, from the share of parsing; the likely reason is that g++ still instantiates the templates in each unit. |
| Unity builds, 12 sources in a unit | The same units: 40 s to 19 s, and 134 s to 71 s | Taken for the sanitizer builds. About 35 file-local names collided and were renamed. The release build stays as it is, so an edit recompiles one file and every file still compiles alone. |
| Unity units for clang-tidy | Not measured | Rejected: `misc-unused-using-decls` and the warnings about unused constants look only at the main file, so they would have stopped working silently. |
| clang-tidy 22, which does not match inside system headers | Four units: 6.0 s to 1.3 s, 13.9 s to 4.7 s, 25.6 s to 6.7 s, 48.2 s to 5.7 s | Taken. It has every check of version 19 and 19 more; six of those are off. It found two unused fields. |
| ccache | Nothing in a cold run. A second checkout builds in 25 s instead of 150 s, with `base_dir` set. | It was already there. |
| Compile at idle priority beside the end-to-end tests, with 16 workers | Hides the tests' waiting | Taken. A lock keeps the timing tests alone. |

One WHEP flood test failed under load: its 4,400 offers reached the edge's CPU limit on a contended core. Its result depends on the processor's
speed, so it now runs with the timing tests, unchanged. So do two tests that failed in the first concurrent run, beside other jobs: an edge closed one of 10,000
publishers, and a QUIC viewer counted one more migration. We inferred load as the cause of those two, and did not prove it.

## Result

One cold run on the idle machine, with the packages installed, took 20.2 minutes and 422 CPU-minutes. The target was 15.

| Phase | Minutes |
| --- | --- |
| The release build and the three earlier releases | 5.5 |
| Unit and end-to-end tests, beside the other builds and the linters | 5.5 |
| The rest of the other configurations, mostly their tests; the timing tests wait | 6.3 |
| Timing tests | 2.7 |

The CPU time alone is 13 minutes on 32 cores, so the target needs less work, not more overlap. Untried: stored data of 0.2.0 and 0.3.0 as fixtures in place of
their builds (51 CPU-minutes), a unity build for the release tests, and starting the longest sanitized simulations first.

## When a timing test is inconclusive

A run was excused when the emulator or the load generator fell behind. A costlier relay causes that too, so the excuse could hide a regression.
Now a probe must also have seen the host take a core away for 20 ms. A real-time thread would measure that, but needs privileges. The probe instead subtracts its
wait in the run queue (`/proc/thread-self/schedstat`) from its wake-up delay. Beside four busy loops at nice -15 on its core, it reported no stall.
It misses a stall that happens while it is in the run queue, which errs toward failing a test.
