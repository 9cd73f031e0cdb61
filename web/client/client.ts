import type { EdgeConnection } from "./edge_connection";
import { EdgeConnector } from "./edge_connector";
import { CONNECTION_CHANNEL, type EdgeMessage, encodeClose } from "./messages";

export interface ClientOptions {
  /** HTTP URLs of edges, best first. The client learns further ones from /v1/edges. */
  edgeUrls: string[];
  /** Ranks first the edges that are most likely to carry this stream. */
  stream?: string;
  /** On by default where the browser has it. A WebSocket serves while it does not work. */
  usesWebTransport?: boolean;
}

export interface ChannelListener {
  /** Subscribe with `channel`, which replaces any earlier one of this listener. */
  handleOpen(connection: EdgeConnection, channel: number): void;
  handleMessage(connection: EdgeConnection, message: EdgeMessage, nowMs: number): void;
  /** The client moves to another edge by itself. */
  handleError(detail: string): void;
}

/** One connection to a working edge, which any number of viewers share. */
export class Client {
  private readonly connector: EdgeConnector;
  private connection?: EdgeConnection;
  /** The listeners, with their channels on `connection`. */
  private readonly channels = new Map<ChannelListener, number | undefined>();
  private lastChannel = CONNECTION_CHANNEL;

  constructor(options: ClientOptions) {
    const usesWebTransport = "WebTransport" in globalThis && (options.usesWebTransport ?? true);
    this.connector = new EdgeConnector(options.edgeUrls, options.stream, usesWebTransport, {
      handleOpen: (connection) => {
        this.clearChannels(connection);
        for (const listener of this.channels.keys()) {
          if (this.channels.get(listener) === undefined) {
            this.openChannel(listener);
          }
        }
      },
      handleMessage: (connection, message, nowMs) => {
        for (const [listener, channel] of this.channels) {
          if (message.channel === channel || message.channel === CONNECTION_CHANNEL) {
            listener.handleMessage(connection, message, nowMs);
          }
        }
      },
      handleError: (detail) => {
        this.clearChannels(undefined);
        for (const listener of this.channels.keys()) {
          listener.handleError(detail);
        }
      },
    });
  }

  /** No callback of its viewers follows. */
  close(): void {
    this.connector.closeConnections();
    this.connection = undefined;
    this.channels.clear();
  }

  /** For `Viewer`: gives `listener` a new channel, now and on each later connection. */
  openChannel(listener: ChannelListener): void {
    const previousChannel = this.channels.get(listener);
    const channel = this.connection && ++this.lastChannel;
    this.channels.set(listener, channel);
    if (this.connection && channel !== undefined) {
      listener.handleOpen(this.connection, channel);
    }
    // The edge keeps the stream if the new subscription precedes the end of the old one.
    this.sendClose(previousChannel);
  }

  /** For `Viewer`: no call of `listener` follows. */
  closeChannel(listener: ChannelListener): void {
    this.sendClose(this.channels.get(listener));
    this.channels.delete(listener);
  }

  private sendClose(channel: number | undefined): void {
    if (channel !== undefined) {
      this.connection?.send(encodeClose(channel));
    }
  }

  private clearChannels(connection: EdgeConnection | undefined): void {
    this.connection = connection;
    this.lastChannel = CONNECTION_CHANNEL;
    for (const listener of this.channels.keys()) {
      this.channels.set(listener, undefined);
    }
  }
}
