import type { Frame, TrackConfiguration } from "../client/messages";
import { createAudioBuffer } from "./channel_mix";
import { createAudioDecoderConfig } from "./decoder_config";
import { TrackDecoder } from "./track_decoder";

/** Buffers play back to back until they are this far from their due time, which avoids clicks. */
const MAX_SYNC_ERROR_S = 0.03;
/** Dropped audio is reported once it exceeds `MAX_LATE_RATIO` of the played audio by this much. */
const MAX_LATE_DURATION_S = 1;
const MAX_LATE_RATIO = 0.1;

/** Decodes audio frames and schedules each at its due time. Starts muted. */
export class AudioOutput {
  /** One per frame in the decoder, whose output timestamps ignore gaps in its input. */
  private dueTimesMs: number[] = [];
  private readonly decoder: TrackDecoder<AudioDecoder>;
  private context?: AudioContext;
  private nextStartTimeS = 0;
  private lateDurationS = 0;
  private isMuted = true;

  constructor(private readonly onError: (detail: string) => void) {
    this.decoder = new TrackDecoder({
      createDecoder: (track, error) => {
        const config = createAudioDecoderConfig(track);
        const output = this.playSamples.bind(this, track.codec);
        const decoder = new AudioDecoder({ output, error });
        decoder.configure(config);
        this.dueTimesMs = [];
        return decoder;
      },
      onError,
    });
  }

  /** Browsers allow sound only after the user has interacted with the page. */
  setMuted(isMuted: boolean): void {
    this.isMuted = isMuted;
    if (isMuted) {
      this.discardQueuedFrames();
    }
  }

  discardQueuedFrames(): void {
    this.decoder.close();
    this.closeContext();
  }

  queueFrame(frame: Frame, track: TrackConfiguration, dueTimeMs: number): void {
    // A burst is no backlog, so audio has the queue limit of frames between keyframes.
    const startsDecoder = !this.decoder.canContinue(track, false);
    const decoder = this.isMuted ? undefined : this.decoder.acquireDecoder(track, startsDecoder);
    if (decoder) {
      this.dueTimesMs.push(dueTimeMs);
      const timestamp = Math.round(dueTimeMs * 1000);
      decoder.decode(new EncodedAudioChunk({ type: "key", timestamp, data: frame.payload }));
    }
  }

  private closeContext(): void {
    void this.context?.close();
    this.context = undefined;
    this.nextStartTimeS = 0;
  }

  private playSamples(codec: string, samples: AudioData): void {
    const dueTimeMs = this.dueTimesMs.shift() ?? 0;
    const { sampleRate } = samples;
    const buffer = createAudioBuffer(samples, codec);
    samples.close();
    // Resampling each buffer by itself would click at the boundaries.
    if (this.context?.sampleRate !== sampleRate) {
      this.closeContext();
      this.context = new AudioContext({ sampleRate });
    }
    this.scheduleBuffer(this.context, buffer, dueTimeMs);
  }

  private scheduleBuffer(context: AudioContext, buffer: AudioBuffer, dueTimeMs: number): void {
    // This pair of times accounts for the output device's latency.
    const { contextTime, performanceTime } = context.getOutputTimestamp();
    if (context.state !== "running" || !contextTime || !performanceTime) {
      void context.resume().catch(() => undefined);
      return;
    }
    const dueTimeS = contextTime + (dueTimeMs - performanceTime) / 1000;
    if (dueTimeS - this.nextStartTimeS > MAX_SYNC_ERROR_S) {
      this.nextStartTimeS = Math.round(dueTimeS * buffer.sampleRate) / buffer.sampleRate;
    } else if (this.nextStartTimeS - dueTimeS > MAX_SYNC_ERROR_S) {
      return;
    }
    if (this.nextStartTimeS >= context.currentTime) {
      const source = new AudioBufferSourceNode(context, { buffer });
      source.connect(context.destination);
      source.start(this.nextStartTimeS);
      this.lateDurationS = Math.max(this.lateDurationS - MAX_LATE_RATIO * buffer.duration, 0);
    } else if ((this.lateDurationS += buffer.duration) > MAX_LATE_DURATION_S) {
      this.lateDurationS = MAX_LATE_DURATION_S;
      this.onError("no sound, because the audio arrives after its playout time; raise the delay");
    }
    this.nextStartTimeS += buffer.duration;
  }
}
