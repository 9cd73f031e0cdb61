#include "protocols/http_flv.h"

#include <boost/asio/steady_timer.hpp>

#include "edge/worker.h"
#include "protocols/flv_file_encoder.h"
#include "protocols/http_admission.h"
#include "protocols/recovery_point.h"

namespace zephyr {
namespace {

/// From the ingest of a session's first frame. It leaves the held frames within their deadline.
constexpr Duration second_track_timeout = 350ms;

/// The FLV header fixes a browser player's tracks, and a publisher need not announce one that
/// starts late. If a viewer starts with a session that has one track, its output waits for the
/// second.
class HttpFlvViewer final : public FlvFileEncoder,
                            public std::enable_shared_from_this<HttpFlvViewer> {
 public:
  using FlvFileEncoder::FlvFileEncoder;

  Result<void> subscribe_to_stream(const StreamName& name) {
    Connection& connection = get_connection();
    auto subscription = connection.get_worker().open_subscription(connection, name, *this);
    if (!subscription) {
      return std::unexpected(subscription.error());
    }
    subscription_ = std::move(*subscription);
    return {};
  }

 private:
  struct HeldOutput {
    boost::asio::steady_timer timer;
    Bytes tags;
  };

  [[nodiscard]] bool has_both_tracks() const { return get_tracks() == FlvTracks{true, true}; }

  void write_start(const Frame& first_frame, OutputBatch& output) override {
    Worker& worker = get_connection().get_worker();
    const Duration timeout = first_frame.ingest_time + second_track_timeout - worker.get_time();
    if (has_both_tracks() || first_frame.sequence.value > 0 || timeout <= Duration::zero()) {
      FlvFileEncoder::write_start(first_frame, output);
      return;
    }
    held_ =
        std::make_unique<HeldOutput>(boost::asio::steady_timer(worker.get_io_context(), timeout));
    held_->timer.async_wait([weak_self = weak_from_this()](const auto& /*error*/) {
      if (const auto self = weak_self.lock(); self && self->held_) {
        self->get_connection().send_bytes(self->release_output());
      }
    });
  }

  void write_tag(FlvTagType type, uint32_t timestamp_ms, ByteSpan body,
                 OutputBatch& output) override {
    write_or_hold(output, [&](OutputBatch& batch) {
      FlvFileEncoder::write_tag(type, timestamp_ms, body, batch);
    });
  }

  void write_media_tag(const StreamFrame& frame, uint32_t timestamp_ms,
                       OutputBatch& output) override {
    write_or_hold(output, [&](OutputBatch& batch) {
      FlvFileEncoder::write_media_tag(frame, timestamp_ms, batch);
    });
  }

  /// Lets mpegts.js start in video with intra refresh.
  [[nodiscard]] Bytes create_payload_prefix(const StreamFrame& frame) const override {
    return encode_recovery_prefix(frame.frame->media, *frame.configuration);
  }

  void write_or_hold(OutputBatch& output, const auto& write_bytes) {
    if (held_ && has_both_tracks()) {
      output.append_copy(release_output());
    }
    if (!held_) {
      write_bytes(output);
      return;
    }
    OutputBatch batch;
    write_bytes(batch);
    for (const OutputBatch::Segment& segment : batch.get_segments()) {
      ByteWriter(held_->tags).write_bytes(batch.get_span(segment));
    }
  }

  /// Returns the header and the held tags.
  Bytes release_output() {
    Bytes bytes = serialize_flv_file_header(get_tracks());
    ByteWriter(bytes).write_bytes(std::exchange(held_, nullptr)->tags);
    return bytes;
  }

  std::unique_ptr<Subscription> subscription_;
  std::unique_ptr<HeldOutput> held_;
};

void start_playback(HttpExchange& exchange, const std::vector<std::string>& captures) {
  const std::optional<StreamName> name = authorize_http_viewer(exchange, captures[0]);
  if (!name || try_redirect_to_stream_edge(exchange, *name)) {
    return;
  }
  const auto viewer = std::make_shared<HttpFlvViewer>(&exchange.get_connection());
  if (const auto result = viewer->subscribe_to_stream(*name); !result) {
    exchange.send_response(make_unavailable_response(exchange, result.error().message));
    return;
  }
  exchange.retain_state(viewer);
  exchange.start_streaming("video/x-flv");
}

}  // namespace

void add_http_flv_route(HttpRouter& router) {
  router.add_route(HttpMethod::get, "/live/*.flv", start_playback);
}

}  // namespace zephyr
