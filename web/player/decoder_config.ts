/** Derives WebCodecs configurations, whose codec strings follow RFC 6381, from codec records. */
import { ByteReader } from "../client/byte_reader";
import type { TrackConfiguration } from "../client/messages";

function formatHex(bytes: Uint8Array, separator: string): string {
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join(separator);
}

function formatHevcCodec(reader: ByteReader): string {
  const profile = reader.readByte();
  const flagBits = reader.readUint(4).toString(2).padStart(32, "0");
  const compatibility = parseInt(Array.from(flagBits).reverse().join(""), 2).toString(16);
  const constraints = formatHex(reader.readBytes(6), ".");
  const level = `${profile & 0x20 ? "H" : "L"}${reader.readByte()}`;
  return `hvc1.${profile & 0x1f}.${compatibility}.${level}.${constraints}`;
}

function formatAv1Codec(reader: ByteReader): string {
  const [profile, format] = [reader.readByte(), reader.readByte()];
  const level = `${String(profile & 0x1f).padStart(2, "0")}${format & 0x80 ? "H" : "M"}`;
  const highBitDepth = format & 0x20 ? "12" : "10";
  return `av01.${profile >> 5}.${level}.${format & 0x40 ? highBitDepth : "08"}`;
}

/** Throws if the codec is not a video codec or its record is truncated. */
export function createVideoDecoderConfig(track: TrackConfiguration): VideoDecoderConfig {
  const reader = new ByteReader(track.record.subarray(1));
  const common = { description: track.record, optimizeForLatency: true };
  switch (track.codec) {
    case "h264":
      return { ...common, codec: `avc1.${formatHex(reader.readBytes(3), "")}` };
    case "hevc":
      return { ...common, codec: formatHevcCodec(reader) };
    case "av1":
      return { ...common, codec: formatAv1Codec(reader) };
    default:
      throw new RangeError("the player has no decoder for it");
  }
}

/** Throws if the codec is not an audio codec. */
export function createAudioDecoderConfig(track: TrackConfiguration): AudioDecoderConfig {
  // The API requires these two, but decoders take the real values from the record or the frames.
  const common = { sampleRate: 48000, numberOfChannels: 2 };
  switch (track.codec) {
    case "aac":
      return { ...common, codec: "mp4a.40.2", description: track.record };
    case "opus": {
      // Only the identification header describes multistream packets; RFC 7845, section 5.1.
      const { 9: numberOfChannels = 0, 18: mappingFamily = 0 } = track.record;
      const layout = mappingFamily === 0 ? {} : { numberOfChannels, description: track.record };
      return { ...common, ...layout, codec: track.codec };
    }
    case "mp3":
      return { ...common, codec: track.codec };
    default:
      throw new RangeError("the player has no decoder for it");
  }
}

export function isSameConfiguration(left: TrackConfiguration, right?: TrackConfiguration): boolean {
  return left.codec === right?.codec && left.record.join() === right.record.join();
}
