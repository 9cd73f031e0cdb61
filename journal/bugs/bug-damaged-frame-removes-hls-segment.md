# One damaged frame removed its MPEG-TS segment

**Found by** independent testing of the clients.

**Symptom.** The segment was answered with 422, and ffmpeg decoded 60 of 115 intact pictures.

**Cause.** The first frame that libavformat refused ended the conversion.

**Fix.** A frame with invalid data is omitted. Other errors still fail the segment.

**Test.** `TransportStreamTest.MuxerOmitsOnlyTheDamagedFrame`.
