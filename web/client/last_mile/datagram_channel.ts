import type { QuicOffer } from "../messages";

/** A keyframe can arrive while the thread is busy. The default queue holds one datagram. */
const MAX_QUEUED_DATAGRAM_COUNT = 4096;

export interface DatagramChannelListener {
  handleOpen(): void;
  handleDatagram(bytes: Uint8Array): void;
  handleClose(detail: string): void;
}

/** The datagrams of one WebTransport session. */
export class DatagramChannel {
  private transport?: WebTransport;
  private writer?: WritableStreamDefaultWriter<Uint8Array>;

  constructor(
    edgeUrl: string,
    offer: QuicOffer,
    private listener: DatagramChannelListener | undefined,
  ) {
    this.readDatagrams(new URL(edgeUrl).hostname, offer).catch((error: unknown) => {
      this.listener?.handleClose(String(error));
    });
  }

  sendDatagram(bytes: Uint8Array): void {
    // The reader reports a closed session.
    this.writer?.write(bytes).catch(() => undefined);
  }

  /** No call of the listener follows. */
  close(): void {
    this.listener = undefined;
    this.transport?.close();
  }

  private async readDatagrams(host: string, offer: QuicOffer): Promise<void> {
    const transport = new WebTransport(`https://${host}:${offer.port}/`, {
      serverCertificateHashes: [{ algorithm: "sha-256", value: offer.certificateHash.slice() }],
    });
    this.transport = transport;
    transport.closed.catch(() => undefined);
    await transport.ready;
    const { datagrams } = transport;
    datagrams.incomingHighWaterMark = MAX_QUEUED_DATAGRAM_COUNT;
    this.writer = datagrams.writable.getWriter();
    this.listener?.handleOpen();
    const reader = (datagrams.readable as ReadableStream<Uint8Array>).getReader();
    for (let result = await reader.read(); !result.done; result = await reader.read()) {
      this.listener?.handleDatagram(result.value);
    }
    this.listener?.handleClose("the connection closed");
  }
}
