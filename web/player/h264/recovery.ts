import { encodeGrayPictures } from "./gray_pictures";
import {
  type DecoderRecord,
  type PictureHeader,
  parseDecoderRecord,
  parsePictureHeader,
  readRecoveryFrameCount,
} from "./headers";

/** Bounds the wait for reference pictures. */
const MAX_HELD_CHUNK_COUNT = 64;

export interface VideoChunk {
  isKeyframe: boolean;
  /** In microseconds. */
  timestamp: number;
  data: Uint8Array;
}

/**
 * Starts a decoder at an H.264 recovery point, which is all that an encoder with intra refresh or
 * open groups of pictures offers. WebCodecs starts only at an IDR picture and fails on a missing
 * reference picture, so gray pictures go first. The pictures that depend on them are hidden.
 */
export class H264Recovery {
  private readonly record: DecoderRecord;
  private readonly start: PictureHeader;
  private readonly recoveryFrameCount: number;
  /** Held until their headers have shown which earlier reference pictures the decoder must have. */
  private heldChunks?: VideoChunk[] = [];
  /** Of those pictures, from the recovery point's frame number. */
  private readonly distances = new Set<number>();
  private referenceCount = 0;
  private firstCorrectTimestamp = Infinity;

  /** `addChunk` takes `recoveryPoint` next. Both throw for a picture that they cannot parse. */
  constructor(
    record: Uint8Array,
    private readonly recoveryPoint: VideoChunk,
    private readonly hiddenTimestamp: number,
  ) {
    this.record = parseDecoderRecord(record);
    this.start = parsePictureHeader(recoveryPoint.data, this.record);
    this.recoveryFrameCount = readRecoveryFrameCount(recoveryPoint.data, this.record);
  }

  isHolding(): boolean {
    return this.heldChunks !== undefined;
  }

  /** Returns the chunks to decode now. Only the very first is a keyframe. */
  addChunk(chunk: VideoChunk): VideoChunk[] {
    if (this.heldChunks || this.firstCorrectTimestamp === Infinity) {
      this.inspectChunk(chunk);
    }
    const isCorrect = chunk.timestamp >= this.firstCorrectTimestamp;
    const timestamp = isCorrect ? chunk.timestamp : this.hiddenTimestamp;
    const output = { isKeyframe: false, timestamp, data: chunk.data };
    if (!this.heldChunks) {
      return [output];
    }
    this.heldChunks.push(output);
    const { maxReferenceCount } = this.record.sequence;
    const areReferencesKnown =
      this.distances.size >= maxReferenceCount ||
      this.referenceCount >= 2 * maxReferenceCount ||
      this.heldChunks.length >= MAX_HELD_CHUNK_COUNT;
    if (!areReferencesKnown) {
      return [];
    }
    const chunks = [...this.createGrayChunks(), ...this.heldChunks];
    this.heldChunks = undefined;
    return chunks;
  }

  private inspectChunk(chunk: VideoChunk): void {
    const { isReference, removalDistances } = parsePictureHeader(chunk.data, this.record);
    // Each reference picture advances the frame number by one.
    for (const distance of removalDistances.filter((value) => value > this.referenceCount)) {
      this.distances.add(distance - this.referenceCount);
    }
    // A refresh cycle is also complete when the next one starts.
    const isRecovered =
      this.referenceCount >= this.recoveryFrameCount ||
      (chunk.isKeyframe && chunk !== this.recoveryPoint);
    if (isReference && isRecovered && this.firstCorrectTimestamp === Infinity) {
      this.firstCorrectTimestamp = chunk.timestamp;
    }
    this.referenceCount += Number(isReference);
  }

  private createGrayChunks(): VideoChunk[] {
    // An encoder that removes no picture itself keeps the most recent ones.
    const recentCount = this.distances.size > 0 ? 1 : this.record.sequence.maxReferenceCount;
    const recent = Array.from({ length: Math.max(recentCount, 1) }, (_, index) => index + 1);
    const distances = new Set([...this.distances, ...recent]);
    return encodeGrayPictures(this.record, this.start, distances).map((data, index) => ({
      isKeyframe: index === 0,
      timestamp: this.hiddenTimestamp,
      data,
    }));
  }
}
