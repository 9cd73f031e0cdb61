# Fuzzing the parsers

Twelve libFuzzer targets cover the parsers that we wrote. Each ran for 10 minutes under ASan and UBSan with
libstdc++ assertions, at the lowest priority on a busy machine; those whose code then changed ran again.

| Target | Executions | Coverage counters reached |
| --- | --- | --- |
| `rtmp` | 6.5 million | 467 |
| `flv` | 1.8 + 1.3 million | 722 |
| `transport_stream` | 4.2 million | 848 |
| `sdp` | 2.3 + 1.9 million | 664 |
| `rtp` | 1.7 + 0.7 million | 1,097 |
| `websocket` | 25 million | 150 |
| `native` | 1.1 + 0.7 million | 2,934 |
| `address` | 1.3 million | 804 |
| `link` | 0.15 + 0.09 million | 564 |
| `overlay` | 4.4 + 6.6 million | 1,149 |
| `segment` | 0.9 + 0.7 million | 527 |
| `scenario` | 3.0 + 2.5 million | 2,587 |

No target crashed. Nearly every binary parser reads through `ByteReader`, which cannot pass the end of its
input. To check that a run can fail, we removed the padding check from the RTP parser: the target aborted
within a second.

The first `segment` target stopped at 132 counters, since random input rarely has a matching frame count. It now
also builds segments from parsed frames, which reaches the HLS muxer.

In its second run, that target's memory jumped from 232 MB to 1.9 GB, just under libFuzzer's limit, so the input
was not saved. Reading the code showed that the HLS muxer's output had no bound: it repeats the parameter sets at
every keyframe. It now stops at 64 MiB, and a test builds such a segment. We could not confirm that the unsaved
input took this path. A later run met the same jump and saved its input: see `bug-truncated-hevc-record-amplifies.md`.

`path_code`, `last_mile` and `whep_feedback` later ran for 10 minutes each without a failure: 1.0, 1.5 and 0.7 million executions.
So did `sdp` and `native` after their fixes, with 1.2 and 1.4 million.

Weak points: `link` runs only 140-250 inputs a second; and the targets stop at the parsers, so the RTMP
command dispatch and the handlers of authenticated cluster messages are not fuzzed. The two defects listed in
[webrtc-sessions.md](webrtc-sessions.md#found-in-review) were found by reading, and no target would have
found them.

## All targets at e9ac035

`make fuzz` ran the 15 targets for 10 minutes each, `path_code`, `last_mile` and `whep_feedback` among them, with no finding. They
executed from 0.2 million (`link`) to 58 million (`websocket`) inputs, and none used over 630 MB. The `segment` input that once took
1.9 GB did not recur in 1.1 million inputs.

## Time

A timeout of 10 s for 16 KiB missed every input that costs a thousand times its size. The common entry now fails at 100 ms plus 10 us per byte of CPU time, as the least of three runs,
and reports the time of each size class through libFuzzer's extra counters. With libFuzzer's default growth, most inputs stayed below 2 KB for 200 s and showed nothing, so
they now have any length up to 64 KiB from the start.

`flv`, `rtmp`, `rtp`, `srt`, `transport_stream` and `whep_feedback` ran for up to 5 minutes that way, and `sdp` and `websocket` for 2 with the default growth.
`flv` stopped at 3,940 bytes that took 0.14 s: the target made a metadata item of each of 1,229 empty reads, and keyframes repeated them. The first was the target's fault, and the second
[a bug](bugs/bug-repeated-metadata-amplifies-keyframes.md). We first blamed a sum over all pending items for each new one; a running total gained little. The other targets have not run with the limit.

## Corpora in CI

All 24 targets ran for 200 s each with the time limit, without a finding. Their corpora, minimized by edge coverage, take 350 KB. Building the fuzz preset in CI would add a
fourth whole compilation, so the other presets link each target with a `main` that replays its corpus. That checks the properties and the sanitizers, but not the time limit.
