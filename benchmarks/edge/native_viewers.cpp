#include <list>

#include "client/tcp_client.h"
#include "client/viewer.h"
#include "viewer_group.h"

namespace zephyr {
namespace {

class CheckedViewer final : private ViewerListener {
 public:
  /// `end_sequence` follows the last frame of the interval that any viewer of `stream` has had.
  CheckedViewer(TcpClient& client, const std::string& stream, const EdgeList& edges,
                FrameChecker& checker, uint64_t& end_sequence)
      : checker_(checker),
        end_sequence_(end_sequence),
        viewer_(client.get_client(), get_value_or_throw(StreamName::parse(stream)), edges, *this) {
    viewer_.start_watching(client.get_time());
  }

  void add_totals(AdmittedTotals& totals) const {
    if (first_sequence_) {
      ++totals.viewer_count;
      totals.expected_frame_count += end_sequence_ - *first_sequence_;
      totals.decodable_frame_count += decodable_frame_count_;
    }
  }

 private:
  void handle_frame(const Frame& frame, bool is_decodable, TimePoint /*now*/) override {
    check_native_frame(checker_, position_, frame);
    const ByteSpan payload = frame.media.payload.get_span();
    if (payload.size() > FrameStamp::size &&
        FrameStamp::read_from(payload).send_time < checker_.get_interval().end_time.load()) {
      first_sequence_ = first_sequence_.value_or(frame.sequence.value);
      end_sequence_ = std::max(end_sequence_, frame.sequence.value + 1);
      decodable_frame_count_ += is_decodable ? 1 : 0;
    }
  }
  void handle_gap(const Gap& /*gap*/, TimePoint /*now*/) override {}

  FrameChecker& checker_;
  FrameChecker::Position position_{};
  uint64_t& end_sequence_;
  std::optional<uint64_t> first_sequence_;
  uint64_t decodable_frame_count_ = 0;
  Viewer viewer_;
};

class NativeViewerGroup final : public ViewerGroup {
 public:
  NativeViewerGroup(const SocketAddress& server, TransportChoice transport, FrameChecker& checker)
      : edges_(make_edge_list({server.to_string()})), transport_(transport), checker_(checker) {}

  /// The library retries after a refusal, which shows as missing frames.
  bool add_viewer(const std::string& stream) override {
    if (clients_.empty() || transport_ == TransportChoice::automatic) {
      clients_.emplace_back(
          io_context_, ClientConfig{.transport = transport_, .max_channels_per_connection = 1});
    }
    viewers_.emplace_back(clients_.back(), stream, edges_, checker_, end_sequences_[stream]);
    return true;
  }

  void remove_newest_viewer() override { viewers_.pop_back(); }
  void poll_viewers() override {
    io_context_.restart();
    io_context_.poll();
  }

  [[nodiscard]] AdmittedTotals count_admitted_frames() const override {
    AdmittedTotals totals;
    for (const CheckedViewer& viewer : viewers_) {
      viewer.add_totals(totals);
    }
    return totals;
  }

 private:
  EdgeList edges_;
  TransportChoice transport_;
  FrameChecker& checker_;
  boost::asio::io_context io_context_{1};
  std::map<std::string, uint64_t> end_sequences_;
  std::list<TcpClient> clients_;
  std::list<CheckedViewer> viewers_;
};

}  // namespace

void check_native_frame(FrameChecker& checker, FrameChecker::Position& position, const Frame& frame,
                        bool is_decode_only) {
  const bool is_video = frame.media.track == Track::video;
  checker.check_frame(position, is_video, frame.media.payload.get_span(),
                      is_video ? video_header_size : audio_header_size, is_decode_only);
}

std::unique_ptr<ViewerGroup> create_native_viewers(const SocketAddress& server,
                                                   TransportChoice transport,
                                                   FrameChecker& checker) {
  return std::make_unique<NativeViewerGroup>(server, transport, checker);
}

}  // namespace zephyr
