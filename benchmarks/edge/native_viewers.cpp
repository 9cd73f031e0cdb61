#include "client/tcp_client.h"
#include "client/viewer.h"
#include "viewer_group.h"

namespace zephyr {
namespace {

class CheckedViewer final : private ViewerListener {
 public:
  CheckedViewer(TcpClient& client, const std::string& stream, const EdgeList& edges,
                FrameChecker& checker)
      : checker_(checker),
        viewer_(client.get_client(), get_value_or_throw(StreamName::parse(stream)), edges, *this) {
    viewer_.start_watching(client.get_time());
  }

 private:
  void handle_frame(const Frame& frame, bool /*is_decodable*/, TimePoint /*now*/) override {
    check_native_frame(checker_, position_, frame);
  }
  void handle_gap(const Gap& /*gap*/, TimePoint /*now*/) override {}

  FrameChecker& checker_;
  FrameChecker::Position position_{};
  Viewer viewer_;
};

class NativeViewerGroup final : public ViewerGroup {
 public:
  NativeViewerGroup(const SocketAddress& server, TransportChoice transport, FrameChecker& checker)
      : edges_(make_edge_list({server.to_string()})),
        checker_(checker),
        client_(io_context_, {.transport = transport, .max_channels_per_connection = 1}) {}

  /// The library retries after a refusal, which shows as missing frames.
  bool add_viewer(const std::string& stream) override {
    viewers_.push_back(std::make_unique<CheckedViewer>(client_, stream, edges_, checker_));
    return true;
  }

  void remove_newest_viewer() override { viewers_.pop_back(); }
  void poll_viewers() override { io_context_.poll(); }

 private:
  EdgeList edges_;
  FrameChecker& checker_;
  boost::asio::io_context io_context_{1};
  TcpClient client_;
  std::vector<std::unique_ptr<CheckedViewer>> viewers_;
};

}  // namespace

void check_native_frame(FrameChecker& checker, FrameChecker::Position& position,
                        const Frame& frame) {
  const bool is_video = frame.media.track == Track::video;
  checker.check_frame(position, is_video, frame.media.payload.get_span(),
                      is_video ? video_header_size : audio_header_size);
}

std::unique_ptr<ViewerGroup> create_native_viewers(const SocketAddress& server,
                                                   TransportChoice transport,
                                                   FrameChecker& checker) {
  return std::make_unique<NativeViewerGroup>(server, transport, checker);
}

}  // namespace zephyr
