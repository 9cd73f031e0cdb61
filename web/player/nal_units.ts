/** The NAL units and SEI messages of H.264 and HEVC access units. */
import { ByteReader } from "../client/byte_reader";
import { BitReader } from "./h264/bitstream";

export type NalCodec = "h264" | "hevc";

export const SEI_UNIT_TYPES = { h264: 6, hevc: 39 };
/** Of the byte of an avcC or an hvcC that holds the size of a NAL unit's length field. */
const LENGTH_SIZE_OFFSETS = { h264: 4, hevc: 21 };

export function readLengthSize(codec: NalCodec, record: Uint8Array): number {
  return ((record[LENGTH_SIZE_OFFSETS[codec]] ?? 3) & 3) + 1;
}

export function listUnits(
  codec: NalCodec,
  payload: Uint8Array,
  lengthSize: number,
  type: number,
): Uint8Array[] {
  const units = [];
  for (const reader = new ByteReader(payload); !reader.isAtEnd();) {
    units.push(reader.readBytes(Number(reader.readUint(lengthSize))));
  }
  return units.filter(
    ([header = 0]) => (codec === "hevc" ? (header >> 1) & 0x3f : header & 0x1f) === type,
  );
}

/** Returns a reader at the content of the first message of `messageType`. Throws if truncated. */
export function findSeiMessage(
  codec: NalCodec,
  payload: Uint8Array,
  lengthSize: number,
  messageType: number,
): BitReader | undefined {
  for (const unit of listUnits(codec, payload, lengthSize, SEI_UNIT_TYPES[codec])) {
    // The reader skips one byte, and the header of an HEVC unit has two.
    const reader = new BitReader(unit.subarray(codec === "hevc" ? 1 : 0));
    const readSum = () => {
      let sum = 0;
      for (let part = 0xff; part === 0xff; sum += part) {
        part = reader.readBits(8);
      }
      return sum;
    };
    // The trailing bits read as type 128, which is reserved.
    for (let type = readSum(); type !== 0x80; type = readSum()) {
      const size = readSum();
      if (type === messageType) {
        return reader;
      }
      reader.readBits(8 * size);
    }
  }
  return undefined;
}
