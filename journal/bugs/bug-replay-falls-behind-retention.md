# A replay that met an expired segment never overtook retention

**Found by** independent testing of client histories.

**Symptom.** Retention deleted the oldest broadcast during `zephyr replay`, which then wrote 1 of the 27 remaining segments.

**Cause.** `ReplayReader` retried each expired segment of 2 s for 10 s, so every later one had expired before its request.

**Fix.** When an edge has refused a segment and every healthy edge has been asked, the reader lists the stream again and skips the
segments that the listing no longer has. A "not found" from the edge would not suffice: with one holder gone for good, each fetch of an
expired segment times out. The token may have expired, so `ListSegments` now takes a grant, as an HLS playlist does.

**Cost.** One listing for each refused segment. An earlier release's edge rejects the grant, and the reader then retries as before.
A [partial listing](bug-replay-skips-restarting-store.md) skips nothing.

**Tests.** `ReplayReaderTest.SkipsAllExpiredSegmentsAfterOneListing`, `test_started_replay_outlasts_token_but_not_its_broadcast`.
