# The survivor of two sites omitted segments that were listed as durable

Found by independent testing of the catalog.

**Symptom.** While the member b/0 was cut off, another node of b stored the second copies, and the admin API listed the segments as durable. After site a had failed, b/0 listed none of them, and no loss.
For RTMP, SRT and WHIP publishers, that list is the only confirmation.

**Cause.** A listing took two copies for durability. An acknowledgement also needs the entry at a write quorum, and a member of two accepts entries alone. Of three members, one could likewise have an entry whose commit had failed.

**Fix.** A read reports the entries that fewer voters than a write quorum have, and a listing states those as not durable. With more than two members, a position proves the quorum too, and a listing spreads the other entries, so one
member that has missed a commit does not keep a segment from that list. Asking all stores at the lone member was not built: it can be cut off from its own site.

**Cost.** While either of two members is absent, all segments are under `single_region_segments`, even if another node of its site has the copies. The other member cannot tell which entries it has.

**Tests.** `TwoSiteSealTest.ListsAsDurableOnlyTheEntriesOfBothMembers`, `SealTest.ListsAsDurableTheEntriesThatOneVoterHasMissed` and `survivor_of_two_sites_omits_durable_segments`.
`CatalogProtocolTest` also requires each segment that was listed as durable. It does not require its size: if a native publisher sends two versions of one id, only the acknowledgement says which one is decided.
