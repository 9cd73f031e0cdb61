/** Reads big-endian integers, LEB128 varints and byte ranges. Throws past the end of the input. */
export class ByteReader {
  private offset = 0;

  constructor(private readonly input: Uint8Array) {}

  isAtEnd(): boolean {
    return this.offset === this.input.length;
  }

  readBytes(count: number): Uint8Array {
    if (count > this.input.length - this.offset) {
      throw new RangeError(`cannot read ${count} bytes at ${this.offset} of ${this.input.length}`);
    }
    this.offset += count;
    return this.input.subarray(this.offset - count, this.offset);
  }

  readRemaining(): Uint8Array {
    return this.readBytes(this.input.length - this.offset);
  }

  readLengthPrefixed(): Uint8Array {
    return this.readBytes(Number(this.readVarint()));
  }

  readByte(): number {
    return Number(this.readUint(1));
  }

  readUint32(): number {
    return this.readBytes(4).reduce((value, byte) => value * 256 + byte, 0);
  }

  readUint(byteCount: number): bigint {
    return this.readBytes(byteCount).reduce((value, byte) => (value << 8n) | BigInt(byte), 0n);
  }

  readVarint(): bigint {
    let value = 0n;
    for (let shift = 0n; shift < 64n; shift += 7n) {
      const byte = this.readUint(1);
      value |= (byte & 0x7fn) << shift;
      if (byte < 0x80n) {
        return value;
      }
    }
    throw new RangeError("varint exceeds 64 bits");
  }
}
