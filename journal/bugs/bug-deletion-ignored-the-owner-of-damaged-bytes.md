# A deletion erased, or waited for, the damaged media of other broadcasts

Found by independent testing of the recordings. Both were regressions of [an unreleased fix](bug-damaged-files-kept-deleted-media.md).

**Symptom.** One unreadable log file kept every deletion at 202. The deletion of one stream erased 200 kB of another stream's damaged record.

**Cause.** Bytes outside a usable record counted as those of every stream and generation.

**Fix.** The verified entries of the file's summary, finished or not, give each block's stream and generation. A file that is set aside keeps them in an `.owners` list. A deletion erases only its own blocks, and fails while a block that is not zeros has no known owner.

**Cost.** Such a block keeps the node pending in every deletion until the operator removes the file. That takes a lost summary, a torn write whose header is lost but whose payload is not, or a damaged file that an earlier release has set aside.

**Tests.** `SegmentLogTest.DeletionErasesTheBytesOfNoKnownRecord`, `DeletionKeepsTheBytesOfAnUnknownBroadcastAndFailsUnlessTheyAreZeros` and `UnreadableLogFileDelaysOnlyTheDeletionsOfTheBroadcastsInItsSummary`.
