#pragma once

#include <memory>
#include <string>

#include "base/frame.h"
#include "client/transport.h"
#include "frame_checker.h"
#include "net/socket_address.h"
#include "net/tls_session.h"

namespace zephyr {

/// The FLV media headers of H.264 and AAC, which native frames and RTP do not carry.
inline constexpr size_t video_header_size = 5;
inline constexpr size_t audio_header_size = 2;

/// Of the viewers that got a frame, from their first frame to the end of the measured interval.
struct AdmittedTotals {
  uint64_t viewer_count = 0;
  uint64_t expected_frame_count = 0;
  uint64_t decodable_frame_count = 0;
  /// The changes of the stream in the measured interval that have reached a frame.
  uint64_t swipe_count = 0;
};

/// One thread's viewers, each with its own connection. Failures throw.
class ViewerGroup {
 public:
  virtual ~ViewerGroup() = default;

  /// Returns false if the server refuses the viewer.
  virtual bool add_viewer(const std::string& stream) = 0;
  virtual void remove_newest_viewer() = 0;
  /// Passes the frames that have arrived to the group's `FrameChecker`, without blocking.
  virtual void poll_viewers() = 0;
  /// Empty unless the viewers retry by themselves after a refusal.
  [[nodiscard]] virtual AdmittedTotals count_admitted_frames() const { return {}; }
};

std::unique_ptr<ViewerGroup> create_rtmp_viewers(const SocketAddress& server,
                                                 FrameChecker& checker);
/// `tls_context` is null for plain HTTP.
std::unique_ptr<ViewerGroup> create_flv_viewers(const SocketAddress& server,
                                                const TlsContext& tls_context,
                                                FrameChecker& checker);
/// These use the client library, so the server also answers its pings. With
/// `TransportChoice::automatic`, each is a client of its own, as a phone is.
std::unique_ptr<ViewerGroup> create_native_viewers(const SocketAddress& server,
                                                   TransportChoice transport,
                                                   FrameChecker& checker);
/// The native protocol as a browser uses it. `server` is the HTTP port.
std::unique_ptr<ViewerGroup> create_websocket_viewers(const SocketAddress& server,
                                                      FrameChecker& checker);

void check_native_frame(FrameChecker& checker, FrameChecker::Position& position, const Frame& frame,
                        bool is_decode_only = false);

struct SessionViewerOptions {
  /// Packets travel in QUIC datagrams, as those of a browser do.
  bool uses_web_transport = false;
  /// Each datagram is discarded with this probability, in both directions.
  double loss_percent = 0;
  /// If positive, a viewer changes to one of `streams` after exponentially distributed times.
  double mean_watch_s = 0;
  std::vector<std::string> streams;
};

/// These run the client library's UDP session without its failover, tunnel and timer ticks, and
/// with the edge's cipher, so that a few cores can fill a worker.
std::unique_ptr<ViewerGroup> create_session_viewers(const SocketAddress& server,
                                                    SessionViewerOptions options,
                                                    FrameChecker& checker);

/// A stream's name replaces `STREAM` in `url_pattern`.
std::unique_ptr<ViewerGroup> create_whep_viewers(const std::string& url_pattern,
                                                 FrameChecker& checker);

/// Changes a stamped tag into what a WebRTC publisher sends; WHEP viewers undo the change.
void adapt_tag_to_whep(FlvTagType type, Bytes& body);

}  // namespace zephyr
