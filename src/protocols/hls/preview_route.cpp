#include "protocols/hls/preview_route.h"

#include "base/byte_codec.h"
#include "edge/worker.h"
#include "protocols/hls/hls_mp4.h"
#include "protocols/http/http_admission.h"

namespace zephyr {
namespace {

/// A stream that has never been published has no state, so only a timeout tells. It covers a watch
/// across the whole network.
constexpr Duration preview_state_timeout = 1500ms;
constexpr Duration preview_keyframe_timeout = 5s;
constexpr Duration preview_poll_interval = 200ms;
/// Also the time for which a cache may keep the response.
constexpr Duration preview_duration = 2s;

/// A viewer that leaves with its first keyframe. Its fast start takes the current group of
/// pictures, so the publisher is not asked for a keyframe. A still picture allows no fast start, so
/// it also polls the stream's latest keyframe.
class PreviewRequest final : public WriteTarget,
                             public ViewerEncoder,
                             public std::enable_shared_from_this<PreviewRequest> {
 public:
  /// `exchange` owns this object.
  explicit PreviewRequest(HttpExchange& exchange)
      : WriteTarget(exchange.get_connection().get_worker().get_write_scheduler()),
        connection_(exchange.get_connection()),
        respond_(create_http_responder(exchange)),
        has_token_(!get_request_token(exchange.get_request()).empty()),
        timer_(connection_.get_worker().get_io_context()) {}

  Result<void> subscribe_to_stream(const StreamName& name) {
    auto subscription = connection_.get_worker().open_subscription(
        *this, name, *this, {.uses_fast_start = true, .is_adaptive = false, .is_preview = true});
    if (!subscription) {
      return std::unexpected(subscription.error());
    }
    subscription_ = std::move(*subscription);
    stream_ = name.get_id();
    start_timer(preview_state_timeout);
    return {};
  }

 private:
  void flush_output(TimePoint now) override {
    OutputBatch unused_output;
    collect_output(unused_output, SIZE_MAX, {}, now);
  }
  void close_target(const std::string& reason) override {
    set_refusal(HttpStatus::service_unavailable, reason);
  }
  ClientKey get_client_key() override { return connection_.get_client_key(); }

  void write_frame(const StreamFrame& entry, OutputBatch& /*output*/) override {
    if (entry.frame->media.is_keyframe && !keyframe_ && !refusal_) {
      keyframe_ = entry.frame;
      start_timer(Duration::zero());
    }
  }
  void write_decode_only_frame(const StreamFrame& entry, OutputBatch& output) override {
    write_frame(entry, output);
  }
  void write_gap(const Gap& /*gap*/, OutputBatch& /*output*/) override {}
  void write_stream_state(const Epoch& /*epoch*/, StreamState state,
                          OutputBatch& /*output*/) override {
    if (state == StreamState::ended) {
      set_refusal(HttpStatus::not_found, "the stream is not live");
    } else if (has_publisher(state) && !std::exchange(is_live_, true) && !keyframe_ && !refusal_) {
      keyframe_deadline_ = connection_.get_worker().get_time() + preview_keyframe_timeout;
      start_timer(preview_poll_interval);
    }
  }

  void set_refusal(HttpStatus status, const std::string& reason) {
    refusal_ = make_text_response(status, reason + "\n");
    start_timer(Duration::zero());
  }

  /// The encoder's functions must not end the subscription, so the timer does.
  void start_timer(Duration delay) {
    timer_.expires_after(delay);
    timer_.async_wait([weak_self = weak_from_this()](boost::system::error_code error) {
      if (const auto self = weak_self.lock(); self && !error && self->subscription_) {
        self->handle_timer();
      }
    });
  }

  void handle_timer() {
    const TimePoint now = connection_.get_worker().get_time();
    if (is_live_ && !keyframe_ && !refusal_) {
      keyframe_ = subscription_->get_stream().request_latest_keyframe(now);
      if (!keyframe_ && now < keyframe_deadline_) {
        start_timer(preview_poll_interval);
        return;
      }
    }
    finish_request();
  }

  void finish_request() {
    const bool is_state_current = subscription_->get_stream().get_state().is_current;
    subscription_.reset();
    if (refusal_) {
      respond_(*refusal_);
    } else if (keyframe_) {
      queue_entry_ = connection_.get_worker().get_replay_queue().add_request(
          &connection_, stream_, /*segment_count=*/0, [this] { respond_(create_response()); },
          keyframe_->media.payload.size());
    } else if (is_live_ || !is_state_current) {
      respond_(make_text_response(HttpStatus::service_unavailable,
                                  is_live_ ? "no keyframe of the stream has arrived\n"
                                           : "this edge does not reach the stream's registrars\n"));
    } else {
      respond_(make_text_response(HttpStatus::not_found, "the stream is not live\n"));
    }
  }

  [[nodiscard]] HttpResponse create_response() const {
    TrackMap<HlsTrack> tracks;
    tracks.video = {{keyframe_->media}, preview_duration};
    MediaFrame& frame = tracks.video.frames.front();
    frame.decode_time = frame.composition_offset = Duration::zero();
    if (frame.track != Track::video || !find_source_frame(tracks.video.frames, Track::video)) {
      return make_text_response(HttpStatus::not_found,
                                "the stream has no H.264, HEVC or AV1 video\n");
    }
    const Result<Bytes> fragment = mux_mp4_fragments(tracks);
    if (!fragment) {
      return make_text_response(HttpStatus::internal_server_error, fragment.error().message);
    }
    Bytes file = mux_mp4_initialization(tracks.video.frames);
    ByteWriter(file).write_bytes(*fragment);
    return {.content_type = "video/mp4",
            .body = SharedBytes(std::move(file)),
            .headers = {
                {"Cache-Control", fmt::format("{}, max-age={}", has_token_ ? "private" : "public",
                                              preview_duration / 1s)}}};
  }

  Connection& connection_;
  HttpResponder respond_;
  bool has_token_;
  bool is_live_ = false;
  TimePoint keyframe_deadline_;
  StreamId stream_{};
  boost::asio::steady_timer timer_;
  FramePtr keyframe_;
  std::optional<HttpResponse> refusal_;
  std::unique_ptr<Subscription> subscription_;
  RequestHandle queue_entry_;
};

void send_preview(HttpExchange& exchange, const std::vector<std::string>& captures) {
  const std::optional<StreamName> name = authorize_http_viewer(exchange, captures[0]);
  if (!name || try_redirect_to_stream_edge(exchange, *name)) {
    return;
  }
  const auto request = std::make_shared<PreviewRequest>(exchange);
  if (const Result<void> result = request->subscribe_to_stream(*name); !result) {
    exchange.send_response(make_unavailable_response(exchange, result.error().message));
    return;
  }
  exchange.retain_state(request);
}

}  // namespace

void add_preview_route(HttpRouter& router) {
  router.add_route(HttpMethod::get, "/live/*/keyframe.mp4", send_preview);
}

}  // namespace zephyr
