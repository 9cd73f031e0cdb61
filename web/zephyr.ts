/** The public API, which every edge serves as the ES module /web/zephyr.js. */
export type {
  CodecConfiguration,
  Epoch,
  FlowState,
  Frame,
  Gap,
  StreamState,
  UnknownGap,
} from "./client/messages";
export { Viewer, type ViewerOptions } from "./client/viewer";
export { WebSocketPlayer, type PlayerOptions } from "./player/websocket_player";
export { publishWhip, playWhep, type WebRtcSession } from "./client/webrtc_session";
