/** The subset of the Protocol Buffers encoding that the viewer's control messages use. */
import { ByteReader } from "./byte_reader";

const WIRE_VARINT = 0;
const WIRE_FIXED64 = 1;
const WIRE_BYTES = 2;
const WIRE_FIXED32 = 5;

export function encodeVarint(value: bigint): number[] {
  return value < 0x80n
    ? [Number(value)]
    : [Number(value & 0x7fn) | 0x80, ...encodeVarint(value >> 7n)];
}

function encodeTag(field: number, wireType: number): number[] {
  return encodeVarint(BigInt(field * 8 + wireType));
}

export function encodeVarintField(field: number, value: bigint | number | boolean): number[] {
  return [...encodeTag(field, WIRE_VARINT), ...encodeVarint(BigInt(value))];
}

export function encodeFixed64Field(field: number, value: bigint): number[] {
  const view = new DataView(new ArrayBuffer(8));
  view.setBigUint64(0, value, true);
  return [...encodeTag(field, WIRE_FIXED64), ...new Uint8Array(view.buffer)];
}

/** Encodes a nested message from its encoded fields. */
export function encodeMessageField(field: number, ...fields: number[][]): number[] {
  const bytes = fields.flat();
  return [...encodeTag(field, WIRE_BYTES), ...encodeVarint(BigInt(bytes.length)), ...bytes];
}

export function encodeTextField(field: number, text: string): number[] {
  return encodeMessageField(field, [...new TextEncoder().encode(text)]);
}

/** A decoded message. An absent field has its proto3 default; unknown fields are ignored. */
export class ProtobufMessage {
  private readonly integers = new Map<number, bigint>();
  private readonly byteRanges = new Map<number, Uint8Array>();

  constructor(bytes: Uint8Array) {
    const reader = new ByteReader(bytes);
    while (!reader.isAtEnd()) {
      const tag = Number(reader.readVarint());
      const [field, wireType] = [tag >>> 3, tag & 7];
      if (wireType === WIRE_VARINT) {
        this.integers.set(field, reader.readVarint());
      } else if (wireType === WIRE_BYTES) {
        this.byteRanges.set(field, reader.readLengthPrefixed());
      } else if (wireType === WIRE_FIXED64 || wireType === WIRE_FIXED32) {
        const size = wireType === WIRE_FIXED64 ? 8 : 4;
        this.integers.set(
          field,
          new ByteReader(reader.readBytes(size).toReversed()).readUint(size),
        );
      } else {
        throw new RangeError(`field ${field} has the unsupported wire type ${wireType}`);
      }
    }
  }

  hasMessage(field: number): boolean {
    return this.byteRanges.has(field);
  }

  getMessage(field: number): ProtobufMessage {
    return new ProtobufMessage(this.getBytes(field));
  }

  getBytes(field: number): Uint8Array {
    return this.byteRanges.get(field) ?? new Uint8Array();
  }

  getInteger(field: number): bigint {
    return this.integers.get(field) ?? 0n;
  }

  getText(field: number): string {
    return new TextDecoder().decode(this.byteRanges.get(field));
  }
}
