# A short change of the audio format becomes silence

**Found by** independent testing of situations that users of other servers report.

**Symptom.** 1.8 s at another sample rate were silent in the playlist and in the download, with status 200.

**Cause.** A segment's format was that of its middle frame, and an entry's that of its first segment. MP4 replaces audio of another format with silence.

**Fix.** `MediaInfo` marks a segment with several formats, and the choice of the container looks at every segment. A download compares every frame with its header.

**Cost.** None.

**A playlist that has MP4 segments anyway** still had the silence: one that was running before the change, has AV1 or Opus, or was recorded by 0.4.0. A cut at the change would lose the video up to the next keyframe.
But a media source takes an initialization segment anywhere in its bytes. So Chromium gets the segment's video first, then each run of audio after its own initialization segment, and the playlist's one again at the end.
With hls.js, the silence of 2.8 s at another sample rate fell from 2.7 s to under the test's 0.5 s, and so it did with 5.1 and in Chromium's own player.

**Cost.** Such segments are `private`. A program that copies Chromium's `User-Agent` and reads only the first initialization segment decodes those runs wrongly, where it had silence.

**Open** for other players, which we cannot test or which ignore a second initialization segment, and for a slice that a group of pictures continues after. Only transcoding would serve them.

**Tests.** `Mp4DownloadTest.RefusesAnAudioFormatThatCoversTheMiddleOfNoSegment`, `test_running_mp4_playlist_has_all_audio`.
