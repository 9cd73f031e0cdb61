/** The packets of a media session; see docs/internals/last-mile.md. */
import { ByteReader } from "../byte_reader";
import { encodeVarint } from "../protobuf";

export const SOURCE_PACKET = 1;
export const PARITY_PACKET = 2;
export const FEEDBACK_PACKET = 4;
export const PROBE_PACKET = 5;
/** In the type byte: the next packet may take two keepalive intervals. */
export const LONG_INTERVAL_FLAG = 0x80;

const TIME_UNITS_PER_MS = 4;
/** The largest varint of 3 bytes. */
const MAX_AGE_CODE = (1 << 21) - 1;

/** The part of one message that a symbol carries. */
export interface Chunk {
  messageIndex: number;
  isDropNotice: boolean;
  messageSize: number;
  offset: number;
  bytes: Uint8Array;
}

export interface Parity {
  firstSymbolId: number;
  index: number;
  /** Of the block's symbols, relative to `firstSymbolId`. */
  positions: number[];
  bytes: Uint8Array;
}

export function readParity(reader: ByteReader): Parity {
  const firstSymbolId = reader.readUint32();
  const index = reader.readByte();
  const positions = [...reader.readBytes(reader.readByte())].flatMap((byte, byteIndex) =>
    [0, 1, 2, 3, 4, 5, 6, 7].filter((bit) => (byte >> bit) & 1).map((bit) => byteIndex * 8 + bit),
  );
  return { firstSymbolId, index, positions, bytes: reader.readRemaining() };
}

/** A symbol that parity has recovered ends with zeros. */
export function* parseChunks(symbol: Uint8Array): Generator<Chunk> {
  const reader = new ByteReader(symbol);
  let length: number;
  while (!reader.isAtEnd() && (length = Number(reader.readVarint()) - 1) >= 0) {
    const key = Number(reader.readVarint());
    yield {
      messageIndex: Math.floor(key / 4),
      isDropNotice: key % 2 === 1,
      messageSize: Number(reader.readVarint()),
      offset: Number(reader.readVarint()),
      bytes: reader.readBytes(length),
    };
  }
}

function encodeVarints(values: number[]): number[] {
  return values.flatMap((value) => encodeVarint(BigInt(value)));
}

function encodeUint32(value: number): number[] {
  return [24, 16, 8, 0].map((shift) => (value >>> shift) & 0xff);
}

/** Encodes a symbol that has one chunk. */
export function encodeSourcePacket(packetNumber: number, symbolId: number, chunk: Chunk) {
  const { messageIndex, messageSize, offset, bytes } = chunk;
  return Uint8Array.of(
    SOURCE_PACKET,
    ...encodeUint32(packetNumber),
    ...encodeUint32(symbolId),
    ...encodeVarints([bytes.length + 1, messageIndex * 4, messageSize, offset]),
    ...bytes,
  );
}

/** `arrivalTimesMs` is for consecutive packets, with infinity for one that has not arrived. */
export function encodeFeedback(
  nowMs: number,
  deliveredCount: number,
  firstPacketNumber: number,
  arrivalTimesMs: number[],
) {
  const time = Math.floor(nowMs * TIME_UNITS_PER_MS);
  const ageCodes = arrivalTimesMs.map((timeMs) =>
    timeMs === Infinity
      ? 0
      : Math.min(time - Math.floor(timeMs * TIME_UNITS_PER_MS) + 1, MAX_AGE_CODE),
  );
  return Uint8Array.from([
    FEEDBACK_PACKET,
    ...encodeVarints([time, deliveredCount, firstPacketNumber, ...ageCodes]),
  ]);
}

/** Returns the numbers of the packets that a feedback reports as received. */
export function readReceivedNumbers(reader: ByteReader): number[] {
  reader.readVarint();
  reader.readVarint();
  const numbers = [];
  for (let number = Number(reader.readVarint()); !reader.isAtEnd(); number += 1) {
    if (reader.readVarint() !== 0n) {
      numbers.push(number);
    }
  }
  return numbers;
}
