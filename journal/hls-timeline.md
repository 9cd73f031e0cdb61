# HLS replay of irregular broadcasts

## The problem

The playlist listed each stored segment with the duration from its header, which is the span of its
video, and remuxed it to MPEG-TS with its own timestamps. A scripted RTMP publisher, ffmpeg 5.1 and
hls.js 1.7.5 in Chromium showed this on 5e72855:

| Broadcast | Result |
| --- | --- |
| Video pauses for 12 s of 20 s | The playlist is too short. |
| Audio muted from 3 s to 8 s | hls.js stalls at 2.6 s. |
| Audio muted for 13 s | The audio of the MP4 copy ends at 7.0 s of 20 s. |
| Jump of 3,600 s; reset to 0 | hls.js never ends; 12 s become 9.1 s. |
| Audio 7 s late; video 2 s late; AV1 | The MP4 copy lacks the track. |
| 250 frames between keyframes | A seek is a fatal parsing error. |

A playlist needs facts that only the segments' bytes had: each track's interval and configuration,
and whether a segment starts with a keyframe.

## Where those facts come from

| Option | Verdict |
| --- | --- |
| Segment format 2, with a right duration and flags | An old store refuses the version, an old reader recomputes the duration and refuses another, and a native publisher's backfill must equal the edge's bytes. It also does nothing for stored data. Not built. |
| Longer stored segments, always from keyframe to keyframe | Delays acknowledgements by a whole group of pictures, and does nothing for stored data. Not built. |
| The edge reads the segments | A playlist request would move the whole recording over the backbone. Not built. |
| Infer from the listed durations | A jump or a new configuration at a keyframe leaves no trace. Not built. |
| **The store computes a 33-byte `MediaInfo`** | It fits in the padding of the record header, which old nodes ignore. For a record without it, the store reads the segment at the first listing. |

The plan of each HLS segment is in its URL, so a segment request needs no listing and no state.
Formatting 72 h (129,600 entries, 40 MB with a grant) took 338 ms with a string for each parameter,
and takes 63 to 84 ms with one buffer, on a loaded machine. That delayed the worker's live viewers, so a long playlist is now
formatted on another thread. Short ones stay on the worker, where they do not queue behind long ones.

## A pause of the video

ffmpeg treats a decode time step above 10 s in an HLS input as a jump, and removes it from that track.
Its MP4 demuxer does not pass on the duration of a fragment's sample, so one long sample does not help.

| Option | Result |
| --- | --- |
| Repeat the last keyframe | Resets the decoder, and an encoder that was merely not fed resumes with a P-frame. Kept only before a keyframe, for late video and long pauses. |
| Decode the first frame after the pause early, and keep its presentation time | Built first, because every presentation time stays exact, and ffmpeg's copy was right. But that frame then lasts for seconds, and hls.js adds the duration to its presentation time: a 20 s replay ended at 22.2 s. |
| **Show the last frames before the pause during it** | Right in both players. One frame for each 9 s is late, plus the frames that are reordered with it. |

With B-frames, x264 gives the first frames after a pause decode times from before it, with composition
offsets of 12 s. hls.js ended that replay at 28.2 s until those decode times were moved to the end of
the pause.

Beyond 60 s an HLS segment ends inside the pause, later ones repeat a keyframe, and the frames that resumed the group of pictures
were dropped. One segment for the whole pause has no bound, and a running playlist cannot know how the video will resume. So the
resuming segment names the stored segments of that group and repeats their frames 1 ms apart. It also starts with a keyframe that way.

## Other findings

- With one repeated keyframe a second and a short buffer, Chromium never showed the first picture.
  Five a second work.
- After a discontinuity, hls.js continues at the previous segment's last presentation time. Stretching
  the last video frame over the space between two sessions therefore left a hole of 86 ms, and a
  stall after a change of codec. The video now ends before that space.
- The entry before the newest one depended on the newest entry's later stored segments, so a running
  playlist changed. A property test found it; a boundary now reads only the first stored segment.
- MPEG-TS was to be deleted. hls.js derives no usable codec string for MP3 in MP4, and ffmpeg skips a
  second `moov` box, so a change of the AAC format would be missed (both from reading, not tried).
  Both worked as MPEG-TS, so those recordings keep it.
- ffmpeg delays video by its most negative composition offset, one frame here. The offsets are written
  unchanged anyway, as CMAF does.

An independent check found two more faults. At 1 fps with B-frames, a stored segment's last frame has a composition offset of
seconds and was taken for the end of a pause, so the next segment looked like a reset and 14 s replayed as 18.4 s. Bounding every move by the
segment's end broke real pauses, and leaving the frame in place made hls.js report appends without progress. The bound now applies
unless the offset exceeds 18 frame intervals. With intra refresh, a seek stalled for good until the segments got the SEI message of
[HTTP-FLV](recovery-points.md). A seek in open groups of pictures still fails in Chromium, which would need the gray reference pictures.

## The end of a playlist

The registrars know whether a stream is live, but they say "ended" before its last segment is stored.
The ingest node knows both, and is nearly always a holder, so each listing response says which
generation its node still records or writes. After a failover, the new ingest node is no holder until it
has stored a segment, and players that reloaded in those seconds got an end. So the index members also report the session that their
registrars know. They do so only while its edge is reachable, or the newest segment of an RTMP broadcast whose edge died would be
withheld for 10 s. That left an end between an edge's death and the next claim. Only a native publisher can resume, and only it
claims with an attempt above 0, so such a session now counts as running until a quorum ends it. That change alone failed its test: since
storage has its own thread, its listener had not reached the registrars at all. They now send each record change to that thread.

Earlier entries changed when a track or audio format appeared, or retention deleted the start: tracks, format, positions and numbers all
came from the whole listing. State at the edge would not survive a change of edge, and the number of deleted entries cannot be derived.
The reload URL therefore carries those decisions, anchored at the newest entry. A late track is left out for such a player; adding it after a
discontinuity was not tried, since a Media Source buffer cannot gain a track. Still open: the target duration can rise, an entry
whose filler came from a deleted segment gets another source, and a late upload that fills a hole changes later entries.

## Memory

Fifty connections that requested a 25 MB segment and did not read raised the relay's peak memory:

| Protocol | 5e72855 | With `ReplayQueue` |
| --- | --- | --- |
| HLS | 1,346 MiB | 286 MiB |
| Native, 64 requests each | 2,663 MiB | 238 MiB |

A limit for each address would hurt viewers behind one NAT, and a limit for each connection alone
does not bound the edge. Serving one request at a time on a connection would make the readers that
share a native connection time out. So there is one budget, and only a connection that does not read
while others wait is closed. A size is unknown until the segment arrives, so a request reserves the
largest size seen for its stream.

With 300 such connections, a real request waited behind all of them: about 8 fit the budget, and each holds it for 2 s. They cannot be
told from real ones before they are served, and a shorter timeout would close real clients on lossy links. After a stall the order
is therefore proven readers, then clean addresses, then last in, first out. The order is shared by the workers, because the one that closes a
connection would otherwise always reuse its memory. A new connection that arrives just before a flood, from the same address, still waits behind it.

## A late part inside a group of pictures

The audit found 36 pictures that `zephyr replay` had and HLS lacked, without a gap. A partition had cut a segment inside its group of pictures, a listing had sealed the broadcast there, and the rest came as a late part,
whose frames before its first keyframe were dropped. The references of a long pause now also serve such a part.
Taking them from the fold's bounded state failed if another broadcast lay in between. Finding them in the listing and naming them in the URL let a trim change that URL, which two property tests caught.
So the URL has only `late=1`, and that one request costs a listing. Once the start of the group is trimmed or lost, the pictures cannot be decoded, and a keyframe fills their time.
