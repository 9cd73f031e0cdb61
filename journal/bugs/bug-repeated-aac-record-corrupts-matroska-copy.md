# A repeated AAC record made a viewer's Matroska file unreadable

**Found by** independent testing of the clients.

**Symptom.** After a drain or failure of the publisher's edge, none of 420 pictures of an FLV viewer's `ffmpeg -c copy out.mkv` decoded.

**Cause.** `FlvViewerEncoder` repeated both codec records at each session. ffmpeg's Matroska muxer writes an unreadable file after a second AAC record.

**Fix.** The audio record is written only if the codec or the record differs from the viewer's last audio, also across a session without audio.
All 420 pictures decode after a drain, and 385 after a crash. **Cost:** one shared pointer per viewer.

Independent testing of that fix found two more repetitions, both with SRT publishers: a session announces AAC before it has the record, and the
record from an ADTS header lacks ffmpeg's extension that states the absence of SBR. The first is fixed. Ignoring the extension fixed the
second, but was undone: HE-AAC over SRT then lost its SBR after a session with AAC-LC. It is now ignored from 32 kHz on, as in a download, since the core of HE-AAC has a lower rate.

**Test.** `WritesAudioRecordOnlyIfTheFormatChanges`. `KeepsViewerAcrossRepublishAndClosesOldPublisherWithReason` now requires the record's absence.

**Open.** A session with another AAC format needs its record, and still triggers the defect, as does a plain FLV file with two records.
Without the record, every player would decode the new audio wrongly. Expected failure: `aac_change_corrupts_matroska_copy`.
