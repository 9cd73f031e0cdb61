/** Parses the H.264 headers that describe reference pictures (ITU-T H.264, section 7.3). */
import { ByteReader } from "../../client/byte_reader";
import { findSeiMessage, listUnits, readLengthSize } from "../nal_units";
import { BitReader } from "./bitstream";

const [NON_IDR_SLICE, IDR_SLICE] = [1, 5];
const [P_SLICE, B_SLICE] = [0, 1];
const RECOVERY_POINT_MESSAGE = 6;
const PROFILES_WITHOUT_CHROMA_FORMAT = [66, 77, 88];
/** The number of arguments of each memory management control operation. */
const OPERATION_ARGUMENT_COUNTS = [0, 1, 1, 2, 1, 0, 1];
const REMOVE_SHORT_TERM_OPERATION = 1;

export type SequenceParameters = ReturnType<typeof parseSequenceParameters>;
type PictureParameters = ReturnType<typeof parsePictureParameters>;

export interface DecoderRecord {
  lengthSize: number;
  sequence: SequenceParameters;
  pictures: PictureParameters[];
}

export interface PictureHeader {
  isReference: boolean;
  frameNumber: number;
  orderCount: number;
  /** How far before `frameNumber` each reference picture is that this picture removes. */
  removalDistances: number[];
}

function skipScalingList(reader: BitReader, size: number): void {
  for (let index = 0, scale = 8; index < size && scale !== 0; index += 1) {
    scale = (scale + reader.readSigned() + 256) % 256;
  }
}

function parseSequenceParameters(reader: BitReader) {
  const profile = reader.readBits(24) >> 16;
  const id = reader.readUnsigned();
  let chromaFormat = 1;
  if (!PROFILES_WITHOUT_CHROMA_FORMAT.includes(profile)) {
    chromaFormat = reader.readUnsigned();
    if (chromaFormat === 3 && reader.readFlag()) {
      throw new RangeError("the video has separate color planes");
    }
    reader.skipCodes(2); // The bit depths.
    reader.readFlag();
    const listCount = reader.readFlag() ? (chromaFormat === 3 ? 12 : 8) : 0;
    for (let index = 0; index < listCount; index += 1) {
      skipScalingList(reader, reader.readFlag() ? (index < 6 ? 16 : 64) : 0);
    }
  }
  const frameNumberBitCount = reader.readUnsigned() + 4;
  const orderCountType = reader.readUnsigned();
  const orderCountBitCount = orderCountType === 0 ? reader.readUnsigned() + 4 : 0;
  const hasOrderCountDelta = orderCountType === 1 && !reader.readFlag();
  if (orderCountType === 1) {
    reader.skipCodes(2);
    reader.skipCodes(reader.readUnsigned());
  }
  const maxReferenceCount = reader.readUnsigned();
  reader.readFlag();
  const mapUnitCount = (reader.readUnsigned() + 1) * (reader.readUnsigned() + 1);
  const isInterlaced = !reader.readFlag();
  return {
    id,
    chromaFormat,
    frameNumberBitCount,
    orderCountBitCount,
    hasOrderCountDelta,
    maxReferenceCount,
    macroblockCount: mapUnitCount * (isInterlaced ? 2 : 1),
    isInterlaced,
    hasFieldMacroblocks: isInterlaced && reader.readFlag(),
  };
}

function parsePictureParameters(reader: BitReader) {
  const id = reader.readUnsigned();
  reader.skipCodes(1);
  reader.readFlag();
  const hasBottomFieldOrder = reader.readFlag();
  if (reader.readUnsigned() > 0) {
    throw new RangeError("the video has slice groups");
  }
  const referenceCounts = [reader.readUnsigned() + 1, reader.readUnsigned() + 1];
  /** By slice type. */
  const hasWeights = [reader.readFlag(), reader.readBits(2) === 1];
  reader.skipCodes(3); // The quantizers.
  const hasRedundantCount = (reader.readBits(3) & 1) === 1;
  return { id, hasBottomFieldOrder, referenceCounts, hasWeights, hasRedundantCount };
}

/** Parses an avcC. Throws if it is truncated or the video uses an unsupported tool. */
export function parseDecoderRecord(record: Uint8Array): DecoderRecord {
  const reader = new ByteReader(record.subarray(5));
  const readUnits = (length: number) =>
    Array.from({ length }, () => new BitReader(reader.readBytes(Number(reader.readUint(2)))));
  const [sequence] = readUnits(reader.readByte() & 0x1f).map(parseSequenceParameters);
  if (!sequence) {
    throw new RangeError("the record has no sequence parameter set");
  }
  const pictures = readUnits(reader.readByte()).map(parsePictureParameters);
  return { lengthSize: readLengthSize("h264", record), sequence, pictures };
}

export function isIdrPicture(payload: Uint8Array, record: Uint8Array): boolean {
  return listUnits("h264", payload, readLengthSize("h264", record), IDR_SLICE).length > 0;
}

/** Returns how many reference pictures after this one the video is correct; 0 if it does not say. */
export function readRecoveryFrameCount(payload: Uint8Array, record: DecoderRecord): number {
  const message = findSeiMessage("h264", payload, record.lengthSize, RECOVERY_POINT_MESSAGE);
  return message?.readUnsigned() ?? 0;
}

/** Skips the syntax between a slice's picture order count and its reference picture marking. */
function skipPrediction(
  reader: BitReader,
  sliceType: number,
  picture: PictureParameters,
  chromaFormat: number,
): void {
  if (sliceType === B_SLICE) {
    reader.readFlag();
  }
  let referenceCounts = picture.referenceCounts.slice(0, sliceType + 1);
  if (reader.readFlag()) {
    referenceCounts = referenceCounts.map(() => reader.readUnsigned() + 1);
  }
  // The modifications of each reference picture list.
  referenceCounts.forEach(() => {
    for (const isModified = reader.readFlag(); isModified && reader.readUnsigned() !== 3;) {
      reader.skipCodes(1);
    }
  });
  if (picture.hasWeights[sliceType]) {
    reader.skipCodes(chromaFormat > 0 ? 2 : 1);
    for (let count = referenceCounts.reduce((left, right) => left + right); count > 0; count -= 1) {
      reader.skipCodes(reader.readFlag() ? 2 : 0);
      reader.skipCodes(chromaFormat > 0 && reader.readFlag() ? 4 : 0);
    }
  }
}

function readRemovalDistances(reader: BitReader): number[] {
  const distances = [];
  for (let operation; (operation = reader.readUnsigned()) !== 0;) {
    if (operation === REMOVE_SHORT_TERM_OPERATION) {
      distances.push(reader.readUnsigned() + 1);
    } else {
      reader.skipCodes(OPERATION_ARGUMENT_COUNTS[operation] ?? 0);
    }
  }
  return distances;
}

/** Parses the first slice of a picture that is not an IDR picture. Throws if there is none. */
export function parsePictureHeader(payload: Uint8Array, record: DecoderRecord): PictureHeader {
  const [unit = new Uint8Array()] = listUnits("h264", payload, record.lengthSize, NON_IDR_SLICE);
  const { sequence } = record;
  const reader = new BitReader(unit);
  reader.skipCodes(1);
  const sliceType = reader.readUnsigned() % 5;
  const pictureId = reader.readUnsigned();
  const picture = record.pictures.find(({ id }) => id === pictureId);
  const frameNumber = reader.readBits(sequence.frameNumberBitCount);
  if (!picture || (sequence.isInterlaced && reader.readFlag())) {
    throw new RangeError(`a slice has field pictures or unknown parameter set ${pictureId}`);
  }
  const orderCount = reader.readBits(sequence.orderCountBitCount);
  const hasOrderCount = sequence.orderCountBitCount > 0 || sequence.hasOrderCountDelta;
  reader.skipCodes(Number(sequence.hasOrderCountDelta));
  reader.skipCodes(Number(hasOrderCount && picture.hasBottomFieldOrder));
  reader.skipCodes(Number(picture.hasRedundantCount));
  if (sliceType === P_SLICE || sliceType === B_SLICE) {
    skipPrediction(reader, sliceType, picture, sequence.chromaFormat);
  }
  const isReference = (unit[0] ?? 0) >> 5 > 0;
  const removalDistances = isReference && reader.readFlag() ? readRemovalDistances(reader) : [];
  return { isReference, frameNumber, orderCount, removalDistances };
}
