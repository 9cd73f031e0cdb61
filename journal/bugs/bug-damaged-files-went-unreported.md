# Several kinds of damaged file went unreported

Found by an independent review of the code against its libraries.

**Symptom.** Nothing counted a damaged index, mirror file, ledger or configuration, an unreadable manifest, a missing log file, or a journal that was deleted with its index. A damaged recovery declaration failed the start, and `read_file` returned short content after a read error.

**Cause.** Each reader had its own rule.

**Fix.** They share `is_environment_error` and `read_available_bytes`. Two marker files reveal a deleted journal, though not its segments.

**Cost.** None measured.

**Tests.** `SegmentLogTest.ReportsEachUnreadableFile` and `ReportsALogFileThatIsDeletedBetweenTwoBoots`; `test_relay_starts_and_reports_damage_to_every_other_file`.
