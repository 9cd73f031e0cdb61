/** The public API, which every edge serves as the ES module /web/zephyr.js. */
export { Client, type ClientOptions } from "./client/client";
export type {
  CodecConfiguration,
  Epoch,
  FlowState,
  Frame,
  Gap,
  PrefetchMode,
  StreamState,
  UnknownGap,
} from "./client/messages";
export { Viewer, type ViewerOptions } from "./client/viewer";
export { MetadataReader, type MetadataItem } from "./player/metadata_reader";
export { WebSocketPlayer, type PlayerOptions } from "./player/websocket_player";
export { publishWhip, playWhep, type WebRtcSession } from "./client/webrtc_session";
