# A short change of the audio format becomes silence

**Found by** independent testing of situations that users of other servers report.

**Symptom.** 1.8 s at another sample rate were silent in the playlist and in the download, with status 200.

**Cause.** A segment's format was that of its middle frame, and an entry's that of its first segment. MP4 replaces audio of another format with silence.

**Fix.** `MediaInfo` marks a segment with several formats, and the choice of the container looks at every segment. A download compares every frame with its header.

**Cost.** None. **Open:** a playlist that is already pinned to MP4, or needs it for AV1 or Opus, still has the silence, and so has one of a recording of 0.4.0 whose change covers no segment's middle.

**Test.** `Mp4DownloadTest.RefusesAnAudioFormatThatCoversTheMiddleOfNoSegment`.
