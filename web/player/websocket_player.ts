import type { CodecConfiguration, Frame } from "../client/messages";
import { SleepDetector } from "../client/sleep_detector";
import { Viewer, type ViewerOptions } from "../client/viewer";
import { AudioOutput } from "./audio_output";
import { MetadataReader, type MetadataItem } from "./metadata_reader";
import { PlayoutClock } from "./playout_clock";
import { PlayoutDelayLimiter } from "./playout_delay_limiter";
import { NEVER_PRESENTED, VideoOutput } from "./video_output";

/** Hides repairs on the longest paths and stays within the deadline; journal/browser-player.md. */
export const DEFAULT_PLAYOUT_DELAY_MS = 400;

export interface PlayerOptions extends Omit<ViewerOptions, "onDecodeOnlyFrame"> {
  /**
   * From ingest to presentation. Players with the same delay are aligned with each other, unless
   * B-frames need a shorter one to be presented within the deadline.
   */
  playoutDelayMs?: number;
  /** The canvas shows the frame that reached the ingest edge at `ingestTimeMs`. */
  onPicture?: (ingestTimeMs: number) => void;
  /** Called once for each item of timed metadata, in order, when its frame is due. */
  onMetadata?: (item: MetadataItem) => void;
  /**
   * The other track continues, and this one is tried again at its next keyframe. Also reports audio
   * that keeps arriving too late for `playoutDelayMs`.
   */
  onDecodeError?: (detail: string, track: Frame["track"]) => void;
}

/** Plays a stream in a canvas with WebCodecs, at a steady delay after ingest. Starts muted. */
export class WebSocketPlayer {
  playoutDelayMs: number;
  private readonly sleepDetector = new SleepDetector();
  private clock = new PlayoutClock();
  private readonly delayLimiter = new PlayoutDelayLimiter();
  private readonly video: VideoOutput;
  private readonly audio: AudioOutput;
  private readonly viewer: Viewer;
  private configuration?: CodecConfiguration;
  private animationRequest = 0;
  /** Of the latest live frame. */
  private lastDueTimeMs?: number;
  private readonly metadataReader = new MetadataReader();
  private readonly onMetadata: PlayerOptions["onMetadata"];
  private readonly queuedMetadata: MetadataItem[] = [];

  constructor(canvas: HTMLCanvasElement, options: PlayerOptions) {
    if (!("VideoDecoder" in window)) {
      throw new Error("WebCodecs is unavailable; browsers offer it only on HTTPS and localhost");
    }
    this.playoutDelayMs = options.playoutDelayMs ?? DEFAULT_PLAYOUT_DELAY_MS;
    this.onMetadata = options.onMetadata;
    this.video = new VideoOutput(canvas, {
      onPicture: (ingestTimeMs) => options.onPicture?.(ingestTimeMs),
      onError: (detail) => options.onDecodeError?.(detail, "video"),
    });
    this.audio = new AudioOutput((detail) => options.onDecodeError?.(detail, "audio"));
    this.viewer = new Viewer({
      usesCatchUp: true,
      ...options,
      onDecodeOnlyFrame: this.queueDecodeOnlyFrame.bind(this),
      onGap: (gap) => {
        if (!gap.isDisposable) {
          this.video.recordGap();
        }
        options.onGap?.(gap);
      },
      onUnknownGap: (gap) => {
        this.video.recordGap();
        options.onUnknownGap?.(gap);
      },
      onFrame: (frame, isDecodable) => {
        this.queueFrame(frame, isDecodable);
        options.onFrame?.(frame, isDecodable);
      },
    });
    this.renderContinuously();
  }

  /** Ends a prefetch. */
  play(): void {
    this.viewer.play();
  }

  setMuted(isMuted: boolean): void {
    this.audio.setMuted(isMuted);
  }

  close(): void {
    this.queuedMetadata.length = 0;
    cancelAnimationFrame(this.animationRequest);
    this.viewer.close();
    this.video.close();
    this.audio.setMuted(true);
  }

  private queueFrame(frame: Frame, isDecodable: boolean): void {
    this.discardFramesAfterSleep();
    this.configuration = frame.configuration ?? this.configuration;
    const track = this.configuration?.[frame.track];
    const timeMs = this.clock.mapFrame(frame);
    this.delayLimiter.addFrame(frame, timeMs, performance.now());
    const dueTimeMs = timeMs + this.delayLimiter.limitDelay(this.playoutDelayMs);
    this.lastDueTimeMs = dueTimeMs;
    this.queueMetadata(frame, dueTimeMs);
    if (track && frame.track === "audio") {
      this.audio.queueFrame(frame, track, dueTimeMs);
    } else if (track && isDecodable) {
      this.video.queueFrame(frame, track, dueTimeMs);
    }
  }

  /** Each timer reports the oldest item, since frames are not presented in their decode order. */
  private queueMetadata(frame: Frame, dueTimeMs: number): void {
    for (const item of this.onMetadata ? this.metadataReader.readFrame(frame) : []) {
      this.queuedMetadata.push(item);
      setTimeout(
        () => {
          const oldestItem = this.queuedMetadata.shift();
          if (oldestItem) {
            this.onMetadata?.(oldestItem);
          }
        },
        dueTimeMs - item.delayMs - performance.now(),
      );
    }
  }

  private queueDecodeOnlyFrame(frame: Frame): void {
    if (this.lastDueTimeMs === undefined) {
      // The items precede the viewer's first frame.
      this.metadataReader.readFrame(frame);
    } else {
      this.queueMetadata(frame, this.lastDueTimeMs);
    }
    this.configuration = frame.configuration ?? this.configuration;
    if (this.configuration && frame.track === "video") {
      this.video.queueFrame(frame, this.configuration.video, NEVER_PRESENTED);
    }
  }

  private renderContinuously(): void {
    this.animationRequest = requestAnimationFrame(() => {
      this.renderContinuously();
    });
    this.discardFramesAfterSleep();
    this.video.advanceTime(performance.now());
  }

  private discardFramesAfterSleep(): void {
    if (this.sleepDetector.detectSleep()) {
      this.clock = new PlayoutClock();
      this.video.discardQueuedFrames();
      this.audio.discardQueuedFrames();
    }
  }
}
