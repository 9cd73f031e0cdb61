# A playlist as a function of the catalog

**Problem.** Each edge derived a playlist's order, numbers and end from its own listing. A *pin* in the URL and a *checkpoint* in the
cell repaired the differences between listings: 1,000 lines, three rounds of fixes (`bugs/bug-late-segment-changes-running-playlist.md`,
`bugs/bug-expiry-renumbers-pinned-playlist.md`), and still eight known issues in which a playlist was renumbered, reopened or changed.
The catalog now commits one order. What remained was to make the text depend on nothing else.

## Numbers and times after a trim

An entry joins stored segments up to the next keyframe, and its time is a sum over all earlier sessions. A catalog position therefore
is neither a sequence number nor a time.

| Option | Result |
| --- | --- |
| One entry for each stored segment, numbered by position | Not built. With x264's default of a keyframe every 10 s, every second entry would start without one. |
| An anchor in the URL, as the pin had | Not built again. It fails once the anchor is trimmed, which is what the checkpoints were for. |
| Keep the trimmed entries in the catalog | Not built: 43,200 entries a day, without a bound, for a stream that never ends. |
| Store the state of the fold with the trim point | Chosen. The planner made five passes over the listing; it became one fold with a bounded state (`TimelineState`), encoded as the *replay cursor*. |

The cursor must serve every player, so it counts sequence numbers for each of five target durations.

A wrong guess: that one count of discontinuities would serve all formats, since an unneeded `EXT-X-DISCONTINUITY` on a continuous timeline
looked harmless. `test_reloaded_playlist_plays_past_a_change_from_mp3` failed: where the playlist replaces AAC by MP3 silence, hls.js left a
hole at the tag and seeked from 5.52 to 6.18 s. The state now has a source and a count for each of six selections of audio codecs.

The cursor makes the joining rules a stored format. A change of those rules renumbers the playlists that are running during an upgrade.

## A fixed target duration

RFC 8216 forbids a change of the target duration, and a later entry can last 3 min.

- One large constant: players wait half the target after a reload without news, so 90 s. Not built.
- The longest entry at creation, as before: one pause of 50 s would slow every reload. The median chooses instead.
- A target below 10 s: a held picture lasts up to 9 s, so a slice could have no video frame. The cost of 10 s is that a player at
  the end of a running playlist waits 5 s, not 1 s, after a reload without news.

A longer entry is built whole and cut by decode time, so that each slice fetches the entry's stored segments again.
Slices inside a group of pictures played at once. Slices inside a pause of the video took three attempts, on a 60 s recording with a 24 s pause and B-frames:

| Attempt | hls.js 1.7.5 |
| --- | --- |
| Cut only | `bufferAppendNoProgress`, and a position of 67.9 s |
| Move the last frames before the pause to the slice boundaries, and keep their presentation order | A slice of 9.1 s counted as 29.0 s, because a frame was presented after the pause. Stalled at 39.9 s. |
| Present each moved frame at its decode time | Plays to the end; ffmpeg 5.1 decodes every frame from both containers. |

## Loss

The second edition of the HLS specification (draft-pantos-hls-rfc8216bis) has `EXT-X-GAP`: the next URL has no media, and clients should not load it. The available copies
of the draft ended before that section, so the wording was checked only as three parsers quote it. Measured with one lost segment of five:

| Player | Gap at the start | In the middle | At the end |
| --- | --- | --- | --- |
| ffmpeg 5.1 and 9, whose libraries do not contain the tag's name | Skip the 410, decode all other frames, exit with 0 | The same | The same |
| hls.js 1.7.5 | Loaded nothing. `EXT-X-START` now points past the gap. | Seeks past it | Never ended: its fragment tracker excludes a gap from the end of the list. 1 s of filler now follows. |

hls.js also waits 1 s after a gap before it loads the next segment. At eightfold speed the playhead reached the gap in that second, and 1 of 8 runs hung in a seek.
No playlist can prevent that, so the test player starts once that segment is loaded.

An entry is a gap if any of its stored segments is lost, so HLS omits up to one group of pictures more than `zephyr replay`.

A URL names the segment whose keyframe or audio format fills a pause. Keeping that segment beyond the trim point would serve deleted media. The URL stays, and the edge
substitutes the nearest retained source, at the cost of one listing.

An unreachable segment stays in a reloaded playlist. The original URL still answers 503 then, since ffmpeg would skip the segment and exit with 0.

## The last entry before a later broadcast

hls.js needs both tracks to end at one time before a discontinuity (`hls-timeline.md`), so a later broadcast extended the last entry of an ended
playlist by about 100 ms. No player saw that, since none reloads after `EXT-X-ENDLIST`, but one URL had two versions of an entry.

| Option | Result |
| --- | --- |
| Leave the last entry as it ended, as a late part did | Not built: every change of broadcast would have the hole that stalled hls.js. |
| An entry of filler between broadcasts | Not built: it shows an earlier keyframe, and adds a frame to every copy. |
| End every recording with the 100 ms | Not built: each `ffmpeg -c copy` of a finished recording would gain silence. |
| End only a reloaded playlist that can continue with them | The first version. `close_part` computes the boundary without the next segment, for broadcasts and late parts alike. The original URL still got the longer entry once the next broadcast had ended. |
| For ffmpeg the silence starts the next broadcast's first entry, and every other client gets the padded entry at once | No entry changed, in 100 random recordings. But every recording that another client downloaded gained up to 106 ms of silence (`test_mp4_copy_keeps_presentation_times`). |
| **The same, but only browsers get the padded entry** | **Chosen.** Only hls.js needs it, and a browser plays the recording instead of copying it. Behind a proxy that replaces the `User-Agent`, hls.js gets the hole at a change of broadcast. |

The filler after a final gap gives its number to the next broadcast.

Release 0.3.1 ends each broadcast but the last with the 100 ms. A player that it had redirected, and that reloaded at an upgraded edge after the end, therefore got other entries. Such a URL has `pin=`, and now keeps that release's spacing.
The original URL cannot: 0.3.1 lengthens its last entry when a broadcast follows, so an edge either repeats that change or differs from 0.3.1 in one of the two playlists. No player reloads either.

## Playlists of stored segments

A playlist that starts while a segment has no `MediaInfo` ignores all of it, because a store can supply it later. It has one entry for each stored segment, while the cursor
counted joined entries, so a trim renumbered it. Numbering by catalog position would miss slices and discontinuities. The cursor holds a second state of the same fold instead.
