/** The bit-level syntax of H.264 NAL units (ITU-T H.264, sections 7.2, 7.3.1 and 9.1). */

const EMULATION_PREVENTION_BYTE = 3;

/** Reads the body of a NAL unit. Throws past its end. */
export class BitReader {
  /** The byte at index 0 is the NAL unit header. */
  private byteIndex = 0;
  private remainingBitCount = 0;
  private zeroByteCount = 0;

  constructor(private readonly unit: Uint8Array) {}

  readFlag(): boolean {
    if (this.remainingBitCount === 0) {
      this.zeroByteCount = this.unit[this.byteIndex] === 0 ? this.zeroByteCount + 1 : 0;
      this.byteIndex += 1;
      if (this.zeroByteCount >= 2 && this.unit[this.byteIndex] === EMULATION_PREVENTION_BYTE) {
        this.zeroByteCount = 0;
        this.byteIndex += 1;
      }
      this.remainingBitCount = 8;
    }
    const byte = this.unit[this.byteIndex];
    if (byte === undefined) {
      throw new RangeError(`a NAL unit of ${this.unit.length} bytes is truncated`);
    }
    this.remainingBitCount -= 1;
    return ((byte >> this.remainingBitCount) & 1) === 1;
  }

  readBits(count: number): number {
    let value = 0;
    for (let index = 0; index < count; index += 1) {
      value = 2 * value + Number(this.readFlag());
    }
    return value;
  }

  /** An unsigned Exp-Golomb code. A signed one has the same length. */
  readUnsigned(): number {
    let zeroCount = 0;
    while (!this.readFlag()) {
      zeroCount += 1;
    }
    return 2 ** zeroCount - 1 + this.readBits(zeroCount);
  }

  readSigned(): number {
    const code = this.readUnsigned();
    return code % 2 === 1 ? (code + 1) / 2 : -code / 2;
  }

  skipCodes(count: number): void {
    for (let index = 0; index < count; index += 1) {
      this.readUnsigned();
    }
  }
}

/** Writes one NAL unit. */
export class BitWriter {
  private readonly bytes: number[];
  private pendingBits = 0;
  private pendingBitCount = 0;

  constructor(header: number) {
    this.bytes = [header];
  }

  writeBits(count: number, value: number): void {
    for (let shift = count - 1; shift >= 0; shift -= 1) {
      this.pendingBits = (this.pendingBits << 1) | ((value >> shift) & 1);
      this.pendingBitCount += 1;
      if (this.pendingBitCount === 8) {
        if (this.pendingBits <= 3 && this.bytes.at(-1) === 0 && this.bytes.at(-2) === 0) {
          this.bytes.push(EMULATION_PREVENTION_BYTE);
        }
        this.bytes.push(this.pendingBits);
        this.pendingBits = this.pendingBitCount = 0;
      }
    }
  }

  /** Unsigned Exp-Golomb codes. The code of 0 is also that of a signed 0. */
  writeUnsigned(...values: number[]): void {
    for (const value of values) {
      const bitCount = 32 - Math.clz32(value + 1);
      this.writeBits(bitCount - 1, 0);
      this.writeBits(bitCount, value + 1);
    }
  }

  /** Adds the trailing bits, and returns the unit after a length field of `lengthSize` bytes. */
  finishUnit(lengthSize: number): number[] {
    this.writeBits(1, 1);
    this.writeBits((8 - this.pendingBitCount) % 8, 0);
    const length = Array.from(
      { length: lengthSize },
      (_, index) => (this.bytes.length >> (8 * (lengthSize - 1 - index))) & 0xff,
    );
    return length.concat(this.bytes);
  }
}
