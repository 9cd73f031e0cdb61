# Renditions as derived streams with shared sequence numbers

## Problem

No choice of frames fits 3 Mbit/s of video into 2.4 (frame-selection.md). Renditions had to keep order, gap reports, fencing and
failover, and work across relays of the previous release.

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Numbering | Own numbers for each rendition, renumbered for each viewer: a resume at another edge needs the viewer's offset, and headers can no longer be shared. | One number for each picture in all renditions, with placeholders for missing pictures. A switch moves a cursor, and the checkers barely change. |
| Ownership | A claim for each rendition: three times the session traffic, and no atomic fencing. | One message and one lease check for each picture. |
| Demand | Sets of sites by rendition in the main stream's watch: packets go to the owner of their own stream id, which would not know the receivers. Watches sent straight to the ingest node: 90 sites at once. | An ordinary watch for `NAME~1`, routed to the main stream's registrars. About 15 lines in the directory, and none in sessions or forwarding. |
| Name | A valid name: old relays would route its watch to other registrars, and loops could form. | One that old relays and all clients reject. |
| Bitrates | In the frame header, which has no room that old relays ignore. | Measured at the edge, and assumed to halve until then. Three free flag bits carry the index and the count. |
| Old native clients | Switch them too: after a failover they would decode another rendition's frames against the wrong keyframe. | They stay on the top rendition. |

Audio is copied into each rendition, so a link that carries two pays for it twice, about 3% of the top bitrate.

## What failed

- A frame waited for a lagging candidate only if it had slack itself. The top rendition's keyframe has none on a slow path, so it was
  withheld before the lower keyframe arrived, at every keyframe, and the viewer never moved down. The property test found it.
- The first rendition trusted the transport's rate. QUIC starts with a guess of 6 Mbit/s, so its viewers started on the top rendition
  and lost their first group of pictures: 97.2-97.4% decodable in 60 s, against 99.4-100% after the change.
- A placeholder at the top rendition's keyframe was first taken for a stopped rendition. Simulcast layers' keyframes are often a picture
  apart, so a slow viewer would have got the top rendition for 2 s. Seen in review; only an absent frame now means a stop.
- Padding as a property of `onCuePoint` made ffmpeg log an error for each tag, since its strings end at 1,024 bytes. It is now a third value.

## Left

A viewer that subscribes before the broadcast starts gets the top rendition's first keyframe, since nothing announces renditions earlier; [rooms](#a-host-who-starts-in-a-watched-room) are exempt.
On a 1 Mbit/s path with 1% loss, a lowest rendition of 0.6 Mbit/s is only 92% decodable over QUIC and 97% over TCP; the cause was not traced.

## Rooms lost video to their own probes

Each subscription below the top rendition probed for itself, so nine hosts sent nine probes of 140 ms where one was meant. The simulated downlink was full
with 7 of its 12 Mbit/s of media. The prober now belongs to the connection. `join_simulation` on the ring of `swipes.toml`, behind `4g`, seeds 1 and 2:

| Hosts | Decodable video | Join p50, p95 in ms | Downlink bytes per picture |
| --- | --- | --- | --- |
| 4 | 99.80% to 99.96% | 707, 1,449 to 642, 1,225 | 11,109 to 8,855 |
| 9 | 98.63% to 99.996% | 965, 2,081 to 730, 1,408 | 6,136 to 4,589 |

## A host who starts in a watched room

On real relays, rooms then still lost 0.1 to 0.3% of their video, and in a run that we examined nearly all of it while hosts were starting. Each began at the top rendition's
first keyframe, and three of those overloaded the downlink until their next keyframes. A connection with three to nine streams on a radio path now
watches the lowest rendition of each stream that has not arrived, so that its keyframe is there too. With viewers who precede their hosts, four simulated seeds went from 99.77% to 99.97%.

Rooms of four still lose about 0.05% in the simulator. In the one case that we traced, three hosts were on the top rendition at once.
