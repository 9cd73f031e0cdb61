/** The display orientation SEI message of H.264 and HEVC, which Chromium's decoder ignores. */
import type { Frame, TrackConfiguration } from "../client/messages";
import { findSeiMessage, readLengthSize } from "./nal_units";

const DISPLAY_ORIENTATION_MESSAGE = 47;
/** The message's angle is counterclockwise, and has 16 bits for a full turn. */
const QUARTER_TURN_ANGLE = 1 << 14;

/** A picture is scaled by 1 or -1 along each axis, and then rotated clockwise. */
export interface DisplayOrientation {
  scaleX: number;
  scaleY: number;
  quarterTurns: number;
}

const UPRIGHT: DisplayOrientation = { scaleX: 1, scaleY: 1, quarterTurns: 0 };

/** Follows the orientation of a video track. Angles are rounded to quarter turns. */
export class DisplayOrientationReader {
  /** Lasts until the next keyframe or message. */
  private persistentOrientation = UPRIGHT;

  /** Returns the orientation of `frame`, the next one in decode order. */
  readFrame(frame: Frame, track: TrackConfiguration): DisplayOrientation {
    if (frame.isKeyframe) {
      this.persistentOrientation = UPRIGHT;
    }
    try {
      return this.readMessage(frame.payload, track) ?? this.persistentOrientation;
    } catch {
      // Decoders skip a malformed SEI unit, and play its picture.
      return this.persistentOrientation;
    }
  }

  private readMessage(
    payload: Uint8Array,
    { codec, record }: TrackConfiguration,
  ): DisplayOrientation | undefined {
    if (codec !== "h264" && codec !== "hevc") {
      return undefined;
    }
    const lengthSize = readLengthSize(codec, record);
    const reader = findSeiMessage(codec, payload, lengthSize, DISPLAY_ORIENTATION_MESSAGE);
    if (!reader) {
      return undefined;
    }
    this.persistentOrientation = UPRIGHT;
    const isCancellation = reader.readFlag();
    if (isCancellation) {
      return UPRIGHT;
    }
    const orientation = {
      scaleX: reader.readFlag() ? -1 : 1,
      scaleY: reader.readFlag() ? -1 : 1,
      quarterTurns: 4 - Math.round(reader.readBits(16) / QUARTER_TURN_ANGLE),
    };
    // HEVC has a flag. H.264 has a repetition period, whose code for 0 is a single 1.
    if (reader.readFlag() === (codec === "hevc")) {
      this.persistentOrientation = orientation;
    }
    return orientation;
  }
}

/** Gives `canvas` the size of the oriented `picture`, and draws it. */
export function drawOrientedPicture(
  canvas: HTMLCanvasElement,
  picture: VideoFrame,
  { scaleX, scaleY, quarterTurns }: DisplayOrientation,
): void {
  const { displayWidth, displayHeight } = picture;
  const [width, height] =
    quarterTurns % 2 === 0 ? [displayWidth, displayHeight] : [displayHeight, displayWidth];
  if (canvas.width !== width || canvas.height !== height) {
    canvas.width = width;
    canvas.height = height;
  }
  const context = canvas.getContext("2d", { alpha: false });
  context?.setTransform(
    new DOMMatrix()
      .translate(width / 2, height / 2)
      .rotate(90 * quarterTurns)
      .scale(scaleX, scaleY),
  );
  context?.drawImage(picture, -displayWidth / 2, -displayHeight / 2);
  context?.resetTransform();
}
