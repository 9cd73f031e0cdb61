# A restarted ingest node kept its former broadcast's playlist open

**Found by** `test_stop_of_every_site_keeps_the_open_segment` on a loaded machine.

**Symptom.** After a stop and start of every site, an RTMP recording lacked its last segment for 10 s. With one segment, HLS
answered 404, in 14 of 14 runs that shared three cores.

**Cause.** The registrars had stopped before the session's end reached them. A session without a ticket counted as running while its
ingest node was reachable, although that node had rebooted.

**Fix.** It counts as running only in the boot of the ingest node in which a registrar last changed its record.

**Cost.** A restarted registrar does not report such a session until its holder has claimed it again. The ingest node still does.

**Test.** `StorageActorTest.BroadcastWithoutTicketEndsWithTheBootOfItsIngestNode`.
