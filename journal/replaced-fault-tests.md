# Independent check of the fault tests that changed after 0.3.1

## Problem and method

The catalog, the versioned configuration and the incarnations removed or renamed about 270 tests. A fault test may only be replaced by one as strict.
This check, which is independent of the code's development, read the whole diff of the tests and checkers since f418d12. Where a successor had other faults or fewer assertions,
the former test was run against the new code, with only the partial option added. It ran unit tests and simulations, and only read the end-to-end tests, whose results below are those reported with each change.

The verdicts are **equal** (as strict or stricter), **obsolete** (the mechanism or the release is gone), **reversed** (a design rule demands the opposite) and **weakened**.

## Weakened

| Former test | What its successor had lost | Result of the former test | Now |
| --- | --- | --- | --- |
| Five that keep a broadcast running while its cell is isolated | They asserted only the 503 | A partial listing ends the running broadcast, after as little as 600 ms | `PartialListingTest.KnownIssueKeepsBroadcastRunning*` |
| `StatesSegmentWithoutQuorumWhileOneCopyIsCorrupt...` | The segment is stated as missing | Fails | Expected failure in `PartialListingTest` |
| `StatesNoLossOfAStoreThatWasRenumberedBeforeTheUpgrade` | No successor | The listing fails for ever | Expected failure in `MigrationTest` |
| `KnownIssueSalvagesNoSegmentFromAPayload...` | The catalog was intact | A rebuilt catalog hid a real salvaged segment. After the fix, it lists a forged one. | `OmitsNoSalvagedSegment`, `KnownIssueListsNoSegmentFromAPayload` |
| `RunningPlaylistKeepsItsFormatIfMediaInfo...` | No successor | A regression | Fixed; `...KeepsItsEntriesIfMediaInfoAppears` |
| `test_late_segment_changes_no_entry[older_relay]` | No successor | Positions change during an upgrade | `KnownIssueOlderReleaseRewritesNoPosition` |
| `KnownIssueEdgeWithoutQuorumContinuesPlaylistOfAnotherEdge` | A mock listing, no partition | Fixed with three sites, not with two | `KnownIssuePartitionRewritesNoPosition` |
| `RefusesASupersededTicketWhileEveryFormerMemberIsDown` | All three members returned, not two | The cell stays unavailable | `KnownIssueMovesACellAfterAStopWhileOneVoterStaysDown` |
| `KnownIssueDatesBacklogOfNearlyFullUplink` | Its reads now end inside frames | Fails | Also `KnownIssueDatesSlowBacklogThatArrivesInWholeFrames` |
| `ResumesNewestTicketWithAnEmptyDisk`, and the same assertion in three others | The newest ticket resumes after a lost quorum | Fails, as a cost of [incarnations](incarnations.md) | `test_newest_broadcast_continues_after_a_lost_quorum`, an expected failure |
| `RandomLossSequenceTest`, `test_hls_is_identical_after_each_holder_loses_its_disk` | The partial option, although a quorum could exist | Pass; the second waits for `/healthz` | Restored |
| `AcknowledgesAtAnIngestNodeAndMembersThatMissedTheReload` | No node missed the change | Passes | Restored |
| `test_broadcasts_keep_their_order` | Changes across a stop | Passes; removing a stopped region needs `--force` | Both modes |
| `browser_presents_b_frames_late` | At most 1% over 500 ms | Passes | Restored |
| `StatesNoLossAfterDeletionOfAnUnverifiedRepairCopy`, `PercentEncodesToken`, renumbering after an upgrade, the datagram tests of `SiteIdExchangeTest` | No successor with these faults | Pass | Restored; `document_exchange_test.cpp` |
| `KnownIssueOneWaySplitExcludesNoNodeOfTheLargerSide` | It skips, since its seed no longer has the race | The bug is not fixed | It was then replaced by a search of up to 1,000 staged schedules, which fails if none has the race. That successor has not been checked. |

The lists that came with the changes named most changes, but seldom the lost assertion. Most regressions were behind tests that had been deleted "with their mechanism", although they also described behavior.

## Accepted

| Former tests | Successors | Verdict |
| --- | --- | --- |
| `ListingCheckTest`, `LossSequenceTest`, `ReplayTest` and `test_replay_survives_permanent_loss...` without a quorum | `partial_listing_test.cpp`, the same names | Equal: the same faults and byte comparisons, plus the option. Their assertions that a listing fails are now trivial. |
| `RestartAfterLossOfTheSoleRegistrar...`, `test_upgrade_reveals_recording...` | `SurvivorThatRestartsAlone...`, the same test with the option | Reversed: a restarted member does not answer before it has caught up. One lost site and one restart now need the option. |
| `is_partial` with one of two sites down, or with a lost sole copy | No option; `missing_segments` | Reversed, and stricter |
| `MissedReloadTest` with a derived cell | The same with a configured cell | Equal. With the derived cell the listing fails, which is safe. |
| Seven known issues of retention and moved streams; four of listings | The same faults | Fixed. `...RemovedBeforeTheUpgrade` fails the listing, since the loss is unknown. |
| Three known issues of a broadcast's end | `SealTest`, `TwoSiteSealTest` | Fixed for plain listings. Their partial listings pass only by the default that the first row above faults. |
| Four known issues of pins and checkpoints; the tests of `PlaylistStateStore` | `hls_playlist_test.cpp`, `ListingChecker` | Fixed, or obsolete. The property test covers trims, losses and late parts. |
| `...GainsNoSegmentWhenItsEdgeReturns`, `...RecordsHeldFramesAfterTwoTakeovers` | `...GainsOnlyALatePart...`, `KeepsHeldFrames...` | Reversed: late media is a further part, and unproven media stays apart. |
| Copies below a trim point, per-holder expiry, downtime of only the holders | `StaleHolderTest`, `RetentionTest` | Reversed: deletion follows a commit. The trim's window grew from 5 to 10 s for its round trips. |
| Refill tracking, version 1 of the uptime, `SrtTimestampCorrector`, SRT threads, eviction of colliding viewers | `SrtReceiverTest`, `CollidingNamesTest`, or none | Obsolete |
| `MixedReleaseTest`, `KeptCellTest`, the three OLD known issues, other tests with a running 0.2.0 or 0.3.0 | The same from f418d12, or none | Obsolete. The stored data of all three releases is still tested. |
| `GenerationFloorTest`, the two known issues of generations and tickets | `ColdStartTest`, `LostQuorumTest` | Fixed: the cell waits for a declaration, and the test asserts that it waits. |
| `CellChangeTest`, `CellMoveTest`, three known issues of the configuration | The same on `ConfigurationService` | Equal, or reversed where a refused edit is now a valid change |
| `EndsTheSessionOfADeadEdgeByQuorum`, `RecoversFromWrongKnownBaseDelay`, `ResumesEncoderWhoseClockStopped` | Their successors | Reversed: an end after 10 s, and ages by their upper bound |
| Three SRT scripts, the audit's `late_srt_frame` | `test_srt_callers.py`, `test_srt_uplink.py`, `late_frame` | Equal or stricter. A caller now cannot connect without a quorum. |
| The audit's `decode_only_not_in_gap` | Accepts an unknown gap before the first position | Equal: the edge now sends that gap, and three negative cases test the rule. |
| `early_reload_ends_relay`, `stream_name_with_flv_suffix` | `Type=notify`, `/watch` | Avoided, not fixed: a raw SIGHUP during the load still ends a relay. |
| `DegradedLinkThatFitsNoStream...`, `KeepsLowerPictures...`, `ReorderedJumpFilterTest`, RTMP timestamp limits | Six seeds, 22 cases, `PublisherTimelineTest`, the wrap test | Equal |
| `SafetyChecker::check_listing`; skips of saturated runs | `ListingChecker`; a skip needs a measured host stall | Stricter |
| `test_late_segment_changes_no_entry`, `MarksAFinishedBroadcastOnlyIf...` | With a live frame, a hole timeout of 5 s, or an earlier listing | Equal: a playlist now waits at a hole, and these steps restore the late arrival. Whole URLs are compared. |
| `ReplayLoadTest`, `SpreadsLongListingOverIterations`, `MediaInfoTest` | The same with data imported into the catalog | Equal, except that the 20 ms apply to the second listing; the first commits the positions. |
| Tests that skip segment indexes | `ignores_skipped_indexes` | Equal: it hides only gaps of ids that were never uploaded. |

## Proofs of impossibility

| Proof | Holds | Does it cover exactly the remaining case? |
| --- | --- | --- |
| [Clock offset](deadline-limits.md#clock-offset) | Yes: all readings are 175 ms in both executions | It shows that some assumption is necessary. Two parts are choices: not charging the whole round trip where that would fit the deadline, and a fall of one delay during a reboot, which has an expected failure. |
| [Bytes in a TCP connection](deadline-limits.md#bytes-in-a-tcp-connection) | Yes, for queued or acknowledged bytes | No. A reset could prevent the retransmission of lost segments. The entry says so, and `flv_viewer_gets_late_frames` stays open. |
| [An RTMP backlog](deadline-limits.md#before-the-edge) | Yes | Yes, after a correction: the first version ignored queues that keep the boundaries of writes. The limit of 10% is a choice. |
| [A jump in B-frames](publisher-timeline.md#what-cannot-be-decided) | Yes | For live viewers, and a next frame after 500 ms. From 250 to 500 ms it is a choice, and a recording has no deadline that would force the error. |
| [An undeclared rollback](incarnations.md#what-cannot-be-detected) | Yes, if whole data directories are restored | The first version also failed after a restore of only the metadata, which 0.3.1 had detected. That is fixed. Two choices remain: a witness writes only once per second, and larger cells ignore a late one. |
| [Held frames after two takeovers](spool.md) | Not an impossibility | The registrars could keep a history of epochs, as the entry says. The frames are kept apart instead. |

## The policy of an absent holder

| Test | Replacement | Why |
| --- | --- | --- |
| `ReplacedHolderPreventsNoTrim` | `ReplacedHolderKeepsItsPolicyUntilItLeavesTheTopology` | Reversed: it pinned the [loss](bugs/bug-absent-holder-lost-its-recordings.md). The same trim is asserted after the removal. |
| `FullStoreWaitsForAnAbsentStoreWithoutALimit` | The same faults and assertions with a `replacement_delay` of 90 s, and the stores stay writable | It pinned the [unbounded wait](bugs/bug-unavailable-store-stopped-size-retention.md). Not checked independently yet. |
| The three `ReplacedHolderTest`s | The same assertions | Their set-up needs a trim while a holder is absent. That holder now states a policy that allows it, the wiped metadata keeps the policies, and the full stores have size limits. |

## A restart of a whole catalog

| Test | Replacement | Why |
| --- | --- | --- |
| `RegistersCopiesMadeWithoutQuorumWhenQuorumReturns` | The same faults. The listing must fail until the two lost sites are removed, and is then complete. | No node can tell its history from that of [block snapshots](bugs/bug-block-snapshots-omitted-segments.md). Checked independently. |
| `test_status_names_what_waits_for_an_absent_member` | The same faults and status lines. The node that has a registrar quorum must answer 503 until the absent member returns. | It waited for 200 while [nothing could be acknowledged](health-check.md). Checked independently. |

## Further replacements in 0.5.0

Each was checked independently.

| Test | Change | Why |
| --- | --- | --- |
| `AVoterWithAnOldDiskDoesNotCompleteASecondQuorum` | 20 ms pass before the links return | [Pushed chunks](bugs/bug-renamed-site-keeps-old-topology.md) in flight told the edge of version 2, so it refused the change as stale before it asked the voters. |
| `DetectsSilentCapacityDropAndRaisesTheEstimateAgain` | The estimate must stay until the link recovers | It pinned growth without evidence. |
| `PromptTakeoverLosesNothing` | Three tests of the gap at a takeover | It pinned an unreported loss. |
| `test_players_skip_loss` | ffmpeg must fail, and then plays with `partial=1` | It pinned a skipped segment with exit code 0. |
| `WritesAudioRecordOnlyIfTheFormatChanges` | Two equivalent records of 48 kHz are equal; a case of 24 kHz is new | It compared bytes, not formats. |
