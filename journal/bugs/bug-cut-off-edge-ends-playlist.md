# A cut-off edge ended the playlist of a running broadcast

**Found by** independent testing of client histories.

**Symptom.** During a cut of 6 s, an edge served a pinned playlist with `EXT-X-ENDLIST`, so its players stopped for good.

**Cause.** A lookup without a quorum names no running session, which the listing took for the broadcast's end.

**Fix.** Without a quorum, the newest broadcast counts as running until its newest segment is `replacement_delay` old.

**Cost.** A broadcast that ends just before its cell loses the quorum is open again for up to that time.

**Longer partitions.** An edge cannot tell them from the permanent loss of those sites, after which finished recordings must still end. So only
the broadcasts that the cut interrupted stay open (`InterruptedBroadcasts`): a store notes those whose ingest node leaves within 12 s of a segment,
and an ingest node those whose native publisher leaves it. Both need a quorum of the cell to have left within `replacement_delay`; sites that
fail one after another, and the loss of one site, thus keep no playlist open. With two regions of three relays and a cut of 44 s, three of three playlists
ended before, and none after.

Independent testing then found that broadcasts which had ended within those 12 s stayed open too. The ingest node now tells its stores of the end, in one request that
earlier releases refuse and do not send (`LossOfTheCellReopensNoBroadcastThatHasJustEnded`).

The cost: after the permanent loss of a quorum at once, the playlists of the broadcasts that were running lack their end and
their last HLS segment until the cell is replaced. `zephyr replay` has every segment.

**Restarts.** The note was in memory, so a restart during the partition lost it. Storing it at the cut would miss a node that stops first, so each store
keeps the broadcasts that it is storing in its metadata, until their end or 12 s without a segment. After a boot they count as interrupted until the quorum is reachable.
That costs two commits per broadcast and store.

A store that was down at a broadcast's end and started without the quorum thus reopened its playlist. Stores now remember each stream's last end in memory, for 24 h or a shorter `retention_s` so that ends do not outgrow the recordings, and
state it in listings without a quorum. It overrides another store's note from before its boot, and that store's segment ages, which exclude its downtime.
That costs two optional fields in a listing's response, and one map entry for each stream that has ended. The absence of a note overrides nothing, because a store also drops its note when the publisher moves on.

The playlist still reopens if no reachable store remembers the end (`KnownIssueRestartOfEveryStoreReopensNoBroadcastWhoseEndOneMissed`). Ends on disk, which were not tried, would cover a restart.
If the other store is beyond the partition, no fix is possible: the reachable nodes have the same state as if the broadcast were running.

Independent testing of that change found two regressions. The quorum's return erased the broadcast, so a second cut before its next segment ended the playlist;
it now stays for another 12 s unless the cell denies it (`OutlastsAShortReturnOfTheCell`). And a small cell's broadcast stayed on disk after its
timeout, so a restart reopened it; the timeout now erases it (`RestartAfterLossOfTheSoleRegistrarReopensNoBroadcast`).

**No fix is possible** for members that are cut off one by one. The remaining nodes receive the same messages as after the permanent loss of those sites,
one after another, when the playlist must end to include its last acknowledged segment (`EndsBroadcastWhoseIngestNodeIsTheSecondLostMember`).

**Tests.** In `ListingCheckTest`: `TakesNoRecentBroadcastForFinishedWithoutQuorum`, `KeepsBroadcastRunningDuringLongPartition`,
`KeepsBroadcastRunningThatCanResumeBeyondAPartition`, `KeepsBroadcastRunningAfterRestartDuringPartition`, `EndsBroadcastWhoseIngestNodeIsTheSecondLostMember`; and `InterruptedBroadcastTest`.
