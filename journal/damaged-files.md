# Damaged data files

## Problem

One flipped bit in a log file's header made the scan return no record, and a file without records is removed.
`EIO` looked the same as an empty block. 100 overwritten bytes in `data.mdb` crashed the relay in 14 of 25 trials.
Reading the code showed a third fault: an uptime that damage had raised would expire every recording.

## The metadata database

| Option | Result |
| --- | --- |
| Catch `SIGSEGV` and `SIGBUS` in the relay | Unsound: LMDB calls `memmove` with sizes from the file before it faults. Not built. |
| Verify in a short-lived child at start-up | Misses the free list, which only a write reads, and damage while the relay runs. Not built. |
| A checksummed journal of our own | Needs compaction, and still a child process to migrate old files. Not built. |
| A checksum in each value | Misses lost entries and a rollback, and changes every stored value. Not built. |
| **LMDB in a child process, one checksum of all entries, and a commit count in a second file** | Chosen. |

The checksum is a sum of entry hashes, so a commit updates it from the old and new values alone. The count
is for a damaged meta page: LMDB then picks the older one, whose contents are consistent, checksum included.

With a million entries, three runs on a busy machine:

| | Result |
| --- | --- |
| A commit of 16 entries, in the same process | 0.77-1.09 ms |
| The same through the child | 0.89-1.37 ms |
| Verification at start-up | 0.33-0.44 s |
| Scan through the socket | 0.10-0.27 s |

Two findings of the seeded tests:

- A commit failed forever with `EFBIG`, which we had classed with a full disk. We guessed at the page count in the meta page and added
  a check; the failure stayed, so the bad page number came from elsewhere, presumably the free list. The check is gone, and `EFBIG` without
  `RLIMIT_FSIZE` counts as damage.
- In a database of the last release, which has no checksum, one changed letter in a stored name made the registrar refuse the real
  name forever as an id collision. An entry must now match its key. The collision test had relied on such an entry,
  and now uses two names whose ids do collide; a rho search found them in 10 core-minutes.

Under `ulimit -v 16000000` the 32 GiB map failed with `ENOMEM`, and a healthy database was set aside. A damaged page count gives the same error, so no
list of error codes can tell them apart. A file is now set aside only if a new database opens beside it.

An old database cannot be verified, so its uptime is ignored once, and stored ages no longer raise the clock.

## The segment log

A segment carries its own id and CRC, so it survives its record header. Its size is found by testing the CRC before the zero
padding of each block, which needs no knowledge of the frame encoding. The tag in a record header exists so that a payload cannot pose as a record.
Salvage therefore applies only where the previous record ends, unless the file header is damaged too. In that case a crafted payload inside a
segment that is also damaged could be taken for a record; we accept that in exchange for the rest of the file.

Rewriting a damaged file would write to a failing disk and need space, so the scan never modifies it. A corrupt
copy used to be erased at once. With one region it is the only copy, and `EIO` may pass, so it now stays until repair has replaced it.
A torn write cannot be told from damage to the last record, and is reported too. A newest file that is cut at a record
boundary cannot be told from a complete one; repair covers that.

## Starting the child

The child was first a plain fork. Under AddressSanitizer one run of seven then hung at the start of a new child, probably
on a lock that another thread had held at the fork. The relay now spawns its own executable, and a constructor takes
over before `main`, so the unit tests need no helper program.
