/** Encodes gray H.264 pictures that stand in for the reference pictures before a recovery point. */
import { BitWriter } from "./bitstream";
import type { DecoderRecord, PictureHeader, SequenceParameters } from "./headers";

const [SLICE_HEADER, IDR_SLICE_HEADER, PICTURE_PARAMETERS_HEADER] = [0x41, 0x65, 0x68];
const [P_SLICE, I_SLICE] = [5, 7];
/** The highest id, which encoders leave unused. */
const PICTURE_PARAMETERS_ID = 255;
/** Intra 16x16 with DC prediction and no coefficients. */
const GRAY_MACROBLOCK_TYPE = 3;
/** Beyond this count, the frame numbers after the IDR picture have a gap, which decoders fill. */
const MAX_PICTURE_COUNT = 64;

/** CAVLC, one reference picture, and no optional syntax. */
function encodePictureParameters({ sequence, lengthSize }: DecoderRecord): number[] {
  const writer = new BitWriter(PICTURE_PARAMETERS_HEADER);
  writer.writeUnsigned(PICTURE_PARAMETERS_ID, sequence.id);
  writer.writeBits(2, 0);
  writer.writeUnsigned(0, 0, 0);
  writer.writeBits(3, 0);
  writer.writeUnsigned(0, 0, 0);
  writer.writeBits(3, 0);
  return writer.finishUnit(lengthSize);
}

/** Writes a slice header up to its picture order count. Fields keep the low bits of a value. */
function startSlice(
  sequence: SequenceParameters,
  isIdr: boolean,
  frameNumber: number,
  orderCount: number,
): BitWriter {
  const writer = new BitWriter(isIdr ? IDR_SLICE_HEADER : SLICE_HEADER);
  writer.writeUnsigned(0, isIdr ? I_SLICE : P_SLICE, PICTURE_PARAMETERS_ID);
  writer.writeBits(sequence.frameNumberBitCount, frameNumber);
  writer.writeBits(Number(sequence.isInterlaced), 0);
  if (isIdr) {
    writer.writeUnsigned(0);
  }
  writer.writeBits(sequence.orderCountBitCount, orderCount);
  if (sequence.hasOrderCountDelta) {
    writer.writeUnsigned(0);
  }
  return writer;
}

function encodeIdrPicture(record: DecoderRecord, orderCount: number): Uint8Array {
  const { sequence } = record;
  const writer = startSlice(sequence, true, 0, orderCount);
  writer.writeBits(2, 0); // The reference picture marking.
  writer.writeUnsigned(0); // The quantizer.
  // A 1 bit each: the chroma prediction mode, the quantizer, and each plane's empty DC block.
  const zeroCodeCount = [2, 3, 3, 4][sequence.chromaFormat] ?? 0;
  for (let index = 0; index < sequence.macroblockCount; index += 1) {
    writer.writeBits(Number(sequence.hasFieldMacroblocks && index % 2 === 0), 0);
    writer.writeUnsigned(GRAY_MACROBLOCK_TYPE);
    writer.writeBits(zeroCodeCount, 0xf);
  }
  return Uint8Array.from(
    encodePictureParameters(record).concat(writer.finishUnit(record.lengthSize)),
  );
}

/** Repeats the previous picture. Without `removalDistances`, it replaces the oldest reference. */
function encodeRepeatedPicture(
  { sequence, lengthSize }: DecoderRecord,
  { frameNumber, orderCount, removalDistances }: Omit<PictureHeader, "isReference">,
): Uint8Array {
  const writer = startSlice(sequence, false, frameNumber, orderCount);
  writer.writeBits(2, 0); // The default reference picture list.
  writer.writeBits(1, Number(removalDistances.length > 0));
  if (removalDistances.length > 0) {
    writer.writeUnsigned(...removalDistances.flatMap((distance) => [1, distance - 1]), 0);
  }
  writer.writeUnsigned(0, sequence.macroblockCount); // The quantizer, and the skipped macroblocks.
  return Uint8Array.from(writer.finishUnit(lengthSize));
}

/**
 * Returns an IDR picture and its successors. `next` can follow them, and finds exactly the
 * reference pictures that are `distances` before its frame number; these include 1.
 */
export function encodeGrayPictures(
  record: DecoderRecord,
  next: PictureHeader,
  distances: Set<number>,
): Uint8Array[] {
  const { frameNumberBitCount, orderCountBitCount, maxReferenceCount } = record.sequence;
  const maxDistance = Math.max(...distances);
  const endNumber =
    next.frameNumber + (next.frameNumber < maxDistance ? 2 ** frameNumberBitCount : 0);
  // The pictures that follow `next` but are presented before it need order counts too.
  const endOrderCount = next.orderCount - 2 ** orderCountBitCount / 4;
  const firstNumber = Math.max(1, endNumber - MAX_PICTURE_COUNT);
  const pictures = [encodeIdrPicture(record, endOrderCount - 2 * (endNumber - firstNumber + 1))];
  let references = [0];
  for (let frameNumber = firstNumber; frameNumber < endNumber; frameNumber += 1) {
    const removed =
      endNumber - frameNumber <= maxDistance
        ? references.filter((number) => !distances.has(endNumber - number))
        : [];
    references = [...references.filter((number) => !removed.includes(number)), frameNumber];
    references = references.slice(-maxReferenceCount);
    pictures.push(
      encodeRepeatedPicture(record, {
        frameNumber,
        orderCount: endOrderCount - 2 * (endNumber - frameNumber),
        removalDistances: removed.map((number) => frameNumber - number),
      }),
    );
  }
  return pictures;
}
