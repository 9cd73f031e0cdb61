# A one-way split excludes a node of the larger side (open)

**Found by** seed 9578 of the simulator, one of the 1,667 split sites in 10,000 seeds; not shown on real processes.

**Symptom.** Three of eight nodes stop receiving from the other five. The advertiser, which is one of the five, tells its clients to move.

**Cause.** One of the three advertises the site without it, but still with three others of the larger side, whose channels are not yet down. The former advertiser counts
five nodes against six, and waits 250 ms for one of those three to take over. They wait in turn until their channel to each lower index of the smaller side is down, which takes longer.

**Tried.** Preferring a successor whose channel is not suspect, in `SiteMembership::select_advertiser`, passes this seed and the simulator's tests. It is not applied:
it only shortens the race, and also lets a node that has stopped receiving elect itself sooner. It has not been compared over 10,000 seeds, and fewer cannot show a rate this low.

**Test.** `KnownIssueOneWaySplitExcludesNoNodeOfTheLargerSide` is the expected failure. It first ran seed 9578, which lost the race when the session messages changed.
It now cuts the paths from two of the five nodes later than the others, which keeps them in the rival's advertisement. No fixed schedule is stable either: a grid of 220 start times and lags
had the race for 3 of 12 simulator seeds. With the seed, the start and a lag of 175 to 275 ms drawn together, 9 of 600 schedules had it, at lags of 214 to 272 ms.
The test searches up to 1,000 schedules, and fails if none has the race.

Seed 5000564, one of 2,600 later ones, had the same split and the same symptom.
