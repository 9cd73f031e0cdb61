import { type Chunk, parseChunks } from "./packet_format";

/** Twice the largest message of the native protocol. */
const MAX_BUFFERED_BYTES = 32 << 20;

interface PartialMessage {
  bytes: Uint8Array;
  chunkOffsets: Set<number>;
  missingByteCount: number;
}

/** Reassembles messages from the chunks of symbols, and returns them in order. */
export class MessageAssembler {
  deliveredCount = 0;
  /** The key is twice the message index, plus 1 for a drop notice. */
  private readonly messages = new Map<number, PartialMessage>();
  private bufferedBytes = 0;

  /** Ignores duplicates, and throws a `RangeError` for a malformed symbol. */
  addSymbol(symbol: Uint8Array): Uint8Array[] {
    for (const chunk of parseChunks(symbol)) {
      if (chunk.messageIndex >= this.deliveredCount) {
        this.storeChunk(chunk);
      }
    }
    const messages = [];
    for (let message; (message = this.takeNextMessage());) {
      messages.push(message);
    }
    return messages.filter((message) => message.length > 0);
  }

  private storeChunk({ messageIndex, isDropNotice, messageSize, offset, bytes }: Chunk): void {
    const key = 2 * messageIndex + Number(isDropNotice);
    let message = this.messages.get(key);
    if (!message) {
      this.bufferedBytes += messageSize;
      if (this.bufferedBytes > MAX_BUFFERED_BYTES) {
        throw new RangeError(`incomplete messages exceed ${MAX_BUFFERED_BYTES} bytes`);
      }
      message = {
        bytes: new Uint8Array(messageSize),
        chunkOffsets: new Set(),
        missingByteCount: messageSize,
      };
      this.messages.set(key, message);
    }
    if (!message.chunkOffsets.has(offset)) {
      message.chunkOffsets.add(offset);
      message.bytes.set(bytes, offset);
      message.missingByteCount -= bytes.length;
    }
  }

  /** Prefers the original to its drop notice. */
  private takeNextMessage(): Uint8Array | undefined {
    const keys = [2 * this.deliveredCount, 2 * this.deliveredCount + 1];
    const candidates = keys.map((key) => this.messages.get(key));
    const message = candidates.find((candidate) => candidate?.missingByteCount === 0);
    if (message) {
      this.deliveredCount += 1;
      for (const key of keys) {
        this.bufferedBytes -= this.messages.get(key)?.bytes.length ?? 0;
        this.messages.delete(key);
      }
    }
    return message?.bytes;
  }
}
