# Salvage can take a publisher's payload for a segment

**Found by** a review of the salvage code.

**Symptom.** If a log file's header and one of its records are both damaged, a block-aligned segment inside that record's payload is
accepted under the id that it names. At start-up it even replaced an intact local record with that id.

**Cause.** Without the salt, nothing in the file tells a record boundary from bytes that imitate one.

**Partial fix.** A salvaged segment never replaces different bytes that have a valid record header. Repair deletes it if two regions have
other bytes under its id. A store that has no other copy of that id still serves it. Refusing every segment after the first break would
close that case, but would lose the rest of each file whose first blocks are overwritten.

**Test.** `RepairTest.SalvagedSegmentDoesNotReplaceRecordWithValidHeader`.

**Further fix.** The newest file's summary now has every synced record, and salvage skips the blocks inside them. The manifest has each
file's number beside its salt, so the tags still find the records behind a damaged file header (`SegmentLogTest.SalvagesNoSegmentFromAPayload`).

**Still open** if the header, the summary and the manifest's entry are all lost, and the record with the crafted payload is damaged too. The
bytes then equal those of a file with a short damaged record before an intact one, which 0.3.0 salvages, so no rule can serve
both (`KnownIssueSalvagesNoSegmentFromAPayloadWithoutAnyCopyOfTheSalt`).
