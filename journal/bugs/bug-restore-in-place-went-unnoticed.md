# A restore in place omitted segments and revived a superseded ticket

**Found by** independent testing of the detection of restores.

**Symptom.** After `cp -a` or `rsync --inplace` of a backup from the relay's last run, listings had 1 of 2 acknowledged segments with status 200, and a superseded publisher resumed. So it did after any incremental restore of a relay that had last run 0.4.0.

**Cause.** The evidence of a copy was the inode of files that the relay itself overwrites in place. Release 0.4.0 records no inode for them.

**Fix.** Each commit creates `COUNT.identity` anew, with the count and that file's own inode number and creation time. A backup's bytes then name an inode that is gone, however they are written back. A tool that skips the file leaves the later count.
Without a current identity, a count file whose change time or creation time is later than its modification time has been restored.

| Option | Verdict |
| --- | --- |
| The change time alone | A platform that sets the owner at each start would reset the cell at each restart. It is only the fallback. |
| A new file name for each commit | Not built. Nearly every backup of a busy relay would fail on a vanished file. |
| Renew the file once per second | Not built. It would miss a backup from the last second before a crash. |
| Write a temporary file and rename it | Not built. ext4 then writes each one to the disk at once. |

**Cost.** Medians of 0.14, 0.29 and 0.31 ms for each commit, for the system calls alone on a busy host whose syncs took 0.24 to 0.29 ms. A backup of a running relay can find the file missing. A `chown` or `chmod` between a power failure or 0.4.0 and the next start counts as a restore once. Files of 0.4.0 that are copied back without their times are not detected.

**Tests.** `CommitMirrorTest`; `test_restored_members_omit_no_segment[in_place]`; `test_superseded_ticket_is_refused_after_an_incremental_restore`, three of whose four cases failed before; `test_ticket_outlasts_an_upgrade_and_a_later_change_of_file_modes`.
