# A ban was stored with other names

Found by independent testing of client histories.

**Symptom.** After one ban and a restart, up to 51 of 60 unrelated streams were banned. Lifting those bans returned 200 and did nothing, and a copied lifting defeated later bans.

**Cause.** `EntryTable::start_commit` reused one protobuf message for all entries of a commit, and `write_ban` left the field alone for a name without a ban. The copy had the other name's generation, which later requests did not exceed.

**Fix.** Each entry gets a new message, and `write_ban` clears the field. A reservation exceeds the entry's ban, and a booting registrar raises the generation floor to the highest ban on its disk, so a quorum without that member exceeds it too.
A search of `src/` for messages that outlive a loop iteration or are members found 26 others. Each is sent unchanged, is cleared, or is state on purpose.

Dropping the bans above their entry's generation was rejected: a member that missed the reservation has a valid one of that form, and not every copy has it.

**Cost.** Copies stay until they are lifted. A restart can raise the generations of all names.

**Tests.** `ModerationTest.BanStaysWithItsNameThroughACommitOfSeveralNames`, `LiftsABanThatRelease040CopiedFromAnotherName` and `BanOverridesACopiedLiftingOfAMemberOutsideItsQuorum`.
