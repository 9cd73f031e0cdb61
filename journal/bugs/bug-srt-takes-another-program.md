# SRT took the tracks of another program whose map shared a PID

**Found by** independent testing of the clients.

**Symptom.** Viewers got all pictures of the second program, and none of the first.

**Cause.** The demuxer ignored a map's program number. It also read only the first section of a packet, and not the end of one that precedes the next.

**Fix.** It reads every section, and takes only the map of the first program.

**Cost.** None.

**Test.** `TransportStreamTest.SelectsTheFirstProgramAmongMapsThatShareAPacketIdentifier`.
