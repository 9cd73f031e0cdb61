/** Reads timed metadata from video frames. docs/guides/timed-metadata.md has the format. */
import { ByteReader } from "../client/byte_reader";
import type { Frame, TrackConfiguration } from "../client/messages";
import { listUnits, readLengthSize, SEI_UNIT_TYPES } from "./nal_units";

const IDENTIFIER = "zephyr.metadata1";
const LINE_PATTERN = /^(\d+) (\d+)(?: (\d+) ([\w.-]+) ([\w+/=]*))?/;
const UNREGISTERED_USER_DATA_MESSAGE = 5;
const AV1_METADATA_TYPE = 5;
const AV1_PICTURE_TYPES = [3, 6];
const MAX_SOURCE_COUNT = 8;

export interface MetadataItem {
  name: string;
  data: Uint8Array;
  /** `data` decoded as UTF-8. */
  text: string;
  /** How much earlier the frame is that the item belongs to. Not 0 if that was lost or disposable. */
  delayMs: number;
}

function listAv1Metadata(payload: Uint8Array): Uint8Array[] {
  const contents = [];
  for (const reader = new ByteReader(payload); !reader.isAtEnd();) {
    const header = Number(reader.readUint(1));
    const type = (header >> 3) & 0xf;
    if (AV1_PICTURE_TYPES.includes(type)) {
      break;
    }
    reader.readBytes(header & 4 ? 1 : 0);
    const body = reader.readBytes(Number(reader.readVarint()));
    if (type === AV1_METADATA_TYPE) {
      contents.push(body.subarray(1));
    }
  }
  return contents;
}

/** Returns the contents of the units that may carry metadata. Throws if `payload` is truncated. */
function listContents(payload: Uint8Array, { codec, record }: TrackConfiguration): Uint8Array[] {
  if (codec !== "h264" && codec !== "hevc") {
    return codec === "av1" ? listAv1Metadata(payload) : [];
  }
  return listUnits(codec, payload, readLengthSize(codec, record), SEI_UNIT_TYPES[codec])
    .map((unit) => unit.subarray(codec === "hevc" ? 2 : 1))
    .filter(([type]) => type === UNREGISTERED_USER_DATA_MESSAGE)
    .map((body) => body.subarray(body.findIndex((byte, index) => index > 0 && byte !== 0xff) + 1));
}

/** Returns each item of one viewer's frames once and in order. */
export class MetadataReader {
  /** The items that a gap has cost, because no keyframe repeated them. */
  lostCount = 0;
  private readonly lastNumbers = new Map<string, number>();
  private readonly decoder = new TextDecoder();
  private track?: TrackConfiguration;
  private frameCount = 0;
  private followsKeyframe = false;

  /** Takes every frame in order, whether it is decodable or not, and returns its new items. */
  readFrame(frame: Frame): MetadataItem[] {
    this.track = frame.configuration?.video ?? this.track;
    if (frame.track !== "video" || !this.track) {
      return [];
    }
    this.frameCount += 1;
    try {
      return listContents(frame.payload, this.track)
        .map((content) => this.decoder.decode(content))
        .filter((text) => text.startsWith(IDENTIFIER))
        .flatMap((text) => this.readLine(text.slice(IDENTIFIER.length), frame.isKeyframe));
    } catch {
      // A malformed frame has no items.
      return [];
    } finally {
      this.followsKeyframe ||= frame.isKeyframe;
    }
  }

  private readLine(line: string, isKeyframe: boolean): MetadataItem[] {
    const [, source = "", numberText = "0", delayText, name, base64] =
      LINE_PATTERN.exec(line) ?? [];
    const number = Number(numberText);
    const lastNumber = this.lastNumbers.get(source) ?? 0;
    // After a gap, the next keyframe repeats the missed items and this one.
    if (number <= lastNumber || (number !== lastNumber + 1 && !isKeyframe)) {
      return [];
    }
    // An earlier keyframe without a line of this source has preceded the source's first item.
    if (lastNumber > 0 || this.followsKeyframe) {
      this.lostCount += number - lastNumber - (name ? 1 : 0);
    }
    if (lastNumber === 0 && this.lastNumbers.size === MAX_SOURCE_COUNT) {
      this.lastNumbers.delete(this.lastNumbers.keys().next().value ?? "");
    }
    this.lastNumbers.set(source, number);
    const delayMs = Number(delayText);
    if (!name || (this.frameCount === 1 && delayMs > 0)) {
      return [];
    }
    const data = Uint8Array.from(atob(base64 ?? ""), (character) => character.charCodeAt(0));
    return [{ name, data, text: this.decoder.decode(data), delayMs }];
  }
}
