# Independent check of joins, the control API and the frame journal

This check, which is independent of the code's development, ran the release build of `6a08d3fb` on real processes, on four cores of a busy 32-core machine, with up to four runs at once.
That build lacks `decf7718` to `6b74181c`. Nothing ran near a relay's capacity: the highest load was 0.4 Gbit/s.

## Promises and runs

| Promise | Runs | Result |
| --- | --- | --- |
| `order`, `deadline`, `single_publisher`, `durability`, `stall` | 1, 3, 10-12 | Held, except for the known wait for a keyframe |
| Nothing is delivered or recorded after a stop; revoked clients close within 2 s; viewers get a notice | 2 | Held, except for the known overtaken notice |
| A ban and a revocation survive restarts, lost disks and changes of the cell | 4-6 | Held, except for the known admission after a boot |
| Bad input gets 400 and names its field | 5 | Held |
| A complete live list has exactly the live streams | 7, 8 | Held in 84 lists, all taken between faults |
| A reloaded playlist only grows | 7, 8 | Held in 13,726 replies; only the documented late part follows `EXT-X-ENDLIST` |
| A crash loses at most 450 ms and one sync of an RTMP stream | 7-9 | Held on an intact disk: at most 11 frames at 30 per second. Finding 1 otherwise |
| Fast start and prefetch keep the five promises under faults | 10-12 | Held; finding 2 is the checker's |

Not checked: the browser, WebRTC, SRT's journal, token scopes, the age and viewer counts of the live list, stated limits, full disks, power loss and upgrades.

| Run | Workload and faults | Result |
| --- | --- | --- |
| 1 | Audit, seed 7101, link proxies, 200 s | 99.95% on time with a healthy path; 495 confirmed segments replayed; longest stall 0.76 s. **3 known keyframe waits** of 1.9 to 2.0 s. 4 frames exceed 500 ms only with the clients' own lag. |
| 2 | Audit, seed 7102, `--moderated`, 200 s | 54 stops, 55 bans, 56 revocations. **One stop's notice missed all 4 viewers**: the next broadcast began 136 ms before the reply, 5.5 s after a lost disk. |
| 3 | Audit, seed 7104, `--directed`, 200 s | 99.99% on time; 722 reconnects within 0.8 s. It reported 469 lost segments, by a mistake in the command: `--failed west` names a region, so only a sample is fetched. The full replay from the same disks, with `sea` down, had all 494. |
| 4 | Six relays, 100 s of kills, pauses, empty disks and restarts of all | 141 ban changes and 8,036 reads, none stale; 403 revocations, none lost. **6 of 10,376 answered requests admitted a revoked token**, each just after a boot. |
| 5 | Three relays: about 30 invalid or extreme inputs, then each disk erased twice in turn | No wrong answer. An unhealthy node with an empty disk and paused peers answered a revoked token with 503, not 403. |
| 6 | 15 bans while a region is added, a cell shrinks and a region is removed | All kept |
| 7 | RTMP streams whose edge or all relays are killed: 24 on six relays, 32 on three | Every replay is a prefix of the clip, and lacks at most 6 of the frames that were shown live. An erased edge loses its open segment (48 frames). |
| 8 | 40 streams; one or two other relays pause before the edge is killed | At most 11 frames; every playlist ends |
| 9 | Long groups, an idle publisher, a stop and a takeover; a kill, then nothing, 8 kills during start-up, or one flipped bit | At most 11 frames in the first two. **Finding 1** in the third. |
| 10 | `zephyr run`, seed 7103: 12 relays, 36 streams, 160 swiping viewers with fast start and prefetch, a connection each; node faults, a link and a site failure | Passed: 99.97% on time, stall 350 ms, join p95 292 ms |
| 11 | Seed 7105: 52 streams, 292 viewers, 12 behind `4g`; whole sites fail, one is cut off in one direction | **Failed**: finding 2, and the load generator was 103 ms late. 99.93% on time, stall 379 ms |
| 12 | The same, seed 7106 | Every promise held, but **inconclusive**: the harness was saturated. 99.95% on time, stall 411 ms |

## Findings

1. **A damaged record in the frame journal loses the later frames without a report.** The next start takes it for a torn tail, ignores the rest of the file, which all sessions share, and deletes it.
   The replay exits with 0, and no count, damaged file or recovered recording states the loss; the log has a warning. `test_damaged_journal_record_loses_no_later_frame_unreported` loses 50 synced frames in 3 of 3 runs, and passes without the damage.
2. **The testbed's checker rejects decode-only video that follows presented audio** of the same session. The [protocol](../docs/internals/native-protocol.md) allows it after a lost first keyframe, so `zephyr run` can report a broken `order` wrongly. It has no test.
3. The admission after a boot is wider than its known issue said: with an empty disk it also covers tokens that were revoked before the node stopped, and lasts while the node reaches no peer.
4. `docs/internals/spool.md` describes a deletion on request, which no command or admin request offers.

## Changed fault tests, `d001c1d0` to `6b74181c`

Tests that only follow a renamed interface, and new tests, are left out.

| Test | Change | As strict? |
| --- | --- | --- |
| `lease_lapses_on_longer_path.py` | Deleted; `LeaseResumesWithinOneRoundTripOfALongerPath` has a tighter bound | **No**: nothing measures the viewers' stall. The script passes, with 0.60 to 0.64 s in three runs, and should return as a fixed one. |
| `empty_disk_founds_deployment_again.py`, `IsolatedSoleFounderWithAnEmptyDiskWaits` | Deleted; the founder now gets the new file before the fault | **Different trigger**: the old set-up is refused, which the script confirms and `RefusesToChangeTheCells...` asserts. A reinstalled first file stays a known issue, without a test of its own. |
| `KnownIssueIsolatedBackupOfAFormerSoleMemberWaits` | Split into a passing copy and a failing block snapshot | Yes; the simulator sets the mark of a copy itself |
| `KnownIssueMovesACellAfterAStopWhileOneVoterStaysDown`, `KnownIssueStatesNoLossOfAStoreThatWasRenumbered...` | Now assert the limitation | **No**: the expectation is inverted, and nothing is fixed. Both fail safely and stay in the known issues. |
| `test_caller_that_connects_without_a_quorum_is_recorded_once_it_returns` | A second outage of 4 s, and a new sleep of 1 s before the fault | **No** for an outage just after the registrars' boot; stricter otherwise |
| `LinkMonitorTest.ShedsUntilTheBacklogHasDrained` | At least the level became within 0.05 of it | **No**, by itself; the new `SheddingTest` covers the queue |
| Capacity tests of `channel_measurement_test.cpp` | Moved; two tests of a deleted mechanism are replaced | Yes for the nine that keep their names: the same links, times and limits. Nothing now requires the limit to end within 200 ms of a short drop, as `EndsAnUnconfirmedCapacityLimitWithItsQueue` did. |
| `overlay_test.cpp`, the capacity drop | Expects queue bypasses, not capacity reductions | Yes: still no missed frame |
| `IsRefusedIfItWouldDelayAnotherStream` | Demands no refusal; one more case | Yes: still no gap and no late frame |
| `ReferenceFrameRepairTest` | 11 tests became 14 of the cache | By their names; the limits of lifetime and session count became one of memory |
| `SrtReceiverTest`, two tests | The wait for a missing packet is 1,000 ms, not 400 ms | As exact, for a changed default |
| `test_newest_broadcast_continues_after_a_lost_quorum` | Plain assertion, a second edge, a clip of 12 s in place of 30 s | Mostly: the fault now waits until the acceptance is logged, so an earlier one is not covered |
| `RejectsANameWhoseIdCollides`, `RemovedQuorumTest`, `RestartedRegistrarTest` | Expect service where they expected a refusal or an end | Yes; a superseded ticket is still refused |
| `single_copy_test.cpp`, `storage_actor_test.cpp`, `takeover_test.cpp` | Read the timeline and the seal in place of flags | Yes |
| `PartialListingTest` (6), `ListsNoSegmentFromAPayload`, `RemovesMembersOfOddCellsWithoutALapse`, `KeepsTheNextKeyframeOnAnUnmeasuredPath`, `test_renditions.py` (2), five scripts in `FIXED_SCRIPTS` | Expected failures became assertions | Stricter |
| The audit; the testbed's checker | A moderated run skips the other time bounds; a second verdict exempts stalls of the clients' host | Yes: ordinary runs and the first verdict are unchanged |
