#include "protocols/flv/http_flv.h"

#include <boost/asio/steady_timer.hpp>

#include "edge/worker.h"
#include "media/recovery_point.h"
#include "protocols/flv/flv_file_encoder.h"
#include "protocols/flv/flv_silence_generator.h"
#include "protocols/http/http_admission.h"
#include "protocols/http/user_agent.h"

namespace zephyr {
namespace {

/// From the ingest of a session's first frame. It leaves the held frames within their deadline.
constexpr Duration second_track_timeout = 350ms;
/// Held output is released this long before the connection's own timer closes it.
constexpr Duration close_margin = 10ms;
/// These pace a repeated keyframe. mpegts.js holds two frames back, and so lags by two intervals.
constexpr Duration min_flv_filler_interval = 200ms;
constexpr Duration max_filler_interval = 1s;
constexpr double max_flv_filler_bytes_per_second = 128 << 10;

/// The FLV header fixes a browser player's tracks, and a publisher need not announce one that
/// starts late. If a viewer starts with a session that has one track, its output waits for the
/// second.
class HttpFlvViewer final : public FlvFileEncoder,
                            public std::enable_shared_from_this<HttpFlvViewer> {
 public:
  HttpFlvViewer(Connection* connection, FlvPlayerCapabilities player, bool is_browser)
      : FlvFileEncoder(connection, player),
        silence_(is_browser ? std::make_unique<FlvSilenceGenerator>() : nullptr) {}

  Result<void> subscribe_to_stream(const StreamName& name, std::string_view token) {
    Connection& connection = get_connection();
    auto subscription = connection.get_worker().open_subscription(connection, name, *this);
    if (!subscription) {
      return std::unexpected(subscription.error());
    }
    subscription_ = std::move(*subscription);
    connection.get_worker().record_view(*subscription_, "http_flv", token);
    revocation_watch_ = connection.get_worker().get_authorizer().get_revocations().watch_credential(
        token, [&connection] { connection.close_socket(); });
    return {};
  }

 private:
  struct HeldOutput {
    boost::asio::steady_timer timer;
    Bytes tags;
    /// `tags` without the frames.
    Bytes control_tags;
    /// The frames of `tags`, by session.
    std::vector<Gap> frames;
    /// Of the first frame.
    TimePoint deadline = never;
  };

  [[nodiscard]] bool has_both_tracks() const { return get_tracks() == FlvTracks{true, true}; }

  void write_start(const Frame& first_frame, OutputBatch& output) override {
    Worker& worker = get_connection().get_worker();
    const Duration timeout = first_frame.ingest_time + second_track_timeout - worker.get_time();
    has_started_ = true;
    held_.reset();
    if (has_both_tracks() || first_frame.sequence.value > 0 || timeout <= Duration::zero()) {
      FlvFileEncoder::write_start(first_frame, output);
    } else {
      hold_output(timeout);
      held_->deadline = first_frame.ingest_time + relay_frame_deadline;
    }
  }

  void hold_output(Duration timeout) {
    Worker& worker = get_connection().get_worker();
    if (!held_) {
      held_ = std::make_unique<HeldOutput>(boost::asio::steady_timer(worker.get_io_context()));
    }
    held_->timer.expires_after(timeout);
    held_->timer.async_wait([weak_self = weak_from_this()](const auto& error) {
      const auto self = weak_self.lock();
      if (error || !self || !self->held_) {
        return;
      }
      self->get_connection().send_bytes(self->release_output());
      if (!self->has_started_) {
        self->get_connection().close_after_sending();
      }
    });
  }

  void write_tag(FlvTagType type, uint32_t timestamp_ms, ByteSpan body,
                 OutputBatch& output) override {
    // Only a gap or an end precedes the first frame. The header waits for a republish's tracks.
    if (!has_started_) {
      hold_output(republish_timeout - close_margin);
    }
    write_or_hold(output, /*frame=*/nullptr, [&](OutputBatch& batch) {
      FlvFileEncoder::write_tag(type, timestamp_ms, body, batch);
    });
  }

  void write_media_tag(const StreamFrame& frame, uint32_t timestamp_ms,
                       OutputBatch& output) override {
    const MediaFrame& media = frame.frame->media;
    if (silence_ && media.track == Track::audio) {
      silence_->record_frame(
          {.track = Track::audio, .configuration = frame.configuration, .payload = media.payload},
          timestamp_ms);
    } else if (silence_ && !get_tracks().has_audio) {
      write_silence(silence_->fill_pause(timestamp_ms), output);
    }
    if (silence_ && media.track == Track::video && media.is_keyframe) {
      keyframe_header_ = serialize_media_header(frame);
      ByteWriter(keyframe_header_).write_bytes(create_payload_prefix(frame));
      keyframe_payload_ = media.payload;
    } else if (!get_tracks().has_video && !keyframe_payload_.empty()) {
      repeat_keyframe(timestamp_ms, output);
    }
    const uint32_t tag_time_ms =
        media.track == Track::video ? select_video_timestamp(frame, timestamp_ms) : timestamp_ms;
    if (tag_time_ms != timestamp_ms) {
      // The tag header that all viewers share has `timestamp_ms`.
      Bytes body = serialize_media_header(frame);
      ByteWriter(body).write_bytes(create_payload_prefix(frame));
      ByteWriter(body).write_bytes(media.payload.get_span());
      write_or_hold(output, frame.frame.get(), [&](OutputBatch& batch) {
        FlvFileEncoder::write_tag(FlvTagType::video, tag_time_ms, body, batch);
      });
      return;
    }
    write_or_hold(output, frame.frame.get(), [&](OutputBatch& batch) {
      FlvFileEncoder::write_media_tag(frame, timestamp_ms, batch);
    });
  }

  void prepare_audio_record(const StreamFrame& frame, OutputBatch& output) override {
    if (silence_) {
      write_silence(silence_->create_transition(frame.configuration), output);
    }
  }

  void write_silence(const std::vector<FlvSilenceGenerator::AudioTag>& tags, OutputBatch& output) {
    for (const FlvSilenceGenerator::AudioTag& tag : tags) {
      write_tag(FlvTagType::audio, tag.timestamp_ms, tag.body, output);
    }
  }

  /// A browser's player waits for every track of the FLV header, so the last keyframe stands in for
  /// the video of a session that has none.
  void repeat_keyframe(uint32_t timestamp_ms, OutputBatch& output) {
    const Duration interval =
        std::clamp(from_seconds(static_cast<double>(keyframe_payload_.size()) /
                                max_flv_filler_bytes_per_second),
                   min_flv_filler_interval, max_filler_interval);
    if (1ms * static_cast<int32_t>(timestamp_ms - video_timestamp_ms_) >= interval) {
      Bytes body = keyframe_header_;
      ByteWriter(body).write_bytes(keyframe_payload_.get_span());
      write_tag(FlvTagType::video, timestamp_ms, body, output);
      video_timestamp_ms_ = timestamp_ms;
    }
  }

  /// mpegts.js bridges an interval by extending the picture before it, but loses that picture at a
  /// new record, and then stalls at the hole. So the first picture of a new record starts one frame
  /// interval after the last one, and covers the interval itself.
  uint32_t select_video_timestamp(const StreamFrame& frame, uint32_t timestamp_ms) {
    if (video_configuration_) {
      const uint32_t step_ms = timestamp_ms - video_timestamp_ms_;
      if (frame.configuration == video_configuration_ ||
          frame.configuration->video_record == video_configuration_->video_record) {
        video_interval_ms_ = std::max(step_ms, 1U);
      } else {
        timestamp_ms = video_timestamp_ms_ + std::min(step_ms, video_interval_ms_);
      }
    }
    if (frame.configuration != video_configuration_) {
      video_configuration_ = frame.configuration;
    }
    return video_timestamp_ms_ = timestamp_ms;
  }

  /// Lets mpegts.js start in video with intra refresh.
  [[nodiscard]] Bytes create_payload_prefix(const StreamFrame& frame) const override {
    return encode_recovery_prefix(frame.frame->media, *frame.configuration);
  }

  /// `frame` is null for a tag without a frame.
  void write_or_hold(OutputBatch& output, const Frame* frame, const auto& write_bytes) {
    if (held_ && has_both_tracks()) {
      output.append_copy(release_output());
    }
    if (!held_) {
      write_bytes(output);
      return;
    }
    OutputBatch batch;
    write_bytes(batch);
    append_batch(batch, held_->tags);
    if (frame == nullptr) {
      append_batch(batch, held_->control_tags);
    } else if (held_->frames.empty() || held_->frames.back().epoch != frame->epoch) {
      held_->frames.push_back({frame->stream, frame->epoch, frame->sequence, frame->sequence});
    } else {
      held_->frames.back().last = frame->sequence;
    }
  }

  static void append_batch(const OutputBatch& batch, Bytes& bytes) {
    for (const OutputBatch::Segment& segment : batch.get_segments()) {
      ByteWriter(bytes).write_bytes(batch.get_span(segment));
    }
  }

  /// Returns the header and the held tags. If a pause of the worker has expired the first frame, on
  /// which the others depend, gaps replace all frames.
  Bytes release_output() {
    const std::unique_ptr<HeldOutput> held = std::move(held_);
    const TimePoint now = get_connection().get_worker().get_time();
    const bool has_expired = now > held->deadline;
    Bytes bytes = serialize_flv_file_header(get_tracks());
    ByteWriter(bytes).write_bytes(has_expired ? held->control_tags : held->tags);
    if (has_expired) {
      OutputBatch batch;
      for (const Gap& gap : held->frames) {
        write_gap(gap, batch);
      }
      append_batch(batch, bytes);
      subscription_->request_keyframe(now);
    }
    return bytes;
  }

  std::unique_ptr<Subscription> subscription_;
  RevocationWatch revocation_watch_;
  std::unique_ptr<HeldOutput> held_;
  /// Null unless the viewer is a browser.
  std::unique_ptr<FlvSilenceGenerator> silence_;
  /// A browser's last keyframe.
  Bytes keyframe_header_;
  SharedBytes keyframe_payload_;
  bool has_started_ = false;
  /// These describe the last video frame.
  std::shared_ptr<const CodecConfiguration> video_configuration_;
  uint32_t video_timestamp_ms_ = 0;
  uint32_t video_interval_ms_ = 1;
};

/// Older versions of ffmpeg and GStreamer fail on the video of a stream with Opus. Those of ffmpeg
/// also open a further stream for a custom script tag, at which ffprobe can crash. mpegts.js fails
/// at a `colorInfo` packet.
FlvPlayerCapabilities parse_player_capabilities(std::string_view user_agent) {
  // That of ffmpeg 7.1.
  constexpr ProductVersion last_libavformat_version{61, 7};
  constexpr ProductVersion last_gstreamer_version{1, 26};
  const auto libavformat = parse_user_agent_version(user_agent, "Lavf/");
  const auto gstreamer = parse_user_agent_version(user_agent, "GStreamer souphttpsrc ");
  const bool is_old_ffmpeg = libavformat && *libavformat <= last_libavformat_version;
  const bool is_old_gstreamer = gstreamer && *gstreamer <= last_gstreamer_version;
  return {.plays_opus = !is_old_ffmpeg && !is_old_gstreamer,
          .reads_report_tags = !is_old_ffmpeg,
          .reads_metadata_tags = !is_old_ffmpeg,
          .reads_color_info = !is_browser_user_agent(user_agent)};
}

void start_playback(HttpExchange& exchange, const std::vector<std::string>& captures) {
  const std::optional<StreamName> name = authorize_http_viewer(exchange, captures[0]);
  if (!name || try_redirect_to_stream_edge(exchange, *name)) {
    return;
  }
  const std::string_view user_agent = exchange.get_request()[boost::beast::http::field::user_agent];
  const auto viewer = std::make_shared<HttpFlvViewer>(&exchange.get_connection(),
                                                      parse_player_capabilities(user_agent),
                                                      is_browser_user_agent(user_agent));
  if (const auto result =
          viewer->subscribe_to_stream(*name, get_request_token(exchange.get_request()));
      !result) {
    exchange.send_response(make_unavailable_response(exchange, result.error().message));
    return;
  }
  exchange.retain_state(viewer);
  exchange.start_streaming("video/x-flv", {});
}

}  // namespace

void add_http_flv_route(HttpRouter& router) {
  router.add_route(HttpMethod::get, "/live/*.flv", start_playback);
}

}  // namespace zephyr
