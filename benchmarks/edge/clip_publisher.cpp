#include "clip_publisher.h"

#include "client/publisher.h"
#include "client/tcp_client.h"
#include "protocols/flv/flv_demuxer.h"
#include "protocols/rtmp/rtmp_client.h"

namespace zephyr {
namespace {

class RtmpClipPublisher final : public ClipPublisher {
 public:
  RtmpClipPublisher(boost::asio::io_context& io_context, const SocketAddress& server,
                    const std::string& stream)
      : client_(io_context, server, "live") {
    if (const RtmpStatus status = client_.start_publishing(stream);
        status.code != "NetStream.Publish.Start") {
      throw_error("publish failed with {}: {}", status.code, status.description);
    }
  }

  void send_tag(FlvTagType type, uint32_t timestamp_ms, Bytes body) override {
    client_.send_media(static_cast<RtmpMessageType>(type), timestamp_ms, body);
  }

 private:
  RtmpClient client_;
};

class NativeClipPublisher final : public ClipPublisher, private PublisherListener {
 public:
  NativeClipPublisher(boost::asio::io_context& io_context, const std::string& address,
                      const std::string& stream)
      : client_(io_context),
        publisher_(client_.get_client(), get_value_or_throw(StreamName::parse(stream)),
                   make_edge_list({address}), *this, {.accepts_keyframe_requests = false}) {
    publisher_.start_broadcast(client_.get_time());
  }

  void send_tag(FlvTagType type, uint32_t timestamp_ms, Bytes body) override {
    const Track track = type == FlvTagType::video ? Track::video : Track::audio;
    if (std::optional<MediaFrame> frame = get_value_or_throw(
            demuxer_.parse_tag(track, timestamp_ms, SharedBytes(std::move(body))))) {
      get_value_or_throw(publisher_.send_frame(std::move(*frame), client_.get_time()));
    }
  }

 private:
  void handle_accept(const Epoch& /*epoch*/, bool /*is_recording*/, TimePoint /*now*/) override {}
  void handle_finish(const Result<void>& result) override {
    get_value_or_throw(Result<void>(result));
  }

  TcpClient client_;
  FlvDemuxer demuxer_;
  Publisher publisher_;
};

}  // namespace

std::unique_ptr<ClipPublisher> create_rtmp_publisher(boost::asio::io_context& io_context,
                                                     const SocketAddress& server,
                                                     const std::string& stream) {
  return std::make_unique<RtmpClipPublisher>(io_context, server, stream);
}

std::unique_ptr<ClipPublisher> create_native_publisher(boost::asio::io_context& io_context,
                                                       const std::string& address,
                                                       const std::string& stream) {
  return std::make_unique<NativeClipPublisher>(io_context, address, stream);
}

}  // namespace zephyr
