# Downloads that were read steadily were closed as stalled

**Found by** independent testing of situations that users of other servers have reported.

**Symptom.** Of 60 clients that read `recording.mp4` at its 3 Mbit/s, 27 to 30 were cut off after 1.0 to 2.6 MB.

**Cause.** Only a shrinking backlog in user space counted as progress. The first write puts megabytes into the socket, which takes nothing more until they have drained.

**Fix.** Progress is measured in the bytes that the client has acknowledged.

**Cost.** One `ioctl` in each poll for each connection with a backlog. A download still holds a part of up to 8 MiB, so beyond 32 of them, parts wait for memory.

**Tests.** `test_steady_reader_is_not_closed_while_memory_is_short`.
