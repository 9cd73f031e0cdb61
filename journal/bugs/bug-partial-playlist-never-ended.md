# A partial playlist never ended after the loss of its cell (partly open)

**Found by** the design of [partial listings](../committed-positions.md#partial-listings).

**Symptom.** All registrars of a running broadcast were lost, and its publisher left. With `partial=1`, players reloaded its playlist for ever.

**Cause.** The ingest node knew that the broadcast could not resume, but the stores got only committed seals. Its last segment and its held frames also waited for the cell, and delayed that commit.

**Fix.** The stores get that seal if its commit fails, or has waited for `replacement_delay`. A listing without either quorum then ends the broadcast despite its pending segments.
The first version lacked that last rule. It passed a unit test whose session had no held frame, and failed on real relays.

**Cost.** If the cell returns, such a playlist gains the held frames after its end, as `partial=1` allows.

**No fix is possible** if the ingest node is lost too, or its native publisher can resume. The remaining nodes then receive the same messages as in a partition behind which the broadcast continues, where the playlist must not end. A timeout would end it there too. The playlist ends once the cell is recovered or replaced.

**Tests.** `SealTest.PartialListingEndsABroadcast*`, and `PartialListingEndsNoBroadcast*` for the rest.
