# The native protocol accepted codec records of 8 MiB

Found by independent testing of access control. The ingest node repeats the record on audio frames, so 2,500 bytes of audio became 408 MB
for each viewer. With `forwarding.max_fragment_bytes = 500`, the record and a large frame failed the assertion on the fragment count.

Only the FLV demuxer checked the limit of 64 KiB. `parse_published_frame` now checks both records of every rendition, and the edge closes
the connection with the size and the limit. Stored segments are parsed as before. The room for a frame's header grew from 128 to 129 KiB,
because two records of the maximum size and a frame of 8 MiB did not fit a message.

Test: `PublishedFrameTest.LimitsEachCodecRecordOfEachRendition`.
