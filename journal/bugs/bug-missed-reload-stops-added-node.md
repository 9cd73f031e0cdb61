# A registrar that had missed a reload stopped the streams of an added node

Found by independent testing of operations.

**How it showed.** 6 of 18 streams that an added node accepted reached no viewer, while every node was healthy.

**Cause.** A view omits the advertised nodes that its topology lacks, so the directory's root took the ingest node for dead and reported no watch to it.

**Fix.** The directory takes a parent's status from the advertisement. Its messages reach that node through the other nodes of its site. All 18 streams arrive.

**Test.** `PartialFailureTest.RootReportsToAnIngestNodeThatItsTopologyLacks`.
