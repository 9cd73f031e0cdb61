import type { TrackConfiguration } from "../client/messages";
import { isSameConfiguration } from "./decoder_config";

/** A decoder with more input queued is too slow: it is replaced, which skips its backlog. */
const MAX_QUEUE_SIZE_AT_KEYFRAME = 32;
/** Between keyframes the queue must hold a fast start. */
const MAX_QUEUE_SIZE = 512;

export interface TrackDecoderOptions<Decoder> {
  /** Returns a configured decoder that passes its errors to `handleError`, or throws. */
  createDecoder: (track: TrackConfiguration, handleError: (error: Error) => void) => Decoder;
  onError: (detail: string) => void;
}

/** Owns a WebCodecs decoder, and replaces it after an error or a change of configuration. */
export class TrackDecoder<Decoder extends VideoDecoder | AudioDecoder> {
  private decoder?: Decoder;
  private track?: TrackConfiguration;

  constructor(private readonly options: TrackDecoderOptions<Decoder>) {}

  /** True if `acquireDecoder` would return the current decoder. */
  canContinue(track: TrackConfiguration, isKeyframe: boolean): boolean {
    return (
      this.decoder?.state === "configured" &&
      this.decoder.decodeQueueSize < (isKeyframe ? MAX_QUEUE_SIZE_AT_KEYFRAME : MAX_QUEUE_SIZE) &&
      isSameConfiguration(track, this.track)
    );
  }

  /** Returns the decoder for the next frame, or nothing if that must wait for a keyframe. */
  acquireDecoder(track: TrackConfiguration, isKeyframe: boolean): Decoder | undefined {
    if (this.canContinue(track, isKeyframe)) {
      return this.decoder;
    }
    this.close();
    if (isKeyframe) {
      this.track = track;
      try {
        this.decoder = this.options.createDecoder(track, (error) => {
          this.handleError(error);
        });
      } catch (error) {
        this.handleError(error as Error);
      }
    }
    return this.decoder;
  }

  handleError(error: Error): void {
    this.close();
    this.options.onError(`cannot decode ${this.track?.codec ?? "the track"}: ${error.message}`);
  }

  close(): void {
    if (this.decoder?.state === "configured") {
      this.decoder.close();
    }
    this.decoder = undefined;
  }
}
