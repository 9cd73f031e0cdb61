# An upgraded edge ended a running playlist beside 0.2.0

Found by independent testing of operations. While the registrars ran 0.2.0, the playlist of a running broadcast had `EXT-X-ENDLIST`.

**Cause.** Index members of 0.2.0 send no `live_generation`, which the lookup took for "no session". Their stores report neither a
recording nor the age of a segment.

**Fix.** A member sends the field even if it is 0. If the lookup finds no session and a voter has sent neither the field nor a mark,
`SessionStateLookup` watches the stream in the directory and takes the state from its record.

**Cost.** 3 bytes per index page. Beside 0.2.0, a listing takes one more round trip to the cell, or 2 s if no record arrives, and the edge
receives the live stream for 2 s. Edges of 0.2.0 still end every playlist.

**Test.** `test_upgraded_edge_ends_a_playlist_only_with_its_broadcast`.
