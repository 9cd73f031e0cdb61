# Listings of a long recording aborted the relay

Found by independent testing of storage.

**Symptom.** 150 players that requested the playlist of a 72 h recording at once aborted the relay: "the storage thread has made no
progress for 5 s". So did 150 requests for an absent segment. At an edge without a copy, 60 players took 1.7 GiB.

**Cause.** A listing of unknown size reserved 1 MiB and took 60, and the listing after a failed fetch reserved nothing. Local pages
followed each other through timers that were due at once, so all listings ran in one iteration.

**Fix.** A listing names the segments that its reservation covers. If it proves longer it stops, and the worker queues it again with
its real size. `PageScheduler` serves four full pages in each iteration.

**Cost.** A worker's first listing of a recording of over 2,048 segments takes one more lookup and two more pages.

**Tests.** `LoneRelayListingTest`, `ReplayLoadTest.RefusesListingAboveLimitOfRequestAndNamesSufficientLimit`,
`HlsListingTest.RepeatsLongListingWithMemoryForItsSize`.
