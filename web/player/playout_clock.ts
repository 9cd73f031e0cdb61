import { type Epoch, type Frame, compareEpochs } from "../client/messages";
import { WindowedMinimum } from "./windowed_minimum";

/** Audio that reaches the ingest edge later than its video by more than this delays both. */
const MAX_AUDIO_LAG_MS = 100;
/** Video waits no longer for such audio, since pictures have a deadline. */
const MAX_VIDEO_DELAY_MS = 80;

/**
 * Maps a stream's media time to the time at which a frame would have reached the ingest edge
 * without the publisher's jitter. Both tracks share the mapping, which keeps them synchronized, and
 * streams that are presented at the same delay after it are aligned with each other.
 */
export class PlayoutClock {
  private epoch?: Epoch;
  private offsets = { video: new WindowedMinimum(), audio: new WindowedMinimum() };

  /** Returns the local time that corresponds to the frame's decode time. */
  mapFrame(frame: Frame): number {
    if (!this.epoch || compareEpochs(frame.epoch, this.epoch) !== 0) {
      this.epoch = frame.epoch;
      this.offsets = { video: new WindowedMinimum(), audio: new WindowedMinimum() };
    }
    const timeMs = frame.ingestTimeMs;
    this.offsets[frame.track].addSample(timeMs - frame.decodeTimeMs, timeMs);
    const videoOffsetMs = this.offsets.video.getMinimum(timeMs);
    const toleratedLagMs = Number.isFinite(videoOffsetMs) ? MAX_AUDIO_LAG_MS : 0;
    const audioOffsetMs = this.offsets.audio.getMinimum(timeMs) - toleratedLagMs;
    const maxOffsetMs = frame.track === "video" ? videoOffsetMs + MAX_VIDEO_DELAY_MS : Infinity;
    return frame.decodeTimeMs + Math.min(Math.max(videoOffsetMs, audioOffsetMs), maxOffsetMs);
  }
}
