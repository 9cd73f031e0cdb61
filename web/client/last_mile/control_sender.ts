import { type Chunk, encodeSourcePacket } from "./packet_format";

/** With the headers, this fits a QUIC packet of 1,200 bytes. */
const MAX_CHUNK_BYTES = 1000;
/** Control messages are few and small, so repeating them within a round trip costs little. */
const RETRANSMISSION_INTERVAL_MS = 120;

interface PendingSymbol {
  id: number;
  chunk: Chunk;
  packetNumbers: number[];
  firstSendTimeMs?: number;
  dueTimeMs: number;
}

/** Sends a viewer's control messages, and repeats each until a feedback reports it. */
export class ControlSender {
  private symbols: PendingSymbol[] = [];
  private messageCount = 0;
  private symbolCount = 0;
  private packetCount = 0;
  private minRoundTripMs = Infinity;

  get dueTimeMs(): number {
    return Math.min(...this.symbols.map((symbol) => symbol.dueTimeMs));
  }

  queueMessage(message: Uint8Array): void {
    const messageIndex = this.messageCount++;
    for (let offset = 0; offset < message.length; offset += MAX_CHUNK_BYTES) {
      const bytes = message.subarray(offset, offset + MAX_CHUNK_BYTES);
      this.symbols.push({
        id: this.symbolCount++,
        chunk: { messageIndex, isDropNotice: false, messageSize: message.length, offset, bytes },
        packetNumbers: [],
        dueTimeMs: 0,
      });
    }
  }

  /** True if neither a message nor its first retransmission has been reported. */
  hasOverdueMessage(nowMs: number): boolean {
    const waitMs = nowMs - (this.symbols[0]?.firstSendTimeMs ?? nowMs);
    return waitMs > this.minRoundTripMs + 2 * RETRANSMISSION_INTERVAL_MS;
  }

  acknowledgePackets(numbers: number[], nowMs: number): void {
    this.symbols = this.symbols.filter(({ packetNumbers, firstSendTimeMs = nowMs }) => {
      const isReceived = packetNumbers.some((number) => numbers.includes(number));
      if (isReceived) {
        this.minRoundTripMs = Math.min(this.minRoundTripMs, nowMs - firstSendTimeMs);
      }
      return !isReceived;
    });
  }

  createDuePackets(nowMs: number): Uint8Array[] {
    return this.symbols
      .filter(({ dueTimeMs }) => dueTimeMs <= nowMs)
      .map((symbol) => {
        symbol.firstSendTimeMs ??= nowMs;
        symbol.dueTimeMs = nowMs + RETRANSMISSION_INTERVAL_MS;
        symbol.packetNumbers.push(this.packetCount);
        return encodeSourcePacket(this.packetCount++, symbol.id, symbol.chunk);
      });
  }
}
