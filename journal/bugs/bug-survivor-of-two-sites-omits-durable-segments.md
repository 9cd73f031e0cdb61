# The survivor of two sites omits segments that were listed as durable

**Found by** independent testing of the catalog.

**Symptom.** The catalog member of site b is cut off while another node of b stores the second copies. Site a lists four durable segments and fails. For 8 s after the member returns, until the holder's next verification, b answers 200 with no segment and no loss.

**Cause.** `add_segments` in `listing_result.cpp` calls a segment durable once stores in two regions have it, although only one of the two members has its entry. An acknowledgement needs both.

**Fix.** None; the bug is open. A listing should apply the acknowledgement's condition.

**Cost.** None.

**Tests.** `survivor_of_two_sites_omits_durable_segments`, an expected failure.
