# With two sites, one lost disk lifted all bans

Found by independent testing of the operator's procedures.

**Symptom.** After the registrar's disk was replaced or restored, banned names could publish.

**Cause.** A ban was only in its cell's entries, and the cell of two sites has one member.

**Fix.** `BanBackup` copies each ban and lifting to another node before the reply, and a reset reads them back. A cell of two members would have needed both sites for every claim.

**Cost.** One more round trip and sync for a ban. While the other node is down or [cannot write](bug-full-disk-of-another-node-failed-bans.md), a ban has one copy.

**Tests.** `BanBackupTest`.
