import type { Frame, TrackConfiguration } from "../client/messages";
import { FRAME_DEADLINE_MS } from "../client/viewer";
import { createVideoDecoderConfig } from "./decoder_config";
import {
  type DisplayOrientation,
  DisplayOrientationReader,
  drawOrientedPicture,
} from "./display_orientation";
import { isIdrPicture } from "./h264/headers";
import { H264Recovery, type VideoChunk } from "./h264/recovery";
import { TrackDecoder } from "./track_decoder";

/** Frames wait encoded until this long before they are due: hardware decoders have few buffers. */
const DECODE_LEAD_MS = 120;
/** Beyond this count the oldest frame is decoded, or discarded, before its time. */
const MAX_QUEUED_FRAME_COUNT = 256;
const MAX_PICTURE_COUNT = 32;

/** The due time of a decode-only frame: before the page's time origin, with any reordering. */
export const NEVER_PRESENTED = -1e9;

export interface VideoOutputListener {
  /** The canvas shows the frame that reached the ingest edge at `ingestTimeMs`. */
  onPicture: (ingestTimeMs: number) => void;
  onError: (detail: string) => void;
}

interface QueuedFrame {
  frame: Frame;
  track: TrackConfiguration;
  dueTimeMs: number;
  followsGap: boolean;
}

interface PictureProperties {
  ingestTimeMs: number;
  orientation: DisplayOrientation;
}

/** Decodes video frames and draws each at its due time. */
export class VideoOutput {
  private readonly frames: QueuedFrame[] = [];
  /** Decoded, in presentation order. A timestamp is a due time in microseconds. */
  private readonly pictures: VideoFrame[] = [];
  /** By timestamp. A picture without an entry is not drawn. */
  private readonly pictureProperties = new Map<number, PictureProperties>();
  private readonly orientationReader = new DisplayOrientationReader();
  private readonly decoder: TrackDecoder<VideoDecoder>;
  /** Set from a start at a recovery point until the next IDR picture. */
  private recovery?: H264Recovery;
  private hasGap = false;
  /** The first picture is drawn at once, and stays until the playout delay has passed. */
  private hasPicture = false;

  constructor(
    private readonly canvas: HTMLCanvasElement,
    private readonly listener: VideoOutputListener,
  ) {
    this.decoder = new TrackDecoder({
      createDecoder: (track, error) => {
        const config = createVideoDecoderConfig(track);
        const decoder = new VideoDecoder({ output: this.queuePicture.bind(this), error });
        decoder.configure(config);
        return decoder;
      },
      onError: listener.onError,
    });
  }

  /** `dueTimeMs` corresponds to the frame's decode time. */
  queueFrame(frame: Frame, track: TrackConfiguration, dueTimeMs: number): void {
    this.frames.push({ frame, track, dueTimeMs, followsGap: this.hasGap });
    this.hasGap = false;
    this.decodeDueFrames(performance.now());
  }

  /** Frames are missing before the next one. */
  recordGap(): void {
    this.hasGap = true;
  }

  /** Draws the newest picture that is due, and discards the earlier ones. */
  advanceTime(nowMs: number): void {
    this.decodeDueFrames(nowMs);
    const dueCount = this.pictures.findLastIndex(({ timestamp }) => timestamp <= nowMs * 1000) + 1;
    const duePictures = this.pictures.splice(0, Math.max(dueCount, this.hasPicture ? 0 : 1));
    const picture = duePictures.at(-1);
    if (picture) {
      this.drawPicture(picture);
    }
    for (const duePicture of duePictures) {
      duePicture.close();
    }
  }

  /** None of the frames queued so far is drawn. They are still decoded, as later ones need. */
  discardQueuedFrames(): void {
    this.decodeDueFrames(Infinity);
    this.pictureProperties.clear();
  }

  close(): void {
    this.decoder.close();
    for (const picture of this.pictures.splice(0)) {
      picture.close();
    }
  }

  private decodeDueFrames(nowMs: number): void {
    const leadMs = this.hasPicture ? DECODE_LEAD_MS : FRAME_DEADLINE_MS;
    const dueCount = this.frames.findLastIndex(({ dueTimeMs }) => dueTimeMs - leadMs <= nowMs) + 1;
    const count = Math.max(dueCount, this.frames.length - MAX_QUEUED_FRAME_COUNT);
    for (const queuedFrame of this.frames.splice(0, count)) {
      const { frame, track, dueTimeMs } = queuedFrame;
      const timestamp = Math.round((dueTimeMs + frame.compositionOffsetMs) * 1000);
      const orientation = this.orientationReader.readFrame(frame, track);
      this.storeProperties(timestamp, { ingestTimeMs: frame.ingestTimeMs, orientation });
      try {
        for (const { isKeyframe, ...chunk } of this.listChunks(queuedFrame, timestamp)) {
          this.decoder
            .acquireDecoder(track, isKeyframe)
            ?.decode(new EncodedVideoChunk({ ...chunk, type: isKeyframe ? "key" : "delta" }));
        }
      } catch (error) {
        this.recovery = undefined;
        this.decoder.handleError(error as Error);
      }
    }
  }

  /** Returns what the decoder gets for a frame: its own chunk, except during a recovery. */
  private listChunks({ frame, track, followsGap }: QueuedFrame, timestamp: number): VideoChunk[] {
    const chunk = { isKeyframe: frame.isKeyframe, timestamp, data: frame.payload };
    if (frame.isKeyframe) {
      const canContinue = this.recovery?.isHolding() || this.decoder.canContinue(track, true);
      if (track.codec !== "h264" || isIdrPicture(frame.payload, track.record)) {
        this.recovery = undefined;
      } else if (followsGap || !canContinue) {
        this.decoder.close();
        this.recovery = new H264Recovery(track.record, chunk, NEVER_PRESENTED * 1000);
      }
    }
    return this.recovery?.addChunk(chunk) ?? [chunk];
  }

  private storeProperties(timestamp: number, properties: PictureProperties): void {
    this.pictureProperties.set(timestamp, properties);
    const [oldestTimestamp = 0] = this.pictureProperties.keys();
    if (this.pictureProperties.size > MAX_QUEUED_FRAME_COUNT) {
      this.pictureProperties.delete(oldestTimestamp);
    }
  }

  private queuePicture(picture: VideoFrame): void {
    if (picture.timestamp < 0) {
      picture.close();
      return;
    }
    this.pictures.push(picture);
    // A hidden page gets no animation frames, so nothing else releases its overdue pictures.
    while (
      this.pictures.length > MAX_PICTURE_COUNT ||
      (this.pictures[1]?.timestamp ?? Infinity) <= performance.now() * 1000
    ) {
      this.pictures.shift()?.close();
    }
  }

  private drawPicture(picture: VideoFrame): void {
    const properties = this.pictureProperties.get(picture.timestamp);
    if (!properties) {
      return;
    }
    const { ingestTimeMs, orientation } = properties;
    // Skipping a late picture also leaves the page the time that its decoder needs to catch up.
    if (performance.now() - ingestTimeMs > FRAME_DEADLINE_MS) {
      return;
    }
    drawOrientedPicture(this.canvas, picture, orientation);
    this.hasPicture = true;
    this.listener.onPicture(ingestTimeMs);
  }
}
