# A track with a record but no frames blocked players

Found by independent testing of the connectors. mpegts.js played nothing of a WHIP stream whose audio transceiver had no
track.

**Cause.** A record counted as the track's start, so the track was not withdrawn after 5 s.

**Fix.** Only a frame starts a track. A withdrawn track gets its record back at its first frame.

**Test.** `RtpMediaTest.WithdrawsOfferedAudioUntilItStarts`,
`FlvDemuxerTest.WithdrawsTrackThatHasOnlyItsRecordUntilItStarts`.
