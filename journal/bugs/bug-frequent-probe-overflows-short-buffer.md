# A probe every 10 s overflowed a short buffer

**Found by** independent testing of [the gentler padding](bug-blind-padding-fills-queue.md). The only stream of a slow link with a buffer of 40 ms lost frames in 9 of 13 runs.

**Cause.** That change had also shortened the pause of a lightly loaded link with jitter from 60 to 10 s. A probe that jitter cannot hide must queue more than the jitter, which such a buffer cannot hold.

**Fix.** The pause is 60 s again. One of six runs then lost 39 of 3,605 frames, at its one probe; four runs of the code before both changes lost none.

**Cost.** Such a link again notices its recovery late. It withholds no traffic meanwhile.

**Test.** `LightlyLoadedChannelTest.SendsOnlyTrainsOnASlowLinkWithJitter`.
