# A short keyframe interval starved backfill and probes

**Found by** independent testing of the clients.

**Symptom.** With intra-only video, 2 to 6 segments were still missing from the recording 25 s after an uplink outage of 5 s.
Over TCP, the target bitrate also stayed reduced after a dip.

**Cause.** `SendPolicy` paused backfill 100 ms and probes 350 ms before each predicted keyframe, which covered the whole of a shorter interval.

**Fix.** The pauses are at most a quarter and three quarters of the interval. No segment is missing in that case.

**Cost.** With an interval under 467 ms, a keyframe can queue behind a probe, and under 400 ms behind backfill. Longer intervals are unaffected.

**Tests.** `PausesBackfillForAtMostAQuarterOfTheKeyframeInterval`, `ProbesAfterAKeyframeAtEveryKeyframeInterval`.
