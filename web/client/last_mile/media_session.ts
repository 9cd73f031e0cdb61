import { ByteReader } from "../byte_reader";
import { ControlSender } from "./control_sender";
import { FeedbackWriter } from "./feedback_writer";
import { MessageAssembler } from "./message_assembler";
import {
  FEEDBACK_PACKET,
  LONG_INTERVAL_FLAG,
  PARITY_PACKET,
  SOURCE_PACKET,
  readParity,
  readReceivedNumbers,
} from "./packet_format";
import { ParityDecoder } from "./parity_decoder";

/** A viewer's end of a media session: native messages in order, over unreliable packets. */
export class MediaSession {
  private readonly sender = new ControlSender();
  private readonly feedback = new FeedbackWriter();
  private readonly parityDecoder = new ParityDecoder();
  private readonly assembler = new MessageAssembler();

  /** Of the next call of `createDuePackets`. */
  get dueTimeMs(): number {
    return Math.min(this.sender.dueTimeMs, this.feedback.dueTimeMs);
  }

  queueMessage(message: Uint8Array): void {
    this.sender.queueMessage(message);
  }

  hasOverdueMessage(nowMs: number): boolean {
    return this.sender.hasOverdueMessage(nowMs);
  }

  /** Returns the messages that `packet` completes, or throws a `RangeError`. */
  handlePacket(packet: Uint8Array, nowMs: number): Uint8Array[] {
    const reader = new ByteReader(packet);
    const type = reader.readByte() & ~LONG_INTERVAL_FLAG;
    if (type === FEEDBACK_PACKET) {
      this.sender.acknowledgePackets(readReceivedNumbers(reader), nowMs);
      return [];
    }
    this.feedback.recordPacket(reader.readUint32(), nowMs);
    let symbols: Uint8Array[] = [];
    if (type === SOURCE_PACKET) {
      const id = reader.readUint32();
      const symbol = reader.readRemaining();
      symbols = [symbol, ...this.parityDecoder.addSymbol(id, symbol)];
    } else if (type === PARITY_PACKET) {
      symbols = this.parityDecoder.addParity(readParity(reader));
    }
    return symbols.flatMap((symbol) => this.assembler.addSymbol(symbol));
  }

  createDuePackets(nowMs: number): Uint8Array[] {
    const packets = this.sender.createDuePackets(nowMs);
    if (this.feedback.dueTimeMs <= nowMs) {
      packets.push(this.feedback.createFeedback(this.assembler.deliveredCount, nowMs));
    }
    return packets;
  }
}
