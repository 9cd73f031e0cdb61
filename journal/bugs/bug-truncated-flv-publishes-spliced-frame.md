# `zephyr publish` mishandled three kinds of concatenated or damaged input

**Found by** independent testing of the clients.

**Symptom.** A tag that a killed encoder left incomplete was completed with the next file's bytes and published, and the command then ended. At a frame over 8 MiB,
the open segment was not recorded. An audio-only file after a video-only one was recorded on top of it, and a file that added a track had its tracks apart by the
previous file's duration.

**Cause.** The size field after a tag was ignored. The demuxer's error left the event loop without ending the broadcast. A timestamp reset shows only within a track.

**Fix.** A tag header, or a tag whose size field is wrong or absent, is searched for a file header, and reading continues there. A refused frame ends the broadcast
before the error is reported. A file whose header names a track that the previous one lacks is moved after it.

**Cost.** One pass over each tag of a muxer that writes wrong size fields.

**Tests.** `FlvInputTest`.
