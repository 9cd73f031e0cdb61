# With one region, a handover with 0.3.0 omits frames (open)

**Found by** independent testing of the upload of unstored segments.

**Symptom.** The frames that reach the old edge after its revocation are not recorded. If the next session starts inside a group of pictures, HLS omits its rest.

**Cause.** With one region, a client of 0.3.0 keeps no frame. An edge of 0.3.0 cuts the segments itself, in an index range of its own, and confirms none.

**Why it stays.** No relay can get frames that a released client has freed. A newer client could keep them, but no message of an edge of 0.3.0 says which
frames it has admitted, so an upload would record some twice. The registrars learn that number from the release, which can follow the next session's
acceptance or never come, and those of 0.3.0 pass it to no publisher. For the same reason nothing shows that two index ranges adjoin, which HLS needs to join them.
The loss is that of 0.3.0 alone, and ends with the upgrade.

**Tests.** `KnownIssueOneRegionGetsTheFramesSentToASupersededOlderEdge`, expected to fail. `test_rolling_upgrade_of_one_region_keeps_recording` bounds the loss.
