/** The viewer's messages of the native protocol. Field numbers are those of wire/native.proto. */
import { ByteReader } from "./byte_reader";
import {
  ProtobufMessage,
  encodeFixed64Field,
  encodeMessageField,
  encodeTextField,
  encodeVarintField,
} from "./protobuf";

const PROTOCOL_VERSION = 1;
const CONTROL_MESSAGE = 1;
const FRAME_MESSAGE = 2;
const DECODE_ONLY_FRAME_MESSAGE = 4;
const PACKET_MESSAGE = 5;
const CATCH_UP_FRAME_MESSAGE = 6;
const HEADER_SIZE = 9;
export const CONNECTION_CHANNEL = 0;

const AUDIO_FLAG = 1;
const KEYFRAME_FLAG = 2;
const CONFIGURATION_FLAG = 4;
const DISPOSABLE_FLAG = 16;
const RENDITION_CODE_SHIFT = 5;
const RENDITIONS_BY_CODE = [0, 0, 0, 1, 0, 1, 2];

const CODECS = ["none", "opaque", "h264", "hevc", "av1", "aac", "opus", "mp3"] as const;
const GAP_REASONS = ["expired", "overload", "slow_viewer", "failover"] as const;
/** Of the epoch that ends when a moderator stops the stream. */
const STOP_START_NONCE = 2n ** 64n - 1n;
const STREAM_STATES = ["unknown", "claimed", "live", "ended"] as const;
const CLOSE_REASON_REJECTED = 2n;
const FLOW_STATE_IDLE = 1n;

export type Codec = (typeof CODECS)[number];
export type GapReason = (typeof GAP_REASONS)[number];
/**
 * `idle`: the publisher is silent or absent, and no frame is missing. `overdue`: for a whole
 * deadline, neither a frame nor a proof of the publisher's silence has arrived.
 */
export type FlowState = "flowing" | "idle" | "overdue";
export type StreamState = (typeof STREAM_STATES)[number];

/** A publisher session. Epochs compare lexicographically, and the greater one is the newer. */
export type Epoch = [generation: bigint, startNonce: bigint, attempt: bigint, connectionId: bigint];

export interface Position {
  epoch: Epoch;
  sequence: number;
}

/** A codec and its decoder configuration record, such as avcC or AudioSpecificConfig. */
export interface TrackConfiguration {
  codec: Codec;
  record: Uint8Array;
}

export interface CodecConfiguration {
  video: TrackConfiguration;
  audio: TrackConfiguration;
}

export interface Frame extends Position {
  track: "video" | "audio";
  isKeyframe: boolean;
  /** No later frame references it. */
  isDisposable: boolean;
  /** 0 is the top one. It changes only at a keyframe. */
  rendition: number;
  /** When the frame reached the ingest edge. `Viewer` translates it to `performance.now()`. */
  ingestTimeMs: number;
  decodeTimeMs: number;
  compositionOffsetMs: number;
  /** Set on every keyframe and on the first frame after a change. */
  configuration?: CodecConfiguration;
  payload: Uint8Array;
}

/** Frames `first` to `last` inclusive, all of which were sent, will not be delivered. */
export interface Gap {
  epoch: Epoch;
  first: number;
  last: number;
  reason: GapReason;
  /** No later frame references them, so the video stays decodable. */
  isDisposable: boolean;
}

/** An unknown number of frames of `epoch`, possibly none, will not be delivered. */
export interface UnknownGap {
  epoch: Epoch;
  reason: GapReason;
}

/** `edge`: the edge receives the stream. `frames`: the viewer also gets the frames to decode. */
export type PrefetchMode = "edge" | "frames";

export interface Subscription {
  stream: string;
  token: string;
  /** The latest `play_grant`, which admits the viewer if its token has expired. */
  grant: string;
  prefersLowDelay: boolean;
  usesFastStart: boolean;
  acceptsDecodeOnlyFrames: boolean;
  usesCatchUp: boolean;
  resumeAfter?: Position;
  resumeRendition: number;
  resumeDecoderSequence?: number;
  lacksFirstKeyframe: boolean;
  isAdaptive: boolean;
  prefetch?: PrefetchMode;
}

/** Where the edge accepts WebTransport, and the SHA-256 of its certificate there. */
export interface QuicOffer {
  port: number;
  certificateHash: Uint8Array;
}

export type EdgeMessage = MessageBody & { channel: number };

type MessageBody =
  | { type: "frame"; frame: Frame }
  | { type: "decode_only_frame"; frame: Frame }
  | { type: "catch_up_frame"; frame: Frame }
  | { type: "gap"; gap: Gap }
  | { type: "unknown_gap"; gap: UnknownGap }
  | { type: "flow_state"; state: FlowState }
  | { type: "state"; epoch: Epoch; state: StreamState; isStopped: boolean }
  | { type: "pong"; clientTimeMs: number; edgeTimeMs: number }
  | { type: "edge_status"; isUnavailable: boolean; quicOffer?: QuicOffer; sessionToken: Uint8Array }
  | { type: "packet"; packet: Uint8Array }
  | { type: "play_grant"; grant: string }
  | { type: "closed"; isRejected: boolean; detail: string }
  | { type: "unknown" };

/** Returns a negative number, zero or a positive number as `left` is older, equal or newer. */
export function compareEpochs(left: Epoch, right: Epoch): number {
  const differences = left.map((field, index) => Number(field - (right[index] ?? 0n)));
  return differences.find((difference) => difference !== 0) ?? 0;
}

function encodeMessage(type: number, channel: number, body: ArrayLike<number>): ArrayBuffer {
  const view = new DataView(new ArrayBuffer(HEADER_SIZE + body.length));
  view.setUint8(0, type);
  view.setUint32(1, channel);
  view.setUint32(5, body.length);
  new Uint8Array(view.buffer).set(body, HEADER_SIZE);
  return view.buffer;
}

function encodeControl(channel: number, field: number, ...fields: number[][]): ArrayBuffer {
  return encodeMessage(CONTROL_MESSAGE, channel, encodeMessageField(field, ...fields));
}

const ACCEPTS_LONG_INTERVAL_FIELD = 31;

function encodeHelloWith(field: number[]): ArrayBuffer {
  return encodeControl(CONNECTION_CHANNEL, 1, encodeVarintField(1, PROTOCOL_VERSION), field);
}

export function encodeHello(requestsQuicOffer: boolean): ArrayBuffer {
  return encodeHelloWith([
    ...encodeVarintField(2, requestsQuicOffer),
    ...encodeVarintField(ACCEPTS_LONG_INTERVAL_FIELD, true),
  ]);
}

export function encodeTunnelHello(sessionToken: Uint8Array): ArrayBuffer {
  return encodeHelloWith(encodeMessageField(3, [...sessionToken]));
}

export function encodeTunneledPacket(packet: Uint8Array): ArrayBuffer {
  return encodeMessage(PACKET_MESSAGE, CONNECTION_CHANNEL, packet);
}

/** `timeMs` is not negative, so its zigzag encoding is twice its value. */
export function encodePing(timeMs: number): ArrayBuffer {
  return encodeControl(CONNECTION_CHANNEL, 2, encodeVarintField(1, 2 * Math.floor(timeMs * 1000)));
}

export function encodeSubscribe(channel: number, subscription: Subscription): ArrayBuffer {
  const fields = [
    encodeTextField(1, subscription.stream),
    encodeVarintField(4, subscription.prefersLowDelay),
    encodeTextField(5, subscription.token),
    encodeVarintField(6, subscription.usesFastStart),
    encodeVarintField(7, subscription.acceptsDecodeOnlyFrames),
    encodeVarintField(8, subscription.lacksFirstKeyframe),
    encodeTextField(15, subscription.grant),
    encodeVarintField(20, subscription.isAdaptive),
    encodeVarintField(21, subscription.resumeRendition),
    encodeVarintField(22, [undefined, "edge", "frames"].indexOf(subscription.prefetch)),
    encodeVarintField(23, subscription.usesCatchUp),
    encodeVarintField(24, subscription.resumeDecoderSequence ?? 0),
  ];
  if (subscription.resumeAfter) {
    const [generation, startNonce, attempt, connectionId] = subscription.resumeAfter.epoch;
    fields.push(
      encodeMessageField(
        2,
        encodeVarintField(1, generation),
        encodeFixed64Field(2, startNonce),
        encodeVarintField(3, attempt),
        encodeFixed64Field(4, connectionId),
      ),
      encodeVarintField(3, subscription.resumeAfter.sequence),
    );
  }
  return encodeControl(channel, 3, ...fields);
}

export function encodeKeyframeRequest(channel: number): ArrayBuffer {
  return encodeControl(channel, 4);
}

export function encodeClose(channel: number): ArrayBuffer {
  return encodeControl(channel, 9);
}

/** Converts zigzag-encoded microseconds to milliseconds. */
function decodeTime(value: bigint): number {
  return Number((value >> 1n) ^ -(value & 1n)) / 1000;
}

function readTrackConfiguration(reader: ByteReader): TrackConfiguration {
  return { codec: CODECS[reader.readByte()] ?? "opaque", record: reader.readLengthPrefixed() };
}

function readFrame(reader: ByteReader): Frame {
  const epoch: Epoch = [
    reader.readVarint(),
    reader.readUint(8),
    reader.readVarint(),
    reader.readUint(8),
  ];
  const sequence = Number(reader.readVarint());
  const ingestTimeMs = decodeTime(reader.readVarint());
  const flags = reader.readByte();
  return {
    epoch,
    sequence,
    ingestTimeMs,
    track: flags & AUDIO_FLAG ? "audio" : "video",
    isKeyframe: (flags & KEYFRAME_FLAG) !== 0,
    isDisposable: (flags & DISPOSABLE_FLAG) !== 0,
    rendition: RENDITIONS_BY_CODE[flags >> RENDITION_CODE_SHIFT] ?? 0,
    decodeTimeMs: decodeTime(reader.readVarint()),
    compositionOffsetMs: decodeTime(reader.readVarint()),
    configuration:
      flags & CONFIGURATION_FLAG
        ? { video: readTrackConfiguration(reader), audio: readTrackConfiguration(reader) }
        : undefined,
    payload: reader.readRemaining(),
  };
}

function decodeEpoch(epoch: ProtobufMessage): Epoch {
  return [epoch.getInteger(1), epoch.getInteger(2), epoch.getInteger(3), epoch.getInteger(4)];
}

function decodeGapReason(value: bigint): GapReason {
  return GAP_REASONS[Number(value)] ?? "expired";
}

function decodeGap(report: ProtobufMessage): Gap {
  return {
    epoch: decodeEpoch(report.getMessage(1)),
    first: Number(report.getInteger(2)),
    last: Number(report.getInteger(3)),
    reason: decodeGapReason(report.getInteger(4)),
    isDisposable: report.getInteger(20) !== 0n,
  };
}

function decodeUnknownGap(report: ProtobufMessage): UnknownGap {
  return {
    epoch: decodeEpoch(report.getMessage(1)),
    reason: decodeGapReason(report.getInteger(2)),
  };
}

function decodeQuicOffer(offer: ProtobufMessage): QuicOffer {
  return { port: Number(offer.getInteger(1)), certificateHash: offer.getBytes(2) };
}

/** The decoder of each `EdgeMessage` field that a viewer receives. */
const CONTROL_DECODERS = new Map<number, (body: ProtobufMessage) => MessageBody>([
  [
    1,
    (pong) => ({
      type: "pong",
      clientTimeMs: decodeTime(pong.getInteger(1)),
      edgeTimeMs: decodeTime(pong.getInteger(2)),
    }),
  ],
  [
    2,
    (status) => ({
      type: "edge_status",
      isUnavailable: status.getInteger(1) !== 0n,
      quicOffer: status.hasMessage(3) ? decodeQuicOffer(status.getMessage(3)) : undefined,
      sessionToken: status.getBytes(4),
    }),
  ],
  [3, (report) => ({ type: "gap", gap: decodeGap(report) })],
  [
    4,
    (status) => ({
      type: "state",
      epoch: decodeEpoch(status.getMessage(1)),
      state: STREAM_STATES[Number(status.getInteger(2))] ?? "unknown",
      isStopped: status.getMessage(1).getInteger(2) === STOP_START_NONCE,
    }),
  ],
  [
    10,
    (closed) => ({
      type: "closed",
      isRejected: closed.getInteger(1) === CLOSE_REASON_REJECTED,
      detail: closed.getText(2),
    }),
  ],
  [15, (message) => ({ type: "play_grant", grant: message.getText(1) })],
  [11, (report) => ({ type: "unknown_gap", gap: decodeUnknownGap(report) })],
  [
    12,
    (status) => ({
      type: "flow_state",
      state: status.getInteger(1) === FLOW_STATE_IDLE ? "idle" : "overdue",
    }),
  ],
]);

export function isFrameMessage(bytes: Uint8Array): boolean {
  return bytes[0] === FRAME_MESSAGE;
}

/** Parses one message, or throws a `RangeError`. */
export function parseEdgeMessage(bytes: Uint8Array): EdgeMessage {
  const reader = new ByteReader(bytes);
  const messageType = reader.readByte();
  const channel = Number(reader.readUint(4));
  // The carrier has delimited the message by its size field.
  reader.readBytes(4);
  return { ...readBody(messageType, reader), channel };
}

function readBody(messageType: number, reader: ByteReader): MessageBody {
  if (messageType === FRAME_MESSAGE) {
    return { type: "frame", frame: readFrame(reader) };
  }
  if (messageType === DECODE_ONLY_FRAME_MESSAGE) {
    return { type: "decode_only_frame", frame: readFrame(reader) };
  }
  if (messageType === CATCH_UP_FRAME_MESSAGE) {
    return { type: "catch_up_frame", frame: readFrame(reader) };
  }
  if (messageType === PACKET_MESSAGE) {
    return { type: "packet", packet: reader.readRemaining() };
  }
  if (messageType === CONTROL_MESSAGE) {
    const message = new ProtobufMessage(reader.readRemaining());
    for (const [field, decodeBody] of CONTROL_DECODERS) {
      if (message.hasMessage(field)) {
        return decodeBody(message.getMessage(field));
      }
    }
  }
  return { type: "unknown" };
}
