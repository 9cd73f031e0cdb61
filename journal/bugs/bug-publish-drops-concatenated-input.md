# `zephyr publish` dropped concatenated input and exited with 0

Found by independent testing of the clients. Of `cat a.flv b.flv`, only the first file was published.

**Cause.** Tag headers were not validated. The second file header read as a tag of 5 MB, and so as an incomplete last tag.

**Fix.** A file header between tags is skipped, and renditions are matched on timelines without resets. Any other invalid tag header ends
the broadcast in order, with exit code 1.

**Cost.** A file with invalid data after its last tag now exits with 1.

**Test.** `test_publish_reads_concatenated_files_and_fails_at_invalid_tag`.
