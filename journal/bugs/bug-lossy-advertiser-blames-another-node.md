# An advertiser with a queue and loss declared another node slow

**Found by** `HostStallTest` (`SlowAdvertiser`), which failed once each node report had grown by two bytes. The bytes only moved the random losses:
on 0.3.1 the test fails for 13 of 20 other seeds, with stalls of 415 to 483 ms and up to 42 viewer-frames lost.

**Cause.** The loss estimates of the advertiser's channels pass 20% one after another. A loss counted as the advertiser's only once all had,
so it first declared the peer of the earliest channel slow. That advertisement crossed the same lossy network and reached only some nodes.
For 100 ms they disagreed on that peer's streams, and a viewer's node watched at an owner that got no packets.

| Option | Seeds that fail |
| --- | --- |
| Before | 22 of 40 |
| Report losses from 5%, and blame a peer only at four times the median | 6 of 30: the other estimates are often still 0 |
| The loss is the advertiser's if most smoothed round trips exceed 200 ms | 5 of 40: the smoothing lags on idle channels |
| The same with the latest queue sample: chosen | 0 of 40 |

An advertiser with loss but no queue can still blame a peer first. That was not measured.
